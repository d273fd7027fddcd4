# Lives

**Problem.** The same servers can be restored twice, and both logs then start at the same position. Disks of the first time may come back. The first release named a life after the latest
wall clock among its formats, ordered lives by those names, and began a restore's terms at the clock's milliseconds. Three bugs stayed open:
[a wrong clock let an abandoned life win](bugs/disk-of-a-lost-life-wins.md), [a late restore made the terms leap](bugs/late-replica-keeps-its-term.md), and [two vouches began two lives](bugs/vouched-apart-begin-two-lives.md).

| Option | Why not |
|---|---|
| Clocks | Each fix added a rule: late disks, reformatted disks, taking a term with a life, merging empty lives. One such fix [lost data](bugs/second-restore-misses-its-leap.md) |
| `activate` signs a birth certificate that lists the nonces | One server's word could then retire a life. But a new cluster would need a further step, with every server up |
| `init` signs it in advance | The same bundles can be formatted twice, and `restore` has no key |
| Let the witnesses choose between lives | Two sites that come back on old disks bring their witnesses too |
| **A life is the hash of its disks' format nonces. The generations of their activations order lives** | Chosen. No step changes, and those four rules go |

**Details.**

- The generation is saved with the log as well as in the rows. After a blackout the rows may lag, and no log is applied until its life has been chosen.
- A life that was never activated has no order, since it may be the newest. Nor have two formats. The shard then refuses, and names each group of disks.
- A disk whose nonce is not listed counts as lost, but keeps its rows. Every restore under one cluster id starts from the same ones, so it need not stop and copy them.

**Wrong guesses.**

- That every disk must have a nonce. The simulator's seeds damaged one disk of a restored shard before its replicas had met, and the shard waited for an operator. An empty minority now adds the nonce 0.
- That a hash alone makes the life unique. A founds it; C's disk is replaced; B founds another, from C's new answer and A's old one. So all the answers must name the same incarnations. That can cost a new shard one more round of asking, 100 ms.

**What is given up.** A shard cannot begin while one of its servers is down. Two formats of one cluster used to be ordered by their clocks, and now need an operator if their disks meet in a blackout.
