# `recover` could not use whole disks once the place of the backups was lost

**Kind:** advice that misleads. **State:** fixed. **Found by:** a tester who followed the documents, on real processes.

**How it showed.** With every disk at hand, `recover --disk` said that the place had no manifest, and no flag could leave the place out. And `restore`, given an old data folder, advised starting the server on an empty one. If most did that, the shard never began.

**Cause.** `recover` always read the place that the old cluster file names. `restore` shared its refusal with `format`.

**Fix.** `--from none` uses only the disks, and the error says so. `restore` says to move another cluster's folder aside.

**Test.** `TestRecoverSaysHowToGoOnWithOnlyTheDisks`.
