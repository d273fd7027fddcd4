# Every admitted fault, and every lead

At `62de3b6` the manual, the journal and the recorded runs admitted these faults, and the second search left the leads L1 to L47. Those are not [the first search's](README.md#the-leads). A row may join several reports of one fault.

*Open* gives its name among [the known issues](../../README.md#known-issues), whose test may show only one of the row's cases. *No bug* means that it breaks nothing in the specification or [the promises](../../internal/lab/outside/PROMISES.md), and rests on reading unless it names a trial.

## Lost data

| Fault | Verdict | Reported as |
|---|---|---|
| A resumed machine with no witnesses, or two, or a site, loses payments or reads without them | **Open:** [machine-restored-with-its-memory](machine-restored-with-its-memory.md) | machine-restored-with-its-memory, no-witnesses-one-fault-loses, resumed-machine-without-witnesses, resumed-site, resumed-replica-and-forgetful-witness, resumed-leader-reads-stale |
| A shard runs on disks that have all gone back, and may be backed up so | **Open:** [all-disks-go-back](all-disks-go-back.md) | all-disks-old-serves-stale, all-disks-go-back, backup-after-a-loss-that-no-link-shows |
| Witnesses lack a shard's last entries | **Open:** [witnesses-lag-100-ms](witnesses-lag-100-ms.md) | witnesses-lag-100-ms, witnesses-100-ms-behind |
| A restore loses what follows the last point that all shards share, and some of that cannot be made again | **Open:** [restore-forgets-answers](restore-forgets-answers.md) | restore-loses-the-tail, restore-loses-the-last-second, accepted-loss-needs-a-restore, salvage-takes-sound-shards-back, lost-commit-times-out, restore-step-5-kills-lost-payments |
| With no witnesses, an operator vouches for an old or decayed disk | **Open:** [vouch-is-believed](vouch-is-believed.md) | vouch-for-a-damaged-last-record, format-bundle-or-false-vouch |
| Servers that a restore did not stop go on confirming | **Open:** [old-cluster-still-serves](old-cluster-still-serves.md) | old-cluster-still-serves, terminal-uses-the-replaced-cluster, renewal-admits-the-kept-out, restore-misses-a-shard |
| A cluster with no sound backup yet cannot be restored | **Open:** [disks-alone-cannot-be-salvaged](disks-alone-cannot-be-salvaged.md) | young-or-damaged-backup |
| A copy of a disk is taken for the disk | **[Fixed](salvage-believes-an-old-copy.md):** `TestAnOldCopyHasAllThatPrecedesTheReportedTime` | salvage-believes-an-old-copy |
| A disk is lost during a move | **Open:** [move-leaves-a-replica-short](move-leaves-a-replica-short.md) | move-leaves-a-replica-short, move-spends-the-spare-replica |
| A running mirror removes a takeover's point | **[Fixed](mirror-removes-a-takeovers-point.md):** `TestATakeoverThatCannotEndItsMirrorKeepsItsPoint` | mirror-removes-a-takeovers-point, mirror-removes-takeover-point |
| A revocation is confirmed into a bare mount point | **[Fixed](unmounted-share-swallows-the-backups.md):** `TestAClusterOnOneHostTakesNoBackupIntoABareMountPoint` | L5 |
| With no witnesses, one disk is old and another lost | **[Fixed](old-disk-then-lost-disk.md):** `TestWithNoWitnessesAnOldDiskAndALostOneStopTheShard` | old-disk-then-lost-disk |
| A mirror ignores backups while no logs come | **[Fixed](mirror-stands-still-without-logs.md):** `TestAMirrorCopiesBackupsWhileNoLogsCome` | mirror-stands-still-without-logs, mirror-stands-still |
| A lagging mirror skips logs that a dead shard needs, or believes a false 404 | **[Fixed](mirror-stands-still-without-logs.md):** `TestAMirrorSkipsNoLogThatTheNewestCutNeeds`. **[Fixed](gateways-404-restores-an-older-backup.md):** `TestARequestThatFailsOnceIsRepeated` | L6 |
| A rebuilt leader, or a child's second, leaves a hole in the shipped log | **[Fixed](rebuilt-leader-leaves-a-hole.md):** `TestAShortOutageOfThePlaceLeavesNoHoleThoughAReplicaIsRebuilt`. **[Fixed](child-log-hole-after-birth.md):** `TestAChildWhoseLeaderDiesAtItsBirthLeavesNoHoleInItsShippedLog` | child-log-hole-after-birth, L7 |
| A salvage drops one side of a fork unlisted | **[Fixed](salvage-keeps-the-longer-fork.md):** `TestDisksThatForkedKeepOneSideAndExportTheOther` | salvage-keeps-the-longer-fork |
| A log that lacks its last record reaches its sync marker | **[Fixed](deleted-log-passes-for-a-true-disk.md):** `TestALogThatLacksItsLastRecordKeepsItsOldSerial` | L1 |
| A bad `OPTIONS` file costs a sound log | **[Fixed](damaged-options-file-costs-a-replica.md):** `TestADamagedNoteOfPebblesOptionsCostsNothing`. **No bug** for the lack of a scrub of rows, since every read checks them | L3 |
| A replica acknowledges after its folder is deleted | **[Fixed](vanished-folder-still-acknowledges.md):** `TestAReplicaWhoseLogVanishesIsCopiedAgain` | L4 |
| Rows that a kill left unsynced are believed | **Not there:** `TestAFlushThatAKillLeftUnsyncedIsDurableOnceItIsBelieved` passes on unchanged code | L2 |
| One server is formatted again, or runs twice | **Not there:** one trial of each on three servers. The first refused until the true disk was back. With a twin, all 15 confirmed payments stayed, but none committed while another server was down | vouch-format-or-twin |
| Both places of the archive fail before a scrub | **No bug:** history is promised to outlive one place. That two fail separately is the operator's word, as it is for machines. Not tried | archive-is-one-disk, archive-loss-found-late |

## Wrong answers

| Fault | Verdict | Reported as |
|---|---|---|
| After a restore an abort commits, an id has other terms, a lease ends early or is granted twice, or a period differs | **Open:** [restore-forgets-answers](restore-forgets-answers.md) | restore-times-out-a-captured-authorisation, lost-abort-commits, pending-call-told-of-other-terms, lease-granted-twice-across-a-loss, lease-granted-twice-across-a-restore, settled-period-changes-unmarked |
| A resumed door carries out a call that it refused, which the seeds excuse | **Open:** [resumed-door-repeats-a-refused-call](resumed-door-repeats-a-refused-call.md) | resumed-door-repeats-a-refused-call, seeds-excuse-resumed-refusals |
| An old folder or a low `--generation` repeats tokens | **Open:** [generation-given-twice](generation-given-twice.md) | generation-given-twice, tokens-repeat-after-a-restore |
| Refunds from version 1 are not counted | **Open:** [refunds-before-upgrade-uncounted](refunds-before-upgrade-uncounted.md) | refunds-before-upgrade-uncounted, older-refunds-uncounted |
| After a blackout, a limit renews late | **Open:** [wrong-clock-moves-the-day](wrong-clock-moves-the-day.md) | wrong-clock-moves-the-day |
| An outage that the clocks do not agree on extends deadlines | **Open:** [one-clock-behind-moves-deadlines](one-clock-behind-moves-deadlines.md) | one-clock-behind-moves-deadlines, suspended-shard-stretches-deadlines, deadlines-follow-a-wrong-clock, election-stretches-a-deadline |
| A job runs on under the next holder | **Open:** [lock-job-outlives-both-processes](lock-job-outlives-both-processes.md) | lock-job-outlives-both-processes, lock-job-outlives-its-lease, kill-waits-for-threads, lock-misses-hidden-daemons |
| `lock` exits with 0 though its lease was ended | **[Fixed](lock-says-stopped-of-a-finished-job.md),** if the cluster can be asked in time: `TestALockWhoseLeaseWasEndedBeforeItsNextRenewalSaysSo` | lock-says-stopped-of-a-finished-job |
| A negative or zero time, or a misspelt option, means the default | **[Fixed](lock-slips-and-negative-times.md):** `TestANegativeTimeIsNotTakenForTheDefault` | lock-slips-and-negative-times |
| A link to a payroll pays it again, and a second `--file` drops the first | **[Fixed](repeated-flag-drops-the-first.md):** `TestASlipOnTheCommandLineMovesNoMoney` | L15, L16 |
| A row of totals is paid | **Fixed:** `TestAPayrollOfTheSecondReleaseIsNeitherJoinedNorRefused`, and [after a failed reservation](totals-paid-after-a-failed-reservation.md) too | L17 |
| A proposer's yes takes more than it names | **[Fixed](proposers-vote-ignores-its-consent.md):** `TestASlipOnTheCommandLineMovesNoMoney` | L18 |
| Two raises of one hold are authorised | **[Fixed](raise-pays-the-fee-twice.md):** `TestStories` | L19 |
| The merchant ignores stray arguments, and keeps a refused price | **[Fixed](merchant-keeps-a-refused-price.md):** `TestMerchantReconcilesItsOrdersWithASettlement` | L20 |
| After a restore, one `lost` line stops a payroll for good | **[Fixed](restored-payroll-pays-a-line-twice.md):** `TestAfterARestoreALineIsPaidUnderTheIDThatWasConfirmed` | L22 |
| A report places an opening balance by the clock | **[Fixed](report-places-an-opening-by-the-clock.md):** `TestAReportPlacesAnOpeningBalanceByItsNumberWhateverTheClocksSaid` | L23 |
| An allowance or a refund's share comes back after the abort is told | **[Fixed](aborted-order-still-a-duplicate.md):** `TestAnAbortIsToldOnlyWhenItsOrderOrItsRefundIsFree`. **No bug** for the allowance, which returns with the money. In a trial with the link cut, both did so only when it healed | L24 |
| A refund's share overflows | **[Fixed](moved-fee-stops-a-full-refund.md):** `TestAPayeesShareStopsAtTheLargestAmount` | L25 |
| The first release's holds and refunds are refused | **[Fixed](unchecked-refund-needs-its-sale.md):** `TestARefundNeedsItsSaleOnlyFromVersion2`. **No bug** for the hold, whose capture could refund a sale twice | L26 |
| `Poll` overstates the time left, and a half-closed stream gets no outcome | **[Fixed](invitation-overstates-its-time.md):** `TestAnInvitationsTimeRunsWhileItWaitsForAPoll`. **[Fixed](half-closed-stream-gets-no-outcome.md):** `TestAHalfClosedStreamGetsTheOutcomeThatItWasPromised` | L27 |
| An id with no proposer cannot be read back | **[Fixed](id-with-no-proposer-cannot-be-read.md):** `TestAnIDWithNoProposerCanBeReadBack` | L28 |
| Acts name no shard, or were not done | **[Fixed](acts-that-mislead.md):** `TestAHandOverIsOnRecordWithItsShardUnlessItIsToItself` | L29 |
| `status` misses a file that lacks a server's new host | **[Fixed](status-misses-a-servers-move.md):** `TestStatusNamesTheServersThatHaveNotHeardOfAnothersNewHost` | L30 |
| `status` names a point in another shard's hole | **[Fixed](status-ignores-another-shards-hole.md):** `TestABaseAfterAHoleCountsOnlyOnceEveryShardReachesIt` | L8 |
| A folder that was never activated takes an older cluster's disks | **Not there:** on real processes, `recover` refused them, with and without `--from none` | L9 |
| later.jsonl lists payments twice near a split | **Not there:** `TestEveryMomentOfASplitCanBeRestored` checks that none is | L10 |
| `--until` goes back too far, and a quick repeat of `recover` fails | **Not there:** on real processes, `recover` went on after a kill at each of 14 moments, and five times near an activation were exact | L11 |
| `salvage` refuses the first release's disks | **Not there:** on real processes they were salvaged whole | L12 |
| An export lacks a shard, and a cursor from an undone split is not `lost` | **Open:** [export-passes-a-missing-shard](export-passes-a-missing-shard.md). **[Fixed](cursor-from-after-a-grow-is-malformed.md):** `TestACursorFromAfterASplitThatWasUndoneIsLost` | L13 |
| A payroll does not say why it cannot begin, and a delegate's omits the owner's fee | **[Fixed](payroll-does-not-say-why.md):** `TestAPayrollThatCannotBeginSaysWhy`. **No bug** for the fee. A delegate may not read it. In a trial the line aborted as `requirement_unmet`, and no money moved or stayed held | L21 |
| While a close spreads, a later payment falls in the earlier period | **No bug:** P69 orders only money that is spent, and payments after the close. More [cannot be had](later-payment-in-an-earlier-period.md) | later-payment-in-an-earlier-period |
| One terminal is asked twice, and votes both ways | **No bug:** any terminal may, and its first vote counts. Two real listeners did so, and there was one outcome | two-gateways-vote-both-ways, pause-forgets-a-vote |
| An id that was made without a leader's time is `lost`, `id_ahead` or `expired` | **No bug:** none of those says that money moved, and none did | idle-till-makes-lost-ids, stale-id-time-at-start |
| Without the cluster's folder, an export or a restore believes the source that it is given | **No bug:** it gives what the operator named | returned-disk-exports-lost-segments, export-of-a-replaced-disk, rehearsals-backup-replaces-the-cluster |
| An export lacks the newest postings | **[Fixed](export-lacks-old-postings.md):** it says how far it is complete, and the feed has the rest | export-lacks-postings-for-ever, export-lacks-old-postings |
| Without the folder, `status` does not know of a move that no server has read | **No bug:** all that it says of the servers is true | status-passes-a-move-that-nobody-has-read |
| `cancel` exits with 1 for a refusal too | **No bug:** P119 says so, and the output tells which | outage-exits-as-an-answer |
| `holders` lists 200 queues of each shard, and does not say so | **[Fixed](lists-stop-at-200-in-silence.md):** `TestAListOfQueuesThatIsCutShortSaysSo` | contended-list-stops-at-200 |
| A spreadsheet has rounded an account to another | **No bug:** the file names that other account, and nothing else | spreadsheet-rounds-an-account |
| Very large integers are strings | **No bug:** P126 requires it | json-field-has-two-types |
| A leader's clock gains over 1% | **No bug:** P90 assumes that it does not, and tokens fence the writes. Not tried | fast-clock-shortens-a-lease |

## Security

| Fault | Verdict | Reported as |
|---|---|---|
| Members that flood slow or fail others' payments | **Open:** [floods-fail-honest-payments](floods-fail-honest-payments.md) | floods-fail-honest-payments, floods-slow-honest-members, health-watches-starve-payments, impolite-clients-cut-goodput, finishing-calls-have-no-rate |
| A restore loses freezes and, if the register goes back too, revocations | **Open:** [restore-forgets-answers](restore-forgets-answers.md) | accepted-loss-readmits-the-revoked, revocation-lost-with-its-disks, register-goes-back |
| A door's key has an operator's powers | **[Fixed](door-key-has-operators-powers.md):** `TestADoorIsBelievedOnlyAboutItsTerminals` | L31 |
| Overlong calls pass a door's bound on memory | **[Fixed](parked-overlong-calls-escape-the-memory-bound.md):** `TestATerminalsOverlongPlainCallIsNotDecoded` | L32 |
| A door's account of memory leaves out the kernel's buffers | **No bug:** each caller's connections are bounded, and so are their buffers | door-memory-is-estimated |
| A till signs its limit twice in one payment | **Fixed** from version 3: `TestATillCannotSignItsLimitAgainAsAStandIn` | L33 |
| A member dodges a requirement that missed a shard | **[Fixed](anchor-dodges-a-missed-requirement.md):** `TestARequirementThatTheCoordinatorMissedHoldsOnOtherShards` | L34 |
| A killed command leaves an authority's key behind | **[Fixed](retired-key-stays-in-a-draft.md):** `TestARetiredKeyIsDestroyedWithItsDrafts` | L35 |
| Half a header never times out, and overlong text is echoed | **[Fixed](half-sent-header-never-times-out.md):** `TestAHalfSentMessageLosesItsConnectionAndAnIdleStreamDoesNot`. **[Fixed](refusals-quote-overlong-text.md):** `TestARefusalQuotesOnlyTheEndsOfOverlongText` | L36 |
| One member takes all of a door's files | **[Fixed](one-member-takes-a-doors-files.md):** `TestAMemberCannotKeepOthersOutOfAFullDoor` | one-member-fills-a-doors-files |
| A thief's authorisations cannot all be listed | **[Fixed](lists-stop-at-200-in-silence.md):** `TestAListOfAuthorisationsIsWhole` | lists-stop-at-200-in-silence |
| A stranger learns that an id has committed | **[Fixed](stranger-learns-an-id-exists.md):** `TestAStrangerIsToldTheSameOfACommittedPaymentAsOfAnAbsentOne` | stranger-learns-of-a-commit |
| A hold outlasts its signer's revocation or removal | **No bug:** P63 requires it. The signer had the right, and the hold has a deadline | capture-after-revocation, thiefs-authorisation-captured, removed-delegate-keeps-holds, authorisation-room-hoarded |
| A stranger's credit shows that an account exists, or delays its closing | **No bug:** a payer must learn that it mistyped. No money of the owner's is held, and a guard stops it (P127) | stranger-delays-closing, strangers-probe-accounts |
| A server's stolen key speaks for terminals, or signs receipts | **No bug:** servers are trusted until they are revoked | stolen-door-is-every-terminal, door-key-pays-as-anyone, old-keys-sign-receipts |
| A client trusts whom its old or altered `ca.pem` says | **No bug:** P104 begins with the new file. Sooner [cannot be had](old-disk-brings-back-old-trust.md) | old-disk-brings-back-old-trust, client-trusts-revoked-server, company-root-in-ca-pem |
| A server that missed a revocation welcomes the terminal, or obeys the operator while all are down | **No bug:** P88 allows the welcome, and `revoke` succeeds only once every shard has it. An operator is obeyed only on the word of most of a shard | revoked-listens-at-a-lagging-door, missed-revocation, revoked-operator-in-an-outage |
| Whoever has the disks, the places or a future computer can read or destroy | **No bug:** those belong to the trusted side, and nothing else is promised | register-writer-revokes, nothing-encrypted-at-rest, no-post-quantum-exchange |
| A confinement, a requirement or a consent does not cover everything | **No bug:** each does what P83, P137 and P37 say | confined-till-reads-and-locks, credit-only-payment-skips-requirements, node-slip-lifts-a-restriction, node-raw-vote-skips-consent |
| A stranger who knows an order's terms can use it up | **No bug:** an untrusted party may force an abort | bank-example-pays-a-stranger |
| Outcomes are kept for ever, so disks fill in the end | **No bug:** budgets bound the rate, the archive takes old ones, and a full disk loses nothing (P59) | gateway-fills-disks |
| Outsiders slow new connections, and a busy lock uses spare processor time | **No bug:** those cost time, and clients dial again | silent-strangers-slow-connections, handshake-floods, flood-takes-honest-for-stallers, one-member-quickens-every-door |
| Two machines that mount one cluster's folder do not take turns | **Not reached:** it needs a network file system | server-revocations-at-once-lose-one |

## Hangs, and late answers

| Fault | Verdict | Reported as |
|---|---|---|
| Answers are late, and payments fail, while terminals return from a blackout | [late-answers-after-a-blackout](late-answers-after-a-blackout.md): answers are in time, in the simulation | late-answers-after-a-blackout, L47, blackout-fails-payments, blackout-fails-open-payments |
| Slowness feeds itself on a full machine | **Open:** [slow-door-reconnect-storm](slow-door-reconnect-storm.md) | slow-door-reconnect-storm, peak-collapses-on-one-machine, many-shards-fall-behind, starved-server-misses-5-s |
| Resends keep a shared line full | **Open:** [full-shared-line-stays-full](full-shared-line-stays-full.md), which now clears, but slowly | full-shared-line-stays-full |
| With very slow paths or disks, a decision is over 5 s late | **[Fixed](slow-election-misses-the-deadline.md):** `TestAShardThatChangesItsLeaderAsItsPathsTurnSlowDecidesInTime` | slow-election-misses-the-deadline, slow-syncs-endless-elections |
| With slow rounds, a great many deadlines at once are met late | **[Fixed](slow-rounds-hold-expiry-up.md):** `TestAFullRoomExpiresInTimeThoughRoundsAreSlow` | slow-rounds-hold-expiry-up |
| So they are on a slow machine, or behind over 1,024 hoarders | **Not reached** | pile-up-overruns-on-a-slow-machine, saved-up-deadlines |
| In a cut, a dead waiter keeps a lock, or a live one is overtaken | **Open:** [dead-waiter-keeps-a-lock-for-an-outage](dead-waiter-keeps-a-lock-for-an-outage.md) | dead-waiter-keeps-a-lock-for-an-outage, dead-waiter-keeps-a-lock, turn-runs-out-during-a-cut, waiters-dropped-on-crowded-cores |
| A live majority waits for its witnesses, or for another replica | **Open:** [majority-needs-its-witnesses](majority-needs-its-witnesses.md) | majority-without-witnesses-stops, majority-stops-without-witnesses, reboot-while-another-is-down, site-down-and-another-reboots, site-down-and-reboot, five-replicas-reboot, forked-followers-wait-for-a-dead-leader |
| A fork and a blackout leave no leader | **[Fixed](fork-and-blackout-stop-a-shard.md):** `TestAShardWhoseLogForkedJustBeforeABlackoutGoesOn` | fork-and-blackout-stop-a-shard |
| Doors send terminals round when no shard has a leader | **[Fixed](doors-blame-themselves.md):** `TestDoorsThatAllFareTheSameSendNobodyAway` | doors-blame-themselves |
| Late duplicates leave no relay | **[Fixed](late-duplicates-leave-no-relay.md):** `TestLateDuplicatesDoNotMakeASoundPathLag` | lagging-paths-are-no-relays, late-duplicates-leave-no-relay |
| A segment that once failed is never read again | **[Fixed](unreadable-segment-is-never-read-again.md):** `TestASegmentThatNobodyElseHasIsReadAgain` | L14 |
| A call's waits add up to over 2 s | **[Fixed](waits-outside-the-deadline.md):** `TestAPlainCallsWaitForItsTurnCountsTowardsItsDeadline`. **No bug** for the 3.07 s of a door that was frozen for 1.55 s, since P9 is of one that runs | L37 |
| Restarting the doors drops live waiters | **[Fixed](restarted-doors-drop-waiters.md):** `TestWaitersAreSparedWhileOthersFromTheirDoorKeepComingBack` | L38 |
| With slow syncs and a paused leader, decisions reach other shards late | **Not there:** in three rounds on six servers, under light load, they were 1.1 s after the deadline | L39 |
| A stalled leader queues operators' changes without end | **[Fixed](stalled-leader-queues-operators-without-end.md):** `TestAStalledLeaderStopsQueueingOperatorsChanges` | L40 |
| Behind a balancer, an idle voter tries no other door | **[Fixed](idle-voter-stays-behind-its-balancer.md):** the clients' scripts reach.txt and standby.txt | L41 |
| A witness's unreadable record stops its server | **[Fixed](unreadable-witness-stops-its-server.md):** `TestAServerStartsThoughItsWitnessCannotRead` | L42 |
| A killed `grow` leaves old bundles, and a plan puts a witness beside a replica | **[Fixed](killed-grow-leaves-old-bundles.md):** `TestAGrowthThatWasKilledBeforeItWroteTheBundlesGoesOn`. **[Fixed](route-puts-a-witness-beside-a-replica.md):** `TestEveryRouteIsSafeAtEachStepAndEndsFromAnyOfThem` | L43 |
| Expiry's memory grows with history | **[Fixed](expiry-holds-every-list-of-segments.md):** `TestExpiryHoldsOnlyOneListOfSegments` | L44 |
| A till's payroll of aborting lines takes minutes | **No bug:** each abort keeps its deposit, which is P105's bound on disk. 1,500 such lines took a till 38 s, and a gateway 1 s | L45 |
| A nested lock waits after a move, and the unit hides `~/.aws` | **[Fixed](nested-lock-waits-after-a-move.md):** `TestANestedLockIsRefusedThoughTheFirstServerHasMoved`. **Not there** for the unit, by reading: the package's user has its home in /var/lib/tollgate | L46 |
| A disk that hangs on reads hangs a backup | **[Fixed](hung-disk-hangs-a-backup.md):** `TestAReplicaWhoseDiskHangsIsGivenUp` | backup-hangs-on-a-read |
| An audit or a backup loses its cut | **No bug:** it fails, says so, and harms no earlier backup | shared-cut-evicted, long-backup-loses-its-cut |
| A segment that was just archived is mended late | **Not reached** | fresh-segment-not-mended |
| A server that is renewed in step 2 is refused | **Not there:** in a trial, a server that was moved in step 2 got its certificate from the old authority, and served a terminal that was not renewed. `renew` is step 3 | renewal-during-a-rotation |
| A shard waits for an operator after most of its disks are lost or mixed, or before it has begun | **No bug:** it must refuse rather than forget (P21) | stopped-link-restarts-at-an-election, upgrade-stops-a-half-accepted-loss, lives-need-an-operator |
| After a failed write, a replica needs its server restarted | **Not reached** | full-disk-leaves-an-idle-server, failed-write-hangs-pebble |
| A call that needs a slow or dead shard is `unavailable`, perhaps with its fate unknown | **No bug:** it is answered in time, and "refused" would be false of a call that may take effect | slow-shard-never-answers-a-repeat, long-open-payment-unreadable, credit-after-a-read-showed-closing, skipped-prepare-stays-unknown, unknown-in-place-of-refused |
| A terminal has no current address, or a date beyond the certificates | **No bug:** it is told why, and [must not trust an expired key](terminal-with-a-wrong-date-cannot-connect.md) | client-stranded-by-moves, terminal-with-a-wrong-date-cannot-connect, wrong-date-cannot-connect |
| A voter is slow to find a door, and its payments time out | **No bug:** a fault may cost time, and an absent voter an abort | rationed-handshakes, rationed-handshakes-hold-a-client, frozen-server-holds-a-voter, cut-off-shard-reaches-no-idle-voters, listener-stays-at-a-cut-off-door |
| A silent waiter is dropped, a short lease runs out unheard, or a dead waiter is kept for a time | **No bug:** P13, P14 and P96 say so. A silent waiter cannot be told from a dead one | paused-waiter-loses-its-place, short-lease-turn-told-not-waiting, stalls-keep-dead-waiters, dead-waiter-costs-a-whole-lease, slow-supervisor-drops-the-job |
| An act is recorded though its server died first | **No bug:** P103 is that none is left out | act-unrecorded-after-a-stop |
| A moved server's old machine is started again, or only a restored cluster's own operators can vouch | **No bug:** each costs time, and an operator can end it | old-machine-with-the-new-file, restored-door-hides-from-its-operators |
| In an overload, what is served newest first starves the oldest | **Not reached** | newest-first-voter-is-never-behind, call-starves-at-its-client |
| A gateway whose door was silent is not asked again | **Not reached** | hung-gateway-keeps-an-invitation, gateway-not-asked-again |
| Drills had answers over 2 s, mostly on crowded cores | **Not reached** | chaos-late-answers, late-answers-under-chaos, late-answers-in-other-runs, outside-late-answers, upgrade-and-empty-disk-late, dead-waiters-invalid-run |
| A few clean payments failed in drills | **Not reached** | clean-payments-fail-in-a-split, rolling-restart-fails-payments, bystander-failed |
| Pauses and queues at several times the peak, or on slow disks | **Not reached** | fee-shard-pauses, slow-disk-pauses-raft, expired-ids-feed-an-overload, voters-queue-creeps-up |
| A replica on a slow link never catches up | **Not reached** | catch-up-starves-heartbeats, replica-never-catches-up |
| A job that ends at once can hang up a stopped bystander | **Not reached** | lock-hangs-up-stopped-bystanders |
| Full-size restores, long runs, the unit and the image are unchecked | **Not reached** | restore-at-full-size-untimed, drills-with-no-verdict, never-checked, unit-makes-folders-read-only |

## Checks that were eased, or fail by chance

| Fault | Verdict | Reported as |
|---|---|---|
| The load closed its idle connections after an untraced breach | **Put back.** [The breach is traced](../outside-check.md) to the load itself | rotation-breach-not-traced, idle-json-holds-up-a-rotation |
| The outside check excused any shard's outage, and did not judge funds | **Fixed:** `check_strict.go`, with `TestPlantedBreachesAreCaught` | outside-check-excuses |
| `TestTurmoil` upgraded nothing | **Fixed:** it requires the new version. Its one run since failed on a `not_waiting`, for a lease of 1 s under faults | turmoil-upgrades-nothing |
| The load's recorder left its readers' goroutines | **No bug:** the servers' work and the timing of calls are the same | chaos-recorder-changed |
| `impatient` is invalid if its own process lags | **No bug:** an invalid run fails, and still lists its violations | impatient-can-be-invalid |
| Rules and stories were changed after failures | **No bug:** each failure was traced to the check, and each change covers only that case | outside-rules-widened, oracle-after-restores, lasting-fault-counted-later, fork-story-needs-a-lull, strangers-story-retold |
| A test claims less, and fewer run under the race detector | **No bug:** neither followed a failure | resumed-read-test-renamed, race-detector-covers-less |
| The full drills' loads were given more processes or threads, and their figures vary | **Not reached:** it needs a quiet machine of 32 cores | blackout-rig-eased, failover-and-storm-rigs, failover-drill-on-crowded-cores, storm-ratio-varies, lock-churn-counts-too-soon |
| Four stories fail on some random streams | **Not there:** all four passed on streams 1 to 40 | slow-shard-splits-its-votes, slow-paths-answer-unavailable, briefly-slow-disk-election, varying-syncs-no-handover, stories-fail-on-other-streams |
| Three tests have failed on crowded cores | **Not reached** | power-cuts-closing-read, lock-test-loses-its-lease, kill-within-10-ms |

## Pages that contradicted each other

Of 46 such pairs, most were mended in the page, comment or help that had left out a restore, a door or a later feature. In these, the stronger statement is a promise that is still broken:

| The promise | Known issue |
|---|---|
| Every request is answered within 2 s | [late-answers-after-a-blackout](late-answers-after-a-blackout.md) |
| One resumed machine, or site, loses nothing | [machine-restored-with-its-memory](machine-restored-with-its-memory.md) |
| A shard whose disks went back refuses to run | [all-disks-go-back](all-disks-go-back.md) |
| One id has one outcome, and cursors and settled figures last for ever | [restore-forgets-answers](restore-forgets-answers.md) |
| A refused attempt had no effect | [resumed-door-repeats-a-refused-call](resumed-door-repeats-a-refused-call.md) |
| A majority decides within 5 s | [majority-needs-its-witnesses](majority-needs-its-witnesses.md) |
| A terminal can abort only its own payments | [floods-fail-honest-payments](floods-fail-honest-payments.md) |
| A voter that only thinks is refused nothing | [voter-that-slows-is-refused](voter-that-slows-is-refused.md) |
