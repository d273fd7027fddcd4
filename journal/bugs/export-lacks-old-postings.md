# An export had payments without their postings, and did not say so

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of exports.

**How it showed.** A shard with 2,000 accounts made 3,000 payments, and was then quiet. The export had them all, and 1,056 lacked their postings. It printed only the segments' numbers. Another time, just after `--copy-history`, an export succeeded with the 80 of 268 segments that had been archived again.

**Cause.** [A shard keeps its newest postings back](export-lacks-postings-for-ever.md), and a place may be behind. Nothing in an export said where it ends.

**Fix.** The export prints, for each shard, the times through which its postings and its payments are complete, and keeps them in `complete.jsonl`. They come from the last rows in the folder, so they hold whatever sources filled it.
It gives no one time for the cluster, since an archive does not say how many shards have sealed nothing.

Two leads were fixed with it. An export that was interrupted, or could not read a file, said that the segment had no sound copy. It now says that only if every copy was read, and was damaged. And exporting a history folder no longer needs a folder for temporary files, which the image lacks.

**Test.** `TestAnExportSaysHowFarEachShardIsComplete`, `TestASegmentThatWasNotReadIsNotCalledUnsound` and `TestAnExportNeedsNoFolderForTemporaryFiles`.

**Wrong guess.** We had called this no bug, since the page admitted it. But a reader of the files could not tell which balances were current.

**Cost.** Each run reads the last row of each shard's newest files.
