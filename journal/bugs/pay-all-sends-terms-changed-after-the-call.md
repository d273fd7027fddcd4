# Node's payAll paid amounts that were set after the call

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** 2,000 payments of 0.01 moved 79.52, since the caller had reused its terms.

**Cause.** Proposals were encoded 512 at a time, in later turns of the event loop.

**Fix.** All are copied before the first await. A repeat after a restore decodes those bytes. `confine`, `require` and `setInviters`, which read before they write, copy their arguments.

**Test.** "payAll sends the terms as they were at the call" in the Node client.

**Cost.** A long list holds the event loop while it is copied. Encoding it there [took too long](long-pay-all-loses-its-lease.md).
