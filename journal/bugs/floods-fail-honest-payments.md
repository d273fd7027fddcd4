# Ten members that flood together fail others' payments

**Kind:** security (P105). **State:** open. **Found by:** the drill `hostile`.

**How it showed.** On three crowded cores, which the attackers shared, `drill hostile --full --attacks commits,invite,bait` failed 14,362, 1,392 and 1,026 honest payments with ten members, and none with one. No outcome was wrong. [On eight cores](../../docs/performance.md#under-attack) the same three attacks had failed some.

**Cause.** Not traced. Each member gets its own share, so ten get ten, and the servers were short of processor time.

**Fix.** None yet.

**Test.** `TestAFloodOfCommitsFailsNoHonestPayment`, which is expected to fail unless cores are plentiful.

**Cost.** None.
