# Decisions

One file for each: the problem, what was tried with its numbers, what was chosen, and what we guessed wrong. Hashes name commits on main, but for those between 71c58930 and 3733f8fe.
That history was lost, and only its last tree survives, as 3733f8fe. The trials that it alone kept are gone: the first valves, tails, the early decision's model, the lane of fixed records, resting paths and the beat's variants.
The numbers are those on which each decision was made. [docs/performance.md](../docs/performance.md) has the current ones, and [older-figures.md](older-figures.md) those that were not measured again.
[bugs/](bugs/README.md) has an entry for each bug that testers have found.

**The protocol**

| | Chosen | Over |
|---|---|---|
| [The commit protocol](commit-protocol.md) | Terminals are leaves, and one shard's log orders their votes | Client coordination; Byzantine agreement |
| [Links](links.md) | A numbered stream between each two shards | Retries and inquiries for each payment |
| [Lease time](lease-time.md) | A clock in the log that can only run slow | Wall clocks; timers that restart at elections |
| [A waiter's turn](turns.md) | Time counts only if its owner could have used it | Prolonging leases; passing over every silent waiter |
| [Wall clocks](wall-clocks.md) | The replicas' median, and only across a change of leader | The leader's clock, in every entry |
| [Versions](versions.md) | One number for rules and formats, named by each entry | Flushing at a stop; logging effects; translating messages |
| [Late attempts](late-attempts.md) | Versions on settings, and one serial for each terminal | Remembering tickets; attempts that expire |
| [Long holds, watching and deleting](deleting.md) | A hold that the owner declares; one version for a member's undeclared names; tombstones that end with their leases | Longer leases; a tombstone for each name; subscriptions |
| [Closing an account](closing-accounts.md) | Asking every shard, on the link that carries its credits | Preparing every credit; forwarding late ones; a list on every shard |
| [An interbank payment](interbank.md) | A mark on the account, set by a closing's round; a code in an outcome's padding; details behind a flag | A field in every prepare; a longer memo |
| [Confining a terminal](confinement.md) | A setting on every shard, and a check of each yes | Limits in certificates, on accounts or at the door |
| [Leases and payments](leases-and-payments.md) | Credits pass, and debits wait for the next handover | Blocking, refusing or queueing them |
| [A lock's command](lock-supervisor.md) | A supervisor that adopts orphans and knows the lease's end | Process groups; signal handlers; cgroups |
| [Files and names](files-and-names.md) | Shares of the limit on files; look-ups that outlast their attempts | Closing idle connections; longer time limits |
| [Sums in the log](sums.md) | A running hash in every position, sent beside each append | Counting syncs; a random number in each entry |
| [Witnesses](witnesses.md) | Quorums of a majority and one more, which may be another shard's servers | More replicas; telling the witnesses only afterwards |
| [Writing the log beside Raft](asynchronous-writes.md) | Only votes and acknowledgements wait for the disk | Syncing between messages; a goroutine that only writes |
| [Elections](elections.md) | Three rules, and timeouts that follow the writes under way | A second mode for slow shards; only doubling |
| [Rejoining](rejoining.md) | A sync marker in memory, or else ask the other replicas and the witnesses | Believing the disk |
| [Hidden quorums](hidden-quorums.md) | One rule: go on only if no quorum can be hidden | A table of cases; always needing the witnesses |
| [The sides of a fork](sides.md) | A rejoiner stands for all that it heard, and the one with a log compares | Naming the floors in its question; waiting while the answers fork |
| [Evidence of a loss](evidence.md) | Keep it, and stop | Stopping for one floor; setting the disk aside |
| [The layout](published-layout.md) | Seats and settings in shard 0, addresses from each server's certificate | Copied files; a signed charter; editions in the mesh's reports |
| [Repair](repair.md) | Each leader rebuilds its own shard's dead seats, after its shard's consent | One planner in shard 0; a spread; learners |
| [A shard's seats](consents.md) | In its log, and in each server's folder | The cluster file alone |
| [Awaiting the place](awaiting-the-place.md) | A note for each boot that a shard has served | Counting proven voters; a flag in the log |
| [Measured time](measured-time.md) | The log has the voters' uptimes, and what is in doubt is refused | A note on each voter; one clock that packets raise |
| [One life](one-life.md) | One activation for each restore, and every place treated alike | A rule for each way of restoring |
| [Recorded answers](recorded-answers.md) | They bind the restored cluster | Only listing them |
| [Lives](lives.md) | A hash of format nonces, ordered by activation | Clocks; signed certificates |
| [Handovers and readiness](handovers-and-readiness.md) | Asking first, and resting between attempts; ReadIndex for readiness | Trusting peers; the commit index in heartbeats |
| [The record of acts](acts.md) | Keeping the calls themselves; asking a majority about an operator | An event for each kind; trusting the local replica |
| [What a yes signs](consent.md) | Only the debits and leases that the application names | Trusting it to read the terms; a check in the server |
| [A member as a voter](members-as-voters.md) | The first vote of any gateway that says it is the member's; polling as a session | Inferring it from the terms; asking every gateway; a mailbox with a cursor |
| [Forgetting](history.md) | A time in each id, from a clock of its own, and a floor | Sequence numbers; filters; wall clocks |
| [Consistent cuts](consistent-cuts.md) | A number on every link packet | Pausing the cluster |
| [Kubernetes](kubernetes.md) | A StatefulSet, a Secret and a node for each server, and a Job that formats | One StatefulSet, with an init container |
| [Shipping logs](shipping.md) | Each leader ships its own log and base, and the id clock gives the cuts | One backup of the whole cluster; ages by the date |
| [Auditing history](audit-tallies.md) | A tally in each segment's row; a restore keeps the authority | Sums kept by the auditor, or logged after each audit |
| [The way back from a disaster](salvage.md) | Replay backup, logs and disks to one cut, as a new cluster | One shard accepts a loss; kept cuts |
| [A stream of payments](changes.md) | One order by the id clock, and the difference of two cuts wherever the logs end | A cursor for each shard; telling the reader to delete; a stream from the servers |
| [A copy in another region](mirror.md) | A second place, where a restore's first step runs again and again | Distant learners; shards that stay open; fresh bases in the first place |
| [Tokens after a restore](token-generations.md) | A generation from the operator's folder, given by activating | The clock; a counter in the backup; a generation in the cluster file |

**Speed**

| | Chosen | Over |
|---|---|---|
| [The baseline](baseline.md) | What later versions are measured against | |
| [Skipping prepares](skipping-prepares.md) | Not asking about a credit that cannot be refused | Always asking |
| [Early invitations](early-invitations.md) | Inviting once the terms are logged, and previews that bind nobody | 3 ms, which broke a promise |
| [Wake-ups, batching and packets](wake-ups.md) | A batch interval of 2 ms; doors straight to leaders | Other intervals; sharing the links' packets; gateways that route by shard |
| [Reading at a poll interval](poll-interval.md) | One goroutine reads every connection | A goroutine for each; rationed threads |
| [Where the time goes](where-the-time-goes.md) | Measuring each stage and each machine at full size, before choosing | Choosing by one machine's profile |
| [The worst ten seconds](stalls.md) | Silent paths and CPU steal, found by watching each machine | Three wrong guesses about the servers |
| [Where terminals listen](presence.md) | One table on each machine | One for each leader, sent again at every election |
| [Which payer anchors](anchors.md) | The one who signs later | The first |
| [A second path](second-paths.md) | Acknowledged packets, copied through a relay when late; clients that swap their two streams | Shorter timeouts; more pings; a second copy of each call |
| [Which replica should lead](fitness.md) | The median round trip and a sync, with a memory | Steal time and slow syncs; judging one's mates |
| [Where leaders gather](gathering.md) | One order of machines, left only for fitness or processor time | Spreading them evenly; a fixed number on each |
| [Machines, replicas and doors](machines.md) | One path for each pair of machines, paced; reports; one file for a machine's witness | A process for each replica; routing through leaders; passing pointers within a machine |
| [From 4 shards to 64](scale.md) | What limits a large cluster | A grid of leaders |
| [Storage](storage.md) | Segment files for the log; accounts in pages | Pebble for the log; a row for each account |
| [Credits in blocks](credits-in-blocks.md) | One message for an entry's credits, whose bytes are copied into pages and segments | Posting each credit singly; one posting for a block; parts of an account on each shard |
| [Writing history once](history-once.md) | Postings and outcomes appended to files, with their index in Pebble; sealing in turns | Writing segments directly; an index in memory; a sync in each save |
| [What sealing costs](sealing-costs.md) | Replicas attest their files, so the leader builds none again; shorter heads of runs | The appended files as the segment; followers that copy the file; other compressors |
| [Taking work off a busy leader](handing-off.md) | Nothing yet | Another goroutine that sends its packets; finding unsaved outcomes by their place |
| [Storage and the collector in the tail](bad-seconds.md) | No flush for a segment; paced compactions; garbage that follows the collector's work | Fewer checkpoints |
| [One sync for a machine's logs](one-log.md) | Copies in a ring that is linked into each log's folder | One log for each machine; a journal of writes; direct writes |
| [Segments and the archive](segments.md) | Sorted tables, with Parquet as an export; minio-go | Parquet as the format; gocloud.dev |
| [Using the archive](archive.md) | Every segment in every place; ranged reads on their own workers; a full disk as a bit in each packet | Any two places; fetching whole segments; logging that a shard is full |
| [Copying to a replica](snapshots.md) | Segments first, listed in each offer; the old leader keeps serving; bursts sized to the link | Listing once; beginning again with each leader; reconciling by checksums; asking again after a timeout |
| [The terminals' transport](terminal-transport.md) | Plain frames beside gRPC | gRPC alone |
| [Protobuf by hand](protobuf.md) | Hand-written code for the common messages | vtprotobuf, which took twice as long |
| [More than one thread for the sockets](pollers.md) | One poller that takes on hands | A poller for each core |
| [Machines that are only doors](doors.md) | A mark in the certificate, and a list of what a door may say | A role of its own; a new field in the welcome |
| [The beat](beat.md) | Rounds that a machine makes together, a gap for each other stage, and a length that follows a budget of syncs and the queueing | Steps that all machines share; a fixed pace; a second poller |
| [Many replicas on one path](shared-paths.md) | Trays for each replica, no lock through a write, and shared packets | A lock that spins; slower resending alone |
| [Tuning machines and doors](tuning-machines.md) | A pace for crowded hosts, which the beat has replaced | A shorter one; a longer grace; fewer polls or threads; longer gaps |
| [Taking the witnesses' round out of an entry's wait](offers.md) | Followers endorse the leader's offers at the witnesses, where trips are dear | Marks that carry their entries; one wait for marks in each payment; chained marks |
| [What replication takes above its floor](marks.md) | A grace of 2 ms that follows the beat | No grace; several marks in flight; direct writes; quicker handovers |
| [How to lay out 48 machines](layout.md) | A server for each replica, timed beside a floor of bare probes | Fewer servers with replicas, and many that are only doors; other paces |
| [Moving a replica or a witness](moves.md) | The same number on an empty folder | Raft's changes of membership |
| [Spreading shards over added machines](spreading.md) | Groups of three, planned afresh from the file | Single replicas; a saved plan |
| [Backups across a split](backups-of-splits.md) | The parent's log decides, and an unborn shard ships its own | A first backup after the birth |
| [How a shard splits](splitting.md) | A new group that follows its parent's log, and is born at one entry | Cloning in place; freezing and copying; learners |
| [The servers' transport](peer-transport.md) | Plain frames | gRPC, at twice the processor time |
| [Counting packets and wake-ups](idle-servers.md) | A raw reading of the boot clock; idle followers tick at their leader's heartbeats | Endorsements at two witnesses; a waiter that keeps its thread |
| [Pinging only the paths that matter](resting-paths.md) | Every server still pings every other | Paths that rest, which saved a fifth of the segments and no processor time |
| [Handshakes](handshakes.md) | X25519 or P-256, and session tickets whose keys the servers make and share | A post-quantum key exchange; ticket keys derived from a lasting secret |
| [Authorities](authorities.md) | One public file says whom to trust; a company signs an authority that is ours alone | Trust in the replicated log; trusting the company's root |
| [Operators' roles](roles.md) | The role is in the certificate, and one table at the door lists every call | Roles in the replicated state; a check in each handler |
| [Strangers](strangers.md) | One way in for all three ports; checking only the first certificate | Only limiting the bytes; closing stallers at once |
| [Handoffs](handoffs.md) | While a queue moves, its releases skip the beat, other calls share their entries, and doors quicken | No pace at all |
| [Memory under a churn of locks](lock-churn.md) | The lease table's maps are made again | A map of our own |
| [Full entries](full-entries.md) | A full entry skips the batch interval | A cap of 51,200 calls a second |
| [300,000 deadlines at once](pile-up.md) | Slices that skip the batch interval, with their cache misses overlapped | Longer slices; a side table for timers |

**Overload**

| | Chosen | Over |
|---|---|---|
| [Valves](valves.md) | A valve for each shard at each leader, steered by the delay that load adds | Valves at the doors, which lost goodput just over capacity; a rate and a level |
| [Admission](admission.md) | One queue at the leader, with deposits, and a window for each caller | Doors that infer a queue; passes; a throttle in the client |
| [Which overload rules earn their place](overload-rules.md) | A test for each that stays; a mark cuts only a window that is mostly idle | Marking a share of calls; more entries in flight |
| [Voters that are behind](voters-that-are-behind.md) | A limit on open invitations, once even the quickest votes slow down | Asking the voter; the mean wait; time-outs |
| [A hot leader](hot-leader.md) | Short keys, fewer allocations, and reading ahead | A profile-guided build; overlapping replication with applying |
| [Batches](batches.md) | Many calls on one channel in the clients, and a dozen small savings in the servers | Calls as bytes; a request with many payments; followers that copy segments |
| [Full entries](full-entries.md) | Sending and writing before applying; releases built with a profile | Rows written by hand; prefetch instructions; fewer pages of accounts; a profile for every build |
| [Fixed records](fixed-records.md) | Accounts and times stored by their differences | A lane of fixed records, which saved a third at most; prefetching in stages; sending large packets from another goroutine |
| [The serial core](serial-core.md) | Steps for a shard's own parts, memory that is used again, and reading every account ahead | A second way to commit; answering on another core; faster varints and timers |
| [Floods](floods.md) | A credit for each member at each door, charged on reading and refunded on serving | A plain rate; a smaller total |
| [Terminals' messages](terminal-messages.md) | Terminals go on pinging; no moves by handshake on a crowded host | Doors that speak first, read more often, or fetch ahead |
| [A door's costs](door-costs.md) | One price list; an allowance for each caller, and its member's credit for the rest | No budget for each caller; handshakes as a debt, or at a fixed rate |
| [Load balancers](balancers.md) | The cluster advertises an address for each server; a named proxy must send its header | Only a setting in each terminal; an optional header |
| [Deadlines](deadlines.md) | One for each request, 1.7 s from when it came | 1.5 s; one for each step |
| [A door's memory](door-memory.md) | One account by member, fed by following HTTP/2's frames | A counting buffer pool; smaller windows; deadlines alone |
| [Making an overload cheaper](overload-costs.md) | Fewer and larger reads and writes | Other priorities for polls and fenced payments |
| [Compaction](late-compaction.md) | Leaving it as it is | Putting it off |
| [Measuring goodput](measuring-overload.md) | A share of the best 2 s of two rising loads | One rising load; a steady one |

**Clients and outages**

| | Chosen | Over |
|---|---|---|
| [A client's arguments](client-arguments.md) | One table of shapes, checked and copied at the call | A check in each method |
| [Keeping leases](keeping-leases.md) | Renewals that overlap, and releases that nothing cancels | One renewal at a time |
| [One client](client.md) | One state machine with four rules, and a window that the server sets | Three copies; a throttle in the client; polling; heartbeats |
| [Doors that say what they know](hints.md) | A door tells how far behind it is and which shards it misses; a client keeps two equal streams | Guessing from silence; numbered pings; listening twice |
| [Terminals that share one line](shared-uplink.md) | Clients and doors wait longer as a line lags, and a handshake needs a clear line | A budget for handshakes alone; resends after 50 ms; one series of idle pings |
| [Standby connections](standby.md) | An idle second connection, which changes places with the first | Keepalives; pings; listening twice |
| [A voter that has moved](returning-sites.md) | Inviting it at every door that reports it | Only the newest door |
| [An idle client that no standby can warn](idle-clients.md) | Keepalives 10 s apart, and probes at random times | Keepalives 30 s apart; a new standby at once |
| [After a blackout](blackout.md) | Cheaper handshakes, a faster start, and short attempts to connect | Shorter pauses; opening the door before the shard is loaded |
| [Which door a terminal uses](going-home.md) | A client returns to its home, and doors give it another | Weights for clients to draw by; take-overs for slowness |
| [Everyone reconnects at once](reconnecting.md) | Clients that expect a queue, and doors that finish their handshakes | A fix at one end only |
| [Recalling refused work](recalls.md) | The door says when to repeat, in order and at its own pace | Longer pauses; a first window of 1; a short wait for the recall |
| [A shard that is down](outages.md) | Retry hints that grow; clients that stay with their server | Holding back as for overload |
| [The Go client's errors](client-errors.md) | An abort is a result | An abort is an error |
| [Ids of members](ids-of-members.md) | The terminal in an id is a label, and the terms name the proposer | Rewriting the id; acting in another terminal's name |
| [What a payee can learn](reconciliation.md) | The door asks who owns a payment's accounts; references on postings | Owners in the payment's record; an index of references |
| [Authorisations](authorisations.md) | A pause before a payment's last vote; only the payee's credit shrinks | Escrow accounts; holds as objects of their own |
| [Settlement](settlement.md) | Markers on the links end a period, and positions come from balances | Periods by date; reading an audit's cut; a running total for each member |
| [Receipts](receipts.md) | A door signs the answer to a status, with its server's own key | Signing every outcome; a key for the cluster; a proof from the chain of segments |
| [Following a feed](following.md) | Followers wait at the door, which each leader tells whose postings are new | Pushing postings; holding calls at a replica; polling by the door |
| [Reading history](reading.md) | Followers read after the leader checks; two levels of owners; each posting says how far its date is set back | An index row for each posting; dates that never fall |
| [Refunds](refunds.md) | The door finds the sale, and the payer's shard keeps the total | A row for every sale; a total at the sale's coordinator |
| [Order numbers and reports](order-numbers.md) | An index beside the postings; the payee's shard keeps what is paid once; the client works out a report | An id derived from the reference; a row for each reference; balances stored at each close |
| [Daily limits and requirements](limits-and-requirements.md) | Counted when held, on the account's shard; judged by the coordinator | A rolling day; one limit over all accounts; rules on credits |
| [Drawing on a hold](drawing-on-holds.md) | A draw is a payment with the hold's anchor | Changing a hold's terms; a capture with many postings |
| [Guarding an account](guards.md) | An owner opts out of strangers' authorisations | Opting in; refusing all strangers' credits; a list of members |
| [Amounts](amounts.md) | Refusing whatever has two readings; strings only for integers that would be rounded | Changing what `20` means; warnings; strings for every 64-bit field |

**Evidence and tools**

[The simulator](simulator.md) with [its saves and flushes](simulated-storage.md), [its resumed machines](resuming-in-the-simulator.md) and [its machines](simulated-machines.md), [the history checker](history-checker.md), [the outside check](outside-check.md) and [its last runs](final-check.md), [the drills](drills.md), [changing the rig under a drill](drill-changes.md),
[a network that loses packets](lossy-network.md), [tests that fail by chance](steady-ci.md), [finding rare interleavings](rare-interleavings.md), [sharing the disk in CI](sharing-the-disk.md), [weaker promises](weaker-promises.md), [a second reading of the last changes](second-reading.md), [what a start costs](starting-up.md), [the early bugs](early-bugs.md), [the review's reproductions](final-reproductions.md), [what later features cost](costs-of-features.md), [each feature beside its limit](features-and-limits.md), [tracing a payment](tracing.md), [the load generator](load-generator.md) and [how it reconnects](connecting-the-load.md).
