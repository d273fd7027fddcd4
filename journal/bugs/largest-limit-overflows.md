# The largest integer, as a limit on connections, shut every terminal out

**Kind:** hang. **State:** fixed. **Found by:** a tester's lead.

**How it showed.** With `connections` set to the largest integer, every stream was refused: "1.1 has -2 streams open".

**Cause.** A door multiplies each of a caller's three limits, to bound its streams, its bytes and its backlog.

**Fix.** It takes any of them that is over 134 million for that.

**Test.** `TestTheLargestIntegerIsNoLimit` in `internal/server/door`.

**Cost.** None.
