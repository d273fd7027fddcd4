# A feed took another member's cursor, and skipped postings

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester, which was a model.

**Cause.** A cursor had only each shard's place, which moves past other members' postings too.

**Fix.** A cursor names its member, and another is refused. Doors give such cursors only from version 4, since the third release would refuse them.
An earlier cursor names nobody, so it is taken, and the next one names its reader. A settlement's cursors are the bounds of a period, which are right for anyone.

**Test.** `TestAFeedRefusesAnotherMembersCursor`.
