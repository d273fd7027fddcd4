# After a restore, a voided raise said that no money had moved

**Kind:** wrong answer (P74). **State:** fixed. **Found by:** a tester of the fixes to restores.

**How it showed.** Part of a hold was captured before the restored point. After it, the hold was raised and the raise voided. The new cluster gave that raise no `drawn`. Likewise a bound decline had no code or culprit, its voters could not read it, and its id took any terms.

**Cause.** The activation gave a shard only each abort's id and reason. And it passed over a payment that had already timed out as `lost`, as any pending one has if a restore takes over ten seconds.

**Fix.** `later.jsonl` has an abort's code, culprit, account and total, and the activation carries those and its terms. They replace `lost`, which only said that the answer was not known.

**What is left.** A bound abort has the activation's time, and no votes. A hold that is below the floor and timed out before the activation is in history, and stays `lost`. So does one that timed out with listed draws: those can no longer be made, and its total would claim money that has not moved.

**Test.** `TestABoundAbortIsAsItWasFirstGiven` and `TestAListedAbortIsReadBackWhole`. Its script on real servers passed, and was removed.

**Tried first.** Having the commands say only that nothing was paid "under this id". They still do for an abort with no terms.

**Cost.** The activation parses, holds and logs the terms of every listed abort. Version 4's call is longer.
