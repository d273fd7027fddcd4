# Ten members that flood doors with watches of health fail honest payments

**Kind:** security (P105). **State:** partly fixed; the rest is [floods-fail-honest-payments](floods-fail-honest-payments.md). **Found by:** `tollgate drill hostile --full`.

**How it showed.** Ten members made the attack `health` for 10 s. On 24 to 32 cores that ran little else, 15, 11, 206 and 20 honest payments failed in four runs, and once a revocation took 8.3 s.
One member alone failed none there. On 4 cores ten failed 484 and 138, and one failed 8. No outcome was wrong, and no server passed 700 MB.

**Cause.** The payments that failed were those of the drill's own two clients, which shared a Go scheduler with the attackers. Besides, watches, their bytes and their handshakes cost a member almost no credit.

**Fix.** The attackers have a process of their own, and [a door charges all those costs](../door-costs.md) to their member. The honest p99 still rises about sixfold, and [other floods](floods-fail-honest-payments.md) do worse.

**Test.** `TestAFloodOfHealthWatchesFailsNoHonestPayment` and `TestWhatIsNoRequestIsChargedToItsMember`.
