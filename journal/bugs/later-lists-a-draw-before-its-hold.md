# later.jsonl listed a draw before its hold

**Kind:** wrong answer, and then lost data. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** A hold was authorised, drawn on and voided. Repeated in the order of the file, the draw was lost for good.

**Cause.** A hold had one line, which was moved to the time of its end.

**Fix.** It has one line for its authorisation, and one for its end.

**Test.** `TestRepeatingTheLaterPaymentsInOrderRestoresEveryBalance`.

**Tried and dropped.** On paper: one line, at the authorisation. Its state, `aborted`, would have the hold voided before its draws.

**Cost.** A reader of later.jsonl may meet one id twice.
