# A voter stayed at a door that would not let it listen

**Kind:** hang. **State:** fixed. **Found by:** a tester of the fix for [kept-out-terminal-not-told-why](kept-out-terminal-not-told-why.md).

**How it showed.** Long after a restore, a server was started on an empty folder while another replica was down. Voters that connected to it heard no invitation, and 6 to 8 of 30 payments on a sound shard timed out.

**Cause.** A server with no rows cannot tell that earlier terminals have been let in. It welcomed them, did not let them listen, and said nothing. An idle voter makes no call whose refusal would move it.

**Fix.** To a stream that it will not let listen, a door says what [a draining one](drained-doors-stop-everything.md) does. So the client tries the others, and settles for such a door only if they are no better.

**Test.** `TestAVoterLeavesADoorThatCannotLetItListen`.

**Tried and dropped.** Nothing.

**Cost.** While every door keeps it out, a voter tries up to nine before it settles, and another every 10 to 30 s.
