# A checksum file beside the rows made each replica delete them

**Kind:** lost data (P4, P22). **State:** fixed. **Found by:** a tester of storage.

**How it showed.** A script left `j-00000001.rows.sha256` in every data folder. At its next start each replica deleted `j-00000001.rows`, and set the rest aside. Such a file beside the log had that read twice, and taken for damaged.

**Cause.** `fmt.Sscanf` ignores trailing text. The store found a name that it did not need, and removed the path that it built again from the number.

**Fix.** `exactname.Scan` takes a name only if the format gives it back exactly. The files of rows and of the log use it, and so do the names of replicas' folders, of a folder's claim and of signers. Pebble reads its markers' names loosely too, so it is now shown only exact ones.

**Test.** `TestAFileBesideEachOfTheStoresChangesNothing`, `TestNamesThatOnlyBeginLikeAServersOwnAreIgnored`.

**Cost.** None.
