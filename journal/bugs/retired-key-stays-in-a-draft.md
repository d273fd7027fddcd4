# A retired authority's key stayed in a hidden file

**Kind:** security. **State:** fixed. **Found by:** a tester of the operators' tools.

**How it showed.** An `authority` command was killed as it wrote a key. `retire` later destroyed the key's file, and left that draft.

**Cause.** Only the file's own name was removed.

**Fix.** Its drafts are removed with it.

**Test.** `TestARetiredKeyIsDestroyedWithItsDrafts` in `internal/server/identity`.

**Cost.** None.
