# A failed write-back of rows was forgotten, and a flush then counted on the lost bytes

**Kind:** loss of a replica. **State:** fixed. **Found by:** a review of the code, and then a tester of disks.

**How it showed.** A thin volume had no room for one block of a file of rows, while that file's sync was slow. The replica stopped, but the flush that was under way succeeded. After a restart the block was missing, and a lone replica's shard, with 20,000 confirmed payments, had no leader.

**Cause.** Every 512 KiB, a write of rows waits for earlier ones with `sync_file_range`. Linux reports a failed write-back once for each descriptor, so that call took the report, and the `fdatasync` before the flush found nothing wrong. Only a sync's error was remembered.

**Fix.** A file of rows keeps the error of any write. After its sync, it waits for a write that is under way, and fails if any has failed.

**Elsewhere.** Segments' files and Pebble's tables also write back as they go. Each is written and synced by one goroutine, which drops the file at the first error. The log does not use that call.

**Test.** `TestNoSyncOfRowsSucceedsOnceAWriteHasBeenToldOfALostBlock`. In the tester's script, twice, the write-back failed, the sync returned 0, and all 20,000 payments were there.

**Tried and dropped.** On paper: remembering the error without waiting for the write, which leaves a moment between the system call and the note. And a write-back that does not wait, which no longer bounds what the log's syncs queue behind.

**Cost.** A flush may wait for one write of about 256 KiB. No write waits for a sync.
