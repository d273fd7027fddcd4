# A door was believed about the version once it was no longer listed

**Kind:** broken guard. **State:** fixed. **Found by:** a reading of every use of the layout, after [a crash](move-crashes-the-count-of-holders.md). It was shown in unit tests, and not on real processes.

**How it showed.** A packet from a door that a server did not list raised that server's version. A door's connection outlasts its removal by up to a second, and a relay may list a door that the receiver does not. A leader also let such a door choose a payment's shard, if the door was removed while the call waited.

**Cause.** The guards asked whether the sender was only a door, and a machine that is not listed is not one.

**Fix.** They ask `domain.Topology.Believed`, which holds only for a machine that is listed and is no door.

**Test.** `TestADoorThatIsNotListedCannotRaiseTheVersion` and `TestADoorCannotChooseAPaymentsCoordinator`.

**Cost.** None.
