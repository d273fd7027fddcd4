# One site's old disks and another's lost ones made a shard forget

**Kind:** lost data (P21, P420). **State:** fixed. **Found by:** a tester of storage.

**How it showed.** On six machines, one site was down while payments were confirmed. Another then booted from old copies, and the third on empty disks. The shard served without the payments.

**Cause.** Unproven disks were doubted only if a witness shared a host with a replica.

**Fix.** [No quorum may be hidden](../hidden-quorums.md). Any two unproven disks are suspected, wherever they are.

**Test.** `TestNoMixOfVotersWithinTheBudgetForgetsAConfirmedEntry`, and the simulator's spoilt disks.

**Cost.** A blackout that also destroys a site's disks needs a vouch.
