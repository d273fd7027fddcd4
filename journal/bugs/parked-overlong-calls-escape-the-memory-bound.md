# Calls with overlong lists were parked before they were checked

**Kind:** security (memory). **State:** fixed. **Found by:** a reader of the code.

**How it showed.** A gateway filled its window, and sent calls with 500,000 empty fees. The door grew by 360 to 615 MiB, of which it counted 13.

**Cause.** Only a payment's lists were checked before a call could be parked.

**Fix.** Every call is checked first, but for a payment that is plainly short. The same flood then still grew the door by 249 MiB, since each call was decoded before it was refused.
So a plain call of over 64 KiB is now refused undecoded, unless it is an operator's. No valid one is near that, and the flood now grew the door by 30 MiB. A stream's long batches are decoded and checked within their member's one turn.

**Test.** `TestAnOverlongListIsNotParked` and `TestATerminalsOverlongPlainCallIsNotDecoded`.

**Cost.** Such calls are checked twice.
