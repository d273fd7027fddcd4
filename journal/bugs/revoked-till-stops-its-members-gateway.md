# With 42 bytes, a revoked till stopped its member's gateway for minutes

**Kind:** security, and a hang. **State:** fixed. **Found by:** a tester of the doors.

**How it showed.** The till sent each door the header of an HTTP/2 SETTINGS frame that claimed 16 MiB. Its member's gateway then committed nothing for 279 s.

**Cause.** The door charged the claimed length to the member's credit. That path missed the exemption for revoked callers, and no debt had a ceiling.

**Fix.** Three rules, each in the one place that all charges pass. `chargeCredit` charges nothing for a revoked caller. `Credit.Charge` lets one caller add at most 32,768 to its member's debt before it has waited its turn. A new connection waits at most a minute for its caller's own debt. A frame that gRPC will not read is also no longer charged by its length.

**Test.** `TestAFrameThatIsNeverReadCostsItsMemberNothing`, `TestOneCallerPutsItsMemberOnlySoFarInDebtAndARevokedOneNotAtAll` and `TestHandshakesRunUpOnlySoMuchDebt`.

**Tried and dropped.** A ceiling on the member's whole debt was not built. A member with a thousand flooding tills would then be read many times faster than its share, at the other members' cost.

**Cost.** None.
