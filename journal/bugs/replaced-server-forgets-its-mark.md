# Old servers served again at the next outage of their place

**Kind:** wrong answer, and lost data. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** Each read the mark of a restore and exited, and a supervisor kept starting them. Once the place was away they elected a leader, and one account paid its balance in each cluster.

**Cause.** A server wrote nothing down.

**Fix.** It keeps the mark in its data folder, and does not start with one there.

**Test.** `TestTheMarkGoesToAnotherAddressOfThePlaceAndIsRemembered`.

**Cost.** None.
