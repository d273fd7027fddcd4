# Half-sent gRPC messages used up a server's memory

**Kind:** crash, security. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** Twenty terminals of one member began messages and finished none, and held 78 MiB each, for as long as they liked.

**Cause.** Only frames were counted by member, and nothing had a deadline.

**Fix.** What has arrived over gRPC or JSON and is not yet done with is in [the one account](../door-memory.md). A message that stops arriving for 10 s loses its connection, over frames too,
unless it was the door that stopped reading. Long messages take turns to be decoded, as long frames did, and a plain call is decoded only once it has ended.

**Test.** `TestEveryTransportDrawsOnOneAccount`, `TestAHalfSentMessageLosesItsConnectionAndAnIdleStreamDoesNot`, `TestOneMembersHalfSentGRPCMessagesTakeBoundedMemory`, and the drill's `half-messages`.

**Cost.** A member can keep about 2,700 plain gRPC calls open at one door, by the 48 MiB and what each is counted as. More are refused as `QUOTA`.
