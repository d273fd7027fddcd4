# The Node client dropped a field whose name it did not know

**Kind:** wrong answer (minor). **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** From plain JavaScript, `fence:` for `fences:` committed under a released lease, `vote_later` committed at once, and `receive_only` lifted a confinement.
From reading: `find` with no reference gave every posting, and `frozen: null` thawed an account.

**Cause.** [The check of shapes](node-drops-a-fence-that-is-no-list.md) went through the schema's fields, and never through the object's. `find` refused only an empty string, and a default replaces only `undefined`.

**Fix.** A name that has a value and is no field's is refused as `MALFORMED`, in a change of controls too. So is a missing reference. A control that is `null` [is refused too](../client-arguments.md).

**Test.** "a value that protobuf would take for another is refused" and "what is left out or misspelt…" in `sdk/node/test/offline.test.ts`.

**Tried and dropped.** Nothing.

**Cost.** Terms can no longer carry a caller's own fields.
