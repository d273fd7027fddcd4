# In a cut, closed ports hid the door that served

**Kind:** hang. **State:** fixed. **Found by:** a tester of [the fix that caused it](doors-cut-off-together-keep-their-tills.md), before any release.

**How it showed.** Tills tried one sound door and nine closed ports in random order. Half waited over 7 s, and some 16 s.

**Cause.** A door names both kinds in one list.

**Fix.** Both clients try first the addresses that they were given, or that a welcome has listed.

**Test.** The last script of `reach.txt`, in Go and Node.

**Cost.** The second release's clients still pick at random.
