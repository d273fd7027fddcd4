# A growth that was killed while it wrote the bundles never ended

**Kind:** hang. **State:** fixed. **Found by:** a tester, as a lead.

**How it showed.** `grow` was killed after it had saved the folder's cluster file, and before it had saved every bundle's. A repeat copied the old files, and waited for ever.

**Cause.** Only `spread` and `remove` wrote the bundles again when they were repeated.

**Fix.** So does `grow`.

**Test.** `TestAGrowthThatWasKilledBeforeItWroteTheBundlesGoesOn`.

**Cost.** None.
