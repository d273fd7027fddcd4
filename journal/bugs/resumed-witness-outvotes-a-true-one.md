# A resumed witness outvoted a true one

**Kind:** lost data (P20, P153). **State:** fixed. **Found by:** a tester of storage.

**How it showed.** One witness was resumed, one replica lost its disk and another was down. A true witness showed a floor that no log in reach had, and the shard served all the same.

**Cause.** Most proven witnesses were believed, whatever the third said.

**Fix.** [No quorum may be hidden](../hidden-quorums.md). Any one voter may have been resumed, and every floor that is heard must be reached.

**Test.** `TestNoMixOfVotersWithinTheBudgetForgetsAConfirmedEntry`, and the scripts of `rejoin`.

**Cost.** A lost disk waits while another replica is down.
