# Ten members that flood doors with watches of health fail honest payments

**Kind:** security (P105). **State:** open. **Found by:** `tollgate drill hostile --full`.

**How it showed.** Ten members made the attack `health` for 10 s. On 24 to 32 cores that ran little else, 15, 11, 206 and 20 honest payments failed in four runs, and once a revocation took 8.3 s.
One member alone failed none there. On 4 cores ten failed 484 and 138, and one failed 8. No outcome was wrong, and no server passed 700 MB.

**Cause.** Not traced. On the larger machine each server used about two cores, and the attackers used ten. One server then had 7,881 open watches, and about 730 gRPC connections.

**Test.** `TestAFloodOfHealthWatchesFailsNoHonestPayment` makes that attack, and is expected to fail.

**Why it is open.** It was found too late for a fix to be tried. On 8 cores of a busy machine, [fifteen other attacks](../../docs/results/runs.md#attacks) by ten members failed honest payments too.
Two of those, `half-frames` and `refused-puts`, failed none on the whole machine. The rest have not been repeated there.
