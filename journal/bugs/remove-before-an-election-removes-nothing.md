# `machine remove` just after the servers started went only to the folder

**Kind:** wrong answer (P827). **State:** fixed. **Found by:** a tester of the core.

**How it showed.** A door was removed within a second of a restart of all servers. The command exited with 0, and the door went on taking payments. `publish` then failed, with the wrong reason.

**Cause.** Servers that had no leader yet knew no version, and that passed for one before 4. [The earlier fix](move-before-an-election-moves-nothing.md) was only for `move`.

**Fix.** The question that all those commands share has three answers. If servers answer and none knows the version, it asks again for 20 s, and then fails.

**Test.** `TestNoChangeTakesAnUnknownVersionForAnEarlierOne`.

**Cost.** While servers run and none has had a leader, no seat can be changed and no door removed.
