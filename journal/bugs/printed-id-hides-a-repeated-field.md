# JSON with a printed id could give a field twice

**Kind:** a mistake that is not refused. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** `{"id": "1.1:7:...", "yes": false, "yes": true}` was read as a yes. With the id as an object, a repeated field is refused.

**Cause.** The door rewrites such a body through a map, which keeps only the last of each name.

**Fix.** It counts the body's fields, and refuses it as malformed if the map has fewer.

**Test.** `TestAFieldThatIsGivenTwiceIsRefusedBesideAPrintedID`.

**Tried and dropped.** Nothing.

**Cost.** One more pass over a body that has a printed id. It was not measured.
