# The steps of a restore had a hold voided before its lost draws

**Kind:** lost data, by a wrong procedure. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** A member sent its voids first, as `recover` and the guide said. Every lost draw on those holds then ended as `lost`.

**Cause.** That order is from before there were draws.

**Fix.** Both now say to send payments, captures and voids in their first order, which later.jsonl has. Nor does `pay` say any more that a lost id may yet commit.

**Test.** `TestRepeatingTheLaterPaymentsInOrderRestoresEveryBalance`.

**Cost.** None.
