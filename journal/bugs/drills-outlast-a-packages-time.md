# On two cores, the drills took longer than Go allows a package

**Kind:** a faulty test. **State:** fixed. **Found by:** running the README's commands on two cores.

**How it showed.** `go test ./...` ended the drills' package after ten minutes, while two drills that had only just begun were running. Other work shared those cores for part of the time.

**Cause.** All 26 drills were in one package, and two cores run two at a time.

**Fix.** The five that overload their clusters are tested by a package of their own. They and the nine next longest need the tag `alldrills`. CI runs all 26 as before, with the same checks.

**Test.** The README's command, under `taskset`. From a fresh clone and an empty build cache, two runs passed in 694 and 749 s.
The drills took 134 and 144 s of that, and the slowest package, the simulator, 192 and 245 s.

**Tried and dropped.** That package with no tag. Go ran the two side by side, they starved each other, and both ran out of time.
Tagging only those five. The other 21 took 357 s alone, but still over ten minutes beside the other packages.

**Cost.** A plain `go test ./...` runs only twelve drills.
