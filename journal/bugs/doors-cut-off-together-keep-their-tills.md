# Doors that were cut off together kept their terminals

**Kind:** hang. **State:** fixed. **Found by:** a tester of the fix for [doors-blame-themselves](doors-blame-themselves.md), which caused it.

**How it showed.** Both servers that were only doors lost their route to the rest, and still heard each other. Their tills were refused for the whole fault, though the other servers would have served them.

**Cause.** A door named only other doors, and those fared no better.

**Fix.** When a shard has been missing for 4 s, and no door that it hears does better, a door names that shard's own servers too. They take terminals while they hear no door.

**Test.** `TestTillsFindTheServersBehindDoorsThatAreCutOffTogether`.

**Cost.** In such a fault, terminals learn those servers' addresses, and dial them even if their ports are closed.
