# Three audits made a running backup fail

**Kind:** broken promise. **State:** fixed. **Found by:** a tester, by reading.

**How it showed.** In the simulator. Cut 1 was being read, three more were taken and released, and the replicas no longer held it. A backup then fails, and leaves the earlier one whole.

**Cause.** A replica keeps three cuts, and let the oldest go, which is the one whose reader has worked longest.

**Fix.** The oldest goes that is not being read: one that was released and not read since, was never read, or has not been for 5 s. If all three are being read, the newest goes.

**Test.** `TestNewerCutsDoNotEvictOneThatIsBeingRead`.

**Tried and dropped.** On paper: keeping every cut that is being read. Each holds back the space of old rows, so their number needs a bound.

**Cost.** Of four audits and backups at once, one still fails: now the third, and not the first.
