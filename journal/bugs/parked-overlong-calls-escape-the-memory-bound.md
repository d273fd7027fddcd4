# Calls with overlong lists were parked before they were checked

**Kind:** security (memory). **State:** fixed. **Found by:** a reader of the code.

**How it showed.** A gateway filled its window, and sent calls with 500,000 empty fees. The door grew by 360 to 615 MiB, of which it counted 13.

**Cause.** Only a payment's lists were checked before a call could be parked.

**Fix.** Every call is checked first, but for a payment that is plainly short.

**Test.** `TestAnOverlongListIsNotParked`.

The same flood then grew the door by 249 MiB, which includes the garbage of decoding it.

**Cost.** Such calls are checked twice.
