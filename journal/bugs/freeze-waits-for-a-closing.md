# An account could not be frozen while its closing waited for a shard

**Kind:** hang. **State:** fixed. **Found by:** a tester of the fix for [credit-after-a-read-showed-closing](credit-after-a-read-showed-closing.md), by reading.

**How it showed.** Two shards were cut apart, and an account was set to close. `Freeze` was then never sent, and debits went on for as long as the cut lasted.

**Cause.** The clients read an account before any change to its controls, to learn their version. That fix made the read wait until every shard had heard of the closing.

**Fix.** `GetAccount` has a flag, `to_change`, with which it does not wait. Both clients set it before a change, and show that answer to nobody. The change takes effect at once, and is confirmed when the shard is back.

**Test.** `TestAClosingAccountCanBeFrozenWhileAShardIsCutOff`, and in Node "a change of controls does not wait for a closing to be confirmed before it is sent".

**Tried and dropped.** On paper: a freeze that names no version. An attempt that arrived late could then undo a later unfreeze.

**Cost.** One field in the API, and one byte in that call between servers. The outside check does not take such a read as proof that a closing is in force, but does for the version, the freeze and the floor.
