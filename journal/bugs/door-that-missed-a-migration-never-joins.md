# A door that was down while servers were replaced never takes the layout

**Kind:** hang. **State:** open. **Found by:** a tester of the operator's tools.

**Promise.** docs/cluster.md, "Where the layout is kept": servers fetch editions from each other, "so a bundle's file may be old". CHANGELOG: "No file is copied, once `upgrade finish` has run." `machine remove` lets doors be down, and ends with "Nothing need be copied."

**How it shows.** A door is down while two or three of a trio are replaced with `machine add` and `machine remove`. When it starts, every server is up and calls it, but it serves nobody, for good. `status` gives four problems for it. One of them names the remedy, which is to copy the newest cluster file; another advises `publish`. Nothing is lost. By reading, a spare or a rebooted server is in the same case, if no shard keeps most of the replicas that it last knew.

**Cause.** A server with no replica always starts wary, and a wary server takes no news (`compareLayouts`). `heardEnough` (wariness.go) counts only the replicas in its **stale** topology, which have been removed, so it never becomes sure.

**Runs.** 2 of 2: with three removed, and with `LEAVING="1 2"`. In the control, with one removed, it joins.

**An idea for a fix.** Let `heardEnough` also accept most of a shard's replicas by the edition that is offered, if each is sure and has a good certificate of a server that holds replicas. Or say in docs/cluster.md, and in `machine remove`'s output, that a door which is down needs the file.

**Test.** [Its script](../../internal/lab/bugs/testdata/door-that-missed-a-migration-never-joins/run) is expected to fail.
