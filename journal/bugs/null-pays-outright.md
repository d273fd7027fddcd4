# A null in JSON paid outright, or lifted a control

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester, which was a model.

**How it showed.** With `"refunds": null` or `"fences": null`, a refund or a fenced payment was paid as a plain one.

**Cause.** Protobuf's JSON reads a null as a field that was left out. Two earlier fixes had each listed some fields for which that is refused.

**Fix.** A call that changes anything takes no null at all. A read still does, since programs send a null cursor for the first page. An unknown key was always refused.

**Test.** `TestNoCallThatChangesAnythingTakesANullOrAnUnknownKey` spoils every field of every call.

**Cost.** A program that writes null for every field that it does not set must leave those out.
