# After a restore, a reader of the record of acts skipped new ones

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester's lead.

**How it showed.** A reader went on from the number of the last act that it had. A restored shard gives those numbers again, so the reader missed as many acts as were lost, with no error.

**Cause.** The fix of [feed-cursor-after-restore](feed-cursor-after-restore.md) left this list out. It had no cursor but an act's number.

**Fix.** Each page has a `cursor`, which names the shard's life, and which `after` takes. One from another life is refused as `lost`.

**Test.** `TestACursorOfTheRecordOfActsIsRefusedInAnotherLife` in `internal/ops/cut`.

**Tried and dropped.** On paper, taking a bare number for a cursor of the first life. Nobody could then ask a restored cluster for its latest hundred acts.

**Cost.** One field in the API, and in a packet. A reader that stores numbers must change to cursors, and after a restore reads the whole list again.
