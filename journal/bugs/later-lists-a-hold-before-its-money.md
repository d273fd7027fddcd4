# later.jsonl listed a hold before its money

**Kind:** wrong answer, and then lost data. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** One call funded an account and held that money. Repeated in the order of the file, the hold aborted.

**Cause.** All of an entry's authorisations were listed before its decisions.

**Fix.** The coordinator keeps their order, in `commit.Coordinator.Changes`. That is not stored, so it needs no version.

**Test.** `TestRepeatingTheLaterPaymentsInOrderRestoresEveryBalance`.

**Cost.** None.
