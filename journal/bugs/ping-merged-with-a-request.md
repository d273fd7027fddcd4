# A ping could merge with a request, and go unanswered

**Kind:** hang. **State:** fixed. **Found by:** testers, as a lead of the first search for bugs.

Lead L27.

**How it showed.** By reading. A client could leave a healthy server.

**Cause.** A ping is an empty batch, and both clients joined batches that were written together. The door then saw only a request, which it might rightly hold for a second.

**Fix.** A ping has a batch to itself, as a hello has.

**Test.** `TestAPingHasABatchToItself` in `client`, and its twin in `sdk/node/test/offline.test.ts`.

**Cost.** None.
