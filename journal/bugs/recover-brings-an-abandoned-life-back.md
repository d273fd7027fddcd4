# recover took a life that a second restore had given up

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** A cluster's servers were restored again to undo a mistake, and lost before their next backup. `recover` brought the mistake back.

**Cause.** Any point of the last cluster passed, and both lives have one cluster id.

**Fix.** The point is compared with [the last life that served](changed-point-admits-the-suspended.md), by its generation too.

**Test.** `TestALifeThatASecondRestoreGaveUpIsNotTakenUnasked`.

**Cost.** None.
