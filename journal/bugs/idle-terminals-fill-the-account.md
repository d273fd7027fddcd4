# Thousands of idle gRPC terminals lost their connections

**Kind:** other. **State:** fixed. **Found by:** a tester of the fix for half-sent-grpc-exhausts-memory.

**How it showed.** 2,200 honest terminals of one member each had a gRPC stream at one door, and watched its health. The door closed 152 of their connections.

**Cause.** Two open calls come to just over 32 KiB in [the one account](../door-memory.md), so each terminal counted as that, and 2,048 made the member's 64 MiB.

**Fix.** Each of a caller's first two gRPC connections has room for two more calls that are not counted.

**Test.** `TestThousandsOfOneMembersIdleGRPCTerminalsKeepTheirConnections`.

**Cost.** Each enrolled terminal can hold 64 KiB more of a door. Terminals that keep four or more calls open each still count, and a door has room for at most 2,048 of one member's.
