# A raise that was replaced before any capture still spent a fixed fee

**Kind:** promise (minor). **State:** fixed, and never released. **Found by:** a tester of [the fix for raises](raises-pay-strangers-with-no-fee.md), which had caused it.

**How it showed.** Under a fee of 0.30 and 1%, a raise added a tip for a new account, and bore 0.40. With nothing captured, a raise that corrected the tip's account owed 0.70, and one that dropped the tip owed 0.40 and not 0.10.

**Cause.** The raise recorded the earlier fee as spent as soon as it was judged. The next raise began from that.

**Fix.** A hold records what counts until its first capture, and what counts from then on. Every raise is judged against the last capture, which leaves money only for the payee.

**Cost.** One more number in each such record.

**Test.** `TestARaiseThatIsReplacedBeforeAnyCaptureSpendsNoFee`.
