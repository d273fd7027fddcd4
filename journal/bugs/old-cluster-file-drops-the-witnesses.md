# Servers that restarted with an older cluster file dropped their witnesses

**Kind:** lost data. **State:** fixed. **Found by:** a tester.

**How it showed.** Two replicas restarted with the file from before `spread --add-witnesses`, and confirmed payments while the third was down. One of them then lost its disk, and rejoined on the witnesses' word. Five payments were gone.

**Cause.** Only the file named the witnesses, and only a reload checked that it was no older.

**Fix.** [The shard's log and the server's folder both record the seats.](../consents.md) The server refuses to start with that file. With an empty disk, its replica takes the witnesses from the log.

**Test.** `TestAnOlderFileTakesNoWitnessesAway`, `TestAnOlderFileRevivesNoSeatThatHasMoved` and `TestAReplicaWithAnOlderFileCountsOnTheWitnessesOfItsLog`.
