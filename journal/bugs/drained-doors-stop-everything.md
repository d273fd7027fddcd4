# Draining servers could stop all payments

**Kind:** hang. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** With every live server drained, no client could connect. Nor could one that knew only a drained server's address.

**Cause.** Both clients took a welcome with `leave` for a failure, and threw its addresses away.

**Fix.** They learn the addresses. The welcome says whether the door is draining and not stopping. A client settles for such a door once all the others, or eight, have failed, and then tries another every 10 to 30 s.

**Test.** `draining.txt` in `internal/clientcore/testdata`; `TestDrainingAnySetOfServersStopsNoPayment` in `cmd/tollgate`.
The transcript `operating.txt` expected the refusal of a terminal that knew only a drained address. `TestADrainedServerTakesNoTerminalThatCanGoElsewhere` now shows instead that such a server takes nobody who has a choice.

**Cost.** A new field in the API, `Welcome.draining`.
