# Status showed no problem before a move had begun

**Kind:** misleading advice. **State:** fixed. **Found by:** a tester, with a script that followed the steps that `tollgate move` prints.

**How it showed.** `move` says to delete the old folder once `status` shows no lag and no problem. It showed none until some server had read the file, which takes up to 2 s, or for ever if the copy went astray.
So the folder was still in use. A server that alone lacked the file said only that its shard had no leader.

**Cause.** A server cannot know that there is a newer file, and `status` did not compare them.

**Fix.** Each server reports the edition that it has followed. `status` names those that are behind another server, or the cluster's folder.

**What it does not cover.** Without that folder, `status` sees nothing until one server has the file.

**Test.** `TestStatusNamesTheServersThatHaveNotFollowedAMove` in `cmd/tollgate`.
