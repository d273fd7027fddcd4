# A list that met a split left out the child's part

**Kind:** success that was not earned. **State:** fixed. **Found by:** a tester of the operators' tools.

**How it showed.** During `grow`, `payment pending --authorised-by` now and then listed only some of 160 authorisations, and exited with 0.

**Cause.** It counted the shards only before it read them.

**Fix.** It counts them again afterwards, asking every server, and begins again if there are more. So do the lists of pending payments, contended resources and evidence.

**Test.** `TestAListThatMeetsASplitBeginsAgain`.

**Cost.** Each such command asks the servers for their state twice, and so waits twice for one that is silent.
