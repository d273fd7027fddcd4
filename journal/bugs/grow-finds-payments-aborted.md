# `drill grow` took payments that had expired for lost ones

**Kind:** a fault of the drill. **State:** fixed. **Found by:** a run on starved cores.

**How it showed.** The drill said that payments had committed before the splits, and were now aborted.

**Cause.** It never looked at their first outcomes. It made two ids, took and released a lease, and only then paid, with an id window of 5 s. On a slow cluster those ids expired, which is an outcome and not an error.

**Fix.** Each id is made just before it is used, and its payment must commit or be authorised. Only an id that is older than the window may be answered `expired`.
The drill then pays with a new one, and checks after the splits that the old one is still expired. It keeps as many payments and holds as before, with the same checks.

**Test.** `TestDrills/grow`.

**Cost.** None.
