# An activation with many recorded aborts kept slow shards from ever answering

**Kind:** hang. **State:** fixed. **Found by:** CI, under the race detector.

**How it showed.** A restore that listed 50,000 aborts was still activating after 20 minutes. Replicas stood still for up to 77 s.

**Cause.** Each call carried 2,048 aborts, and each abort reads a row. On those servers that took longer than a call may wait. So the call was repeated, and each repeat was logged and applied too.

**Fix.** A call carries 128.

**Test.** `TestAnActivationRepeatsMoreAbortsThanOneCallHolds`, under the race detector.

**Cost.** Sixteen times as many calls and acts, for a list that long.
