# A server now and then cleared a gibibyte as it started

**Kind:** slow start, and tests that failed by chance. **State:** fixed. **Found by:** a tester of the tests.

**How it showed.** On four crowded cores, the two `TestStaleMarker…` tests each failed with a restarted server that had logged nothing for 15 s. The stacks of such servers were in `UseHugePages`, some in `memclrNoHeapPointers`.

**Cause.** The advice for huge pages is given on a block of 1 GiB that is meant never to be touched. Go does not clear fresh pages, but if a block begins on one that has been freed, it clears all of it. That depends on whether a collection has run by then.

**Fix.** The block is a `strings.Builder`'s, which Go never clears. The heap still gets the advice on all of it.

**Test.** `TestAskingForHugePagesTouchesNone`. Without the fix its process touched 1,059 MiB. The limit of 15 s in the other tests is unchanged.

**Tried and dropped.** A test that asks twice. Pages that were given back to the kernel are not cleared, so it passed without the fix.

**Cost.** None is known.
