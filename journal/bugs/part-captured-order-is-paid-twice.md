# After a second restore, an order whose hold was captured in part was paid twice

**Kind:** wrong answer (P141). **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** An order was authorised, 9.00 was captured, and the rest was voided. A restore undid that, and the order was paid under a new id. A second restore listed both, and repeating them gave the payee 19.00.

**Cause.** [The fix for plain payments](order-of-two-lives-is-paid-twice.md) took any hold that aborted to have freed its order then. But one that was drawn on keeps it for `once_within`, and one that was raised passes it on.

**Fix.** A hold, its raises and its further captures have the order together, until the last of them ends. If any money moved, they have it for `once_within` more.

**Test.** `TestPaymentsThatHadOneOrderAtOnceAreNotBothRecorded`.

**Cost.** The activation keeps the ids of such holds' draws in memory too.
