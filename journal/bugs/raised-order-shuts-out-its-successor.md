# After a restore, an order whose hold was raised shut out its lawful successor

**Kind:** lost data (P892). **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** An order was authorised, raised and captured. Once its time was over it was paid again, under an id that had been made early. A restore listed both, and the second was `lost` for good.

**Cause.** A raise takes its hold's order, but its own terms do not say so. So it was not recorded as having had the order, and the second payment was judged by its id alone.

**Fix.** A raise's line names the order that it has, and the raise is recorded with it. So is a hold from before the point that ends with money drawn. The first fix covered only a hold that was itself listed as authorised, and a tester's generated histories lost 44 successors in 188 to the rest.

**What is left.** A record from before version 4 has no total, and one that is read across a hole in the logs has no inherited order. If such a hold is from before the point, its successor is still [judged by the ids](replayed-order-shuts-out-its-successor.md).

**Test.** `TestPaymentsThatHadOneOrderAtOnceAreNotBothRecorded` and `TestAHoldFromBeforeThePointIsRecordedWithItsOrder`.

**Cost.** None.
