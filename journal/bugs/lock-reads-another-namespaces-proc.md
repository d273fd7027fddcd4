# `lock` looked for its job in another namespace's /proc

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** Under `unshare --pid --fork`, a job left a child behind. `tollgate lock` released the lease, and the child wrote 19 lines in the next holder's first second.

**Cause.** That /proc numbers processes as the outer namespace does, so `lock` read some other process's list of children.

**Fix.** It starts no job unless /proc/self has its own number.

**Test.** `TestAnotherNamespacesProcIsRefused`, which needs the right to make a namespace.

**Tried and dropped.** Nothing.

**Cost.** `lock` fails in such a sandbox until a /proc is mounted for it.
