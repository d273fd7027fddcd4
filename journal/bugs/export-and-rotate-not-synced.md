# A power cut undid the last step of `export` and of `authority rotate`

**Kind:** wrong answer. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** After the command had succeeded, a real power cut lost the last Parquet file, or brought back the old authority's secret key.

**Cause.** A rename and a removal were not followed by a sync of the folder.

**Fix.** Both sync their folders, an export even if it found every file there already. Folders for exports, credentials and contexts are made by `atomicfile.MakeFolder`, which syncs their parents.

**Test.** `TestExportAndRotateSyncTheirLastStep`, which watches the system calls.

**Cost.** One more sync for each folder that is made.
