# A removal whose last copy failed could not be run again

**Kind:** other promise (P147, P442). **State:** fixed. **Found by:** a tester of growth.

**How it showed.** The repeat said that the server had been removed, and copied nothing. The server went on serving.

**Cause.** It took the folder's file for the state of the cluster.

**Fix.** It passes over a server that the folder has removed, and still copies the file. With `--copy` it then waits until every server that answers has followed.

**Test.** `TestARemovalThatWasCutShortEndsOnlyWhenTheServersShowIt`.

**Cost.** With `--copy`, removing a door needs an operator's credentials in the folder.
