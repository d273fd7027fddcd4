# The example banks signed an order that was called a refund

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the fixes.

**How it showed.** A shop named an earlier payment to the customer in `refunds`. Both gateways said yes, and the sale was booked as a refund, which owes no required fee.

**Cause.** They read the legs and `capture_within_ms`, and no other field that changes what a payment is.

**Fix.** They also decline `refunds` and `draws_on`.

**Test.** `TestABanksGatewaySignsOnlyWhatTheBankApprovedWhicheverDoorIsKilled` in `examples`.

**Cost.** None.
