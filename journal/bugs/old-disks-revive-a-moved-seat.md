# Two old disks revive a seat that has moved

**Kind:** lost data (P4, P20). **State:** partly fixed. It is beyond the budget of faults. **Found by:** a tester of the layout.

**How it showed.** In one shard of three servers, C died, and its replica moved to D. Five payments committed. A and B then booted from copies of their disks, taken between C's death and the move, and C returned. Those three served without the payments, and confirmed another.
With D running, an old balance was still read before D passed the layout on. Once D was heard, the shard stopped for a restore, and D kept its log.

**Cause.** [The layout](../published-layout.md) was only in the data folder, and went back with it. C had never heard of the move, so none of the three knew of D. In the third release the bundles of A and B named D, and the shard waited.

**Fix.** Before a server follows a layout, it also saves that in its bundle's folder `learnt`. It starts from all that the two copies have, and brings both up to date. The systemd unit and the image's command make that one folder writable.

| Not chosen | Why |
|---|---|
| After a reboot, wait for every enrolled server that could hold a seat | D may be enrolled after the copies were taken, as in the script. And one dead spare would stop a cluster after a blackout |
| Never let a replica that was long dead count for two that have rebooted | A blackout while one server is down would need a vouch, and a vouch for these disks looks just the same |
| Rewrite the bundle's `cluster.yaml` | It is the operator's file, and the server would need to write beside its keys |
| A folder of state, named by a flag | A server that is started without the flag has none |

**Test.** `TestTheLayoutOutlastsEitherOfItsFolders`, and [the script](../../internal/lab/bugs/README.md) of this name. The drills' old and empty disks lose the bundle's copy too, so they are as hard as before.

**What is left.** The bundles of A and B go back with their data, as when both are on one disk. The script `old-machines-revive-a-moved-seat` is expected to fail. The same steps lose the payment in the third release too, whose copied files then go back.
A server that cannot write `learnt` [follows no such move](read-only-bundle-revives-a-moved-seat.md). `format` exits with 1 after doing its work if that folder is read-only.

**Proof.** Assume that (1) a shard with no place of backups heals by itself after crashes and power losses, once all its replicas are up; (2) a seat can move while its server is dead; and (3) a server knows only its disks, memory, clocks and messages.
C dies. Copy all that A and B store. By (2), D is added and takes C's seat, and a payment is confirmed. Silence D, boot the copies, and start C. The three have exactly the inputs of a run in which A and B lost power at the copy, and D never existed. By (1) that run serves, so by (3) this one does.
The move plays no part: without it, [two replicas that go back while the third is away](../../docs/protocol.md#what-witnesses-cannot-do) lose the same payment.

**Cost.** Two more syncs for each edition, on each server.

## Tried by someone else

On real processes, with the splits under load.

| Tried | Result |
|---|---|
| The same steps, with a server moved to another host | **The payment was lost:** [old-disks-revive-a-moved-server](old-disks-revive-a-moved-server.md), now fixed |
| One flipped bit in a copy | **The cluster stopped:** [flipped-edition-stops-a-cluster](flipped-edition-stops-a-cluster.md), now fixed |
| A restore into the same bundles, and then a move | Nothing lost. The old cluster's file stays in `learnt`, and is not read |
| A bundle with its `learnt` on a new host; another server's `learnt`; an empty disk; `format` again, on one server and on all | Whole again within 3 s |
| A site's data folders from before a split; an empty disk with a `learnt` from the middle of one | Whole again, with no violation |
| `from_files` in one bundle, after an edition | That server refuses to start, and says why |
| A read-only bundle | It serves, and only its log warns. If `learnt` exists there, `format` does its work and then exits with 1 |

**The proof holds.** It still does if D was a spare before the copy, since (1) waits for no spare. It is only about a shard with no place of backups, whose witnesses, if it has any, go back too or know nothing.
It did not cover an unwritable `learnt`, which has since been [fixed](read-only-bundle-revives-a-moved-seat.md).

## Can a repair lose what waiting would have kept?

This is an argument on paper. No model has the planner.

**Within the budget, no.** A repair makes the same edition as `tollgate move`, and to the shard that is one disk which is known to be empty, until the new replica has caught up. The budget bears any number of those while one true copy is left.
The consent is settled without the dead seat, so the others have all that it had. Its folder is not deleted, and the new replica goes on from that if a disk is lost meanwhile.

**Beyond the budget, yes, in one way.** C is down for longer than `repair_after`, and payments commit on A and B. The seat moves to D. C then returns, and A and B both lose their disks before D has its copy. The payments since C went down are gone.
Had the shard waited, C might have caught up in time, since it needs only the log. So the same faults can leave a true copy without the repair, and none with it. The window is from C's return to the end of D's copy. If C does not return, the repair only helps: waiting leaves two copies for good.

Old disks add no case. If A and B go back to before the move, their bundles name D. If their bundles go back too, C knows of the move once it has returned, and until then it would have lacked those payments after waiting as well.

**The third release's move had the same window,** since it too began the replica on an empty folder. What is new is that nobody decides. Only learners, which keep the old replica until the new one is whole, would close it ([repair](../repair.md#options)).
