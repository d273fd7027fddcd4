# Node's acquire refused a resource with a private field

**Kind:** other promise. **State:** fixed. **Found by:** a tester of the clients, before any release.

**How it showed.** A resource whose `name` was a getter of a private field was `malformed`.

**Cause.** The copy of an argument kept its prototype, whose getter then ran on the copy.

**Fix.** Every argument is copied by its message's fields, which are read from the original.

**Test.** "a resource may keep its name in a private field" in the Node client.

**Cost.** None.
