# Setting a store aside deleted the one that had been set aside before

**Kind:** lost data (P4). **State:** fixed. **Found by:** a tester of the fix for moves.

**How it showed.** A replica set its store aside for a damaged label. It then fetched a leftover, and set its new, empty store aside over the only copy of five payments.

**Cause.** A data folder kept only the last store that was set aside. Any second damage did the same.

**Fix.** An earlier `damaged` becomes `damaged-1`, and so on. The server deletes none.

**Test.** `TestWhatWasSetAsideOutlastsTheNext`.

**Cost.** A disk that keeps damaging its data fills with them, until someone deletes them.
