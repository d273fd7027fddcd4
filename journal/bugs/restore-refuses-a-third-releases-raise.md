# A restore could not repeat a raise that version 3 had confirmed

**Kind:** loss. **State:** fixed, and never released. **Found by:** a tester of [the fix for raises](raises-pay-strangers-with-no-fee.md), which had caused it.

**How it showed.** In version 3 a shop raised its hold with a tip and no second fixed fee, and captured it. After a restore to an earlier point, the raise was `lost` when it was sent again, and its hold ended.

**Cause.** An activation with recorded answers upgrades the cluster to version 4, whose rules then judged the raise. A raise that redirected money under a lowered limit, or that a confined till had proposed, failed likewise.

**Fix.** A draw that is recorded as confirmed is spared the rules that version 4 added (`confirmedBefore`). The earlier rules still hold for it.

**Cost.** The record has only a draw's id, debit and kind. So its member can send each such raise once with other credits, and be judged as in version 3.
A capture in part of another terminal's hold, which a confined till made in version 3, may have no record. Then it is refused, and the hold stays open for an unconfined terminal to repeat it.

**Test.** `TestARecordedRaiseIsNotJudgedByNewerRules`.
