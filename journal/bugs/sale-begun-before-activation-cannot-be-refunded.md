# A sale whose id was taken before an activation could not be refunded

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the restores.

**How it showed.** A till took an id while a restored cluster waited to be activated, and paid with it afterwards. Every refund aborted as `not_refundable`.

**Cause.** A restore puts the id clock at the start of a new generation. Until the activation, leaders dated it in the old one, so it stayed in 1970.

**Fix.** A leader dates the id clock in the clock's own generation. From version 3, the age of an undated id counts from the upgrade.

**Test.** `TestARestoredShardDatesItsIDClockBeforeItsActivation` and `TestASaleWhoseIDHasNoDateCanBeRefunded`.

**Cost.** A sale with an undated id can be refunded for longer than 400 days.
