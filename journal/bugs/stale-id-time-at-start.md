# A door that had just started handed out an old id time

**Kind:** wrong answer. **State:** fixed. **Found by:** testers, as a lead of the first search for bugs.

**How it showed.** Lead L10. After a full restart with a window of 6 s, 14 young ids were `expired`.

**Cause.** Until a leader was elected and the log applied again, doors handed out the id clock of the saved rows, which could be below the floor. Clients take the last time that they hear.

**Fix.** Packets say whether their id clock comes from a leader, or only from disks. Until it does, a door guesses, from the last entry in its log and its own date. No other server hears the guess. Batches mark it, and both clients prefer their own count, so one wrong date spoils no id of a terminal that was connected before.

**Test.** `TestDoorsGiveTheRightIDTimeFromTheMomentThatTheyRestart` and `TestADoorsWrongGuessGoesNoFurther`, and the clients' script `guesses.times`.

**Cost.** One byte in each packet, and `ServerBatch.time_is_guess`. A new client of a restarted server with a wrong date has a wrong time until some shard has a leader.
