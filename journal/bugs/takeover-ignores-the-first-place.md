# A takeover from a lagging mirror ignored a first place that could be read

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** Payments that only the first place had were neither kept nor listed.

**Cause.** A restore read only the place in `--from`.

**Fix.** If the first place answers, the mirror is brought up to date from it before it is read. If that fails, the report says so.

**Test.** `TestATakeoverKeepsWhatOnlyTheFirstPlaceHas`.

**Cost.** The copying.
