# After a restore, an order whose hold was raised shut out its lawful successor

**Kind:** lost data (P892). **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** An order was authorised, raised and captured. Once its time was over it was paid again, under an id that had been made early. A restore listed both, and the second was `lost` for good.

**Cause.** A raise takes its hold's order, but its own terms do not say so. So it was not recorded as having had the order, and the second payment was judged by its id alone.

**Fix.** Each raise of a listed hold is recorded with that hold's order.

**What is left.** If the hold was authorised before the point, and is raised or captured in parts after it, its successor is still [judged by the ids](replayed-order-shuts-out-its-successor.md). That matters only if the successor's id was made before the order's time was over.

**Test.** `TestPaymentsThatHadOneOrderAtOnceAreNotBothRecorded`.

**Cost.** None.
