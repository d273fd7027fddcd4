# Bugs

One file for each: how it showed, who found it, its cause, the fix, its test and what it cost. The first search, of `bc22278`, found eighty bugs and forty leads.
Testers then found the others, many of them by attacking the fixes. Those that are still open are in [the README](../../README.md#known-issues), each with a test that is expected to fail.

## What the fixes cost

Each entry has its own cost. These are the largest.

**Speed.** These ran in turn on one 32-core machine that ran nothing else, but whose host was busy: in the first two pairs each run waited over 100 core-seconds for it. The load ran late in every run of the peak, on both sides.

| Three runs each | Before the fixes, `bc22278` | After most of them, `bd448f1` |
|---|---|---|
| `peak.yaml` for 12 s: p99, ms | 11,467; 1,093; 790 | 14,343; 9,721; 702 |
| Clean payments that failed | 1; 0; 0 | 2,820; 75; 0 |
| Servers' µs for a commit | 517; 497; 491 | 669; 570; 480 |
| `drill lost-site --full`: p99.9, ms | 269; 242; 242 | 277; 255; 262 |
| Clean payments that failed | 0; 0; 0 | 0; 0; 0 |
| The same without standbys | 3,796; 3,793; 3,790 | 51; 51; 45 |

The first of the later drills was invalid, since its load ran 523 ms late. The peak was run again, in turns, on quieter hosts:

| `peak.yaml` for 12 s | p99, ms | Servers' µs for a commit |
|---|---|---|
| `bc22278` | 246; 136; 85; 97 | 481; 467; 460; 459 |
| `e757cdc`, in turn with that | 3,707; 738; 338; 881 | 496; 487; 476; 485 |
| `e757cdc`, an hour later | 4,059; 9,001; 2,844 | 526; 542; 491 |
| `88cbd71`, in turn with that | 2,323; 1,385; 605 | 489; 487; 470 |
| `43b0987`, a day later | 10,901; 621; 328 | 607; 494; 481 |
| `6ff51c5`, in turn with that | 991; 392; 350 | 486; 486; 489 |
| `07d7c75`, later that day | 6,873; 2,020 | 552; 495 |
| `be116dc`, in turn with that | 4,071; 8,091; 637 | 547; 538; 496 |

The first run of `43b0987` waited 66 core-seconds for its host. That of `07d7c75` waited 1,649, and could not connect its terminals. So the fixes cost about 4% more processor time, and a machine that was just able to carry the peak now queues. Which fix costs most has not been traced.

**Availability.**

- A restored cluster serves almost nothing [until it is activated](committed-then-expired.md), keeps earlier terminals out [until the revocations are repeated](revoked-keys-return-after-restore.md), and [grants no lease](lease-granted-twice-across-a-restore.md) for `max_lease` after that.
- A shard that has lost most of its disks needs [`vouch --accept-loss`](vouch-forgets.md). [More old disks are now known for that](two-old-disks-outrun-their-proof.md), so it refuses in more cases.
- While a shard is down, [a closing account](credit-after-a-read-showed-closing.md) cannot be read, nor [the settlements](open-period-read-too-soon.md) if a period was just being closed.
- A waiter's lease takes [one more call and one more round of the log](dead-waiter-costs-a-lease.md). That was not measured.
- With a stopped link there is [no backup](backup-of-a-lost-shard-replaces-the-sound-one.md).
- If a shard dies just as an account begins to close, [credits go on arriving](abort-shows-a-closing-early.md) until it is back.
- A queue [waits longer for a waiter whose door is out of reach](turn-runs-out-during-a-cut.md), and a busy client [keeps one more connection](detour-leaves-the-sound-shards.md) while a shard is down.
- A new disk [cannot be vouched for alone](late-replica-vouched-still-splits.md). After an accepted loss, backups [need a new folder](backup-after-a-loss-that-no-link-shows.md).
- While a shard keeps pausing, [leases last longer](turn-runs-out-during-a-pause.md).

**Formats.** Version 1 is unreleased, and changed: the rules, the rows, the log's records, the packets between servers and the backups. [No data carries over](earlier-release-backup-whole-but-unreadable.md) from `bc22278`, and none from `43b0987`.
The public API only gained fields, of which [a payment's digest](pending-call-told-of-other-terms.md) adds 34 bytes to each answer. But a plain `Await` [returns after about a second](plain-await-keeps-dead-waiters.md), and `settle --csv` has one more column. A stream may get [a second welcome](client-stranded-by-moves.md).

## Lost data

| Bug | State | A test |
|---|---|---|
| [abandoned-disk-returns](abandoned-disk-returns.md) | fixed | TestADiskThatComesBackAfterAnAcceptedLossIsSetAside (removed with `--accept-loss`) |
| [all-disks-old-serves-stale](all-disks-old-serves-stale.md) | fixed | `TestAShardOfOldDisksRefusesUntilTheTrueOnesAreBack` |
| [backup-after-a-loss-that-no-link-shows](backup-after-a-loss-that-no-link-shows.md) | fixed | `TestABackupAfterALossThatNoLinkShowsLeavesTheEarlierOne` |
| [backup-at-a-held-link-other-currency](backup-at-a-held-link-other-currency.md) | fixed | `TestAuditsAndBackupsSeeALostAccountThatAPaymentCountsOn` |
| [backup-at-a-held-link-replaces-the-sound-one](backup-at-a-held-link-replaces-the-sound-one.md) | fixed | `TestABackupThatOwesACreditToALostAccountFails` |
| [backup-folder-not-synced](backup-folder-not-synced.md) | fixed | `TestABackupSyncsTheFoldersAboveItsOwn` |
| [backup-harms-the-earlier-one](backup-harms-the-earlier-one.md) | fixed | `TestAPassingErrorCostsTheEarlierBackupNothing` |
| [backup-of-a-lost-shard-replaces-the-sound-one](backup-of-a-lost-shard-replaces-the-sound-one.md) | fixed | `TestABackupOfShardsThatDisagreeFailsAndLeavesTheEarlierOne` |
| [backup-saves-the-wrong-shard](backup-saves-the-wrong-shard.md) | fixed | `TestNoServerIsTakenForTheOneThatHadItsAddress` |
| [backup-sorts-before-an-abandoned-life](backup-sorts-before-an-abandoned-life.md) | fixed | `TestAClusterThatWasEmptiedAndRestoredAgainComesBackInItsLastLife` |
| [disk-of-a-lost-life-wins](disk-of-a-lost-life-wins.md) | fixed | `TestTwoDisksOfAnEarlierLifeDoNotOutvoteTheThird` |
| [dormant-shards-talk](dormant-shards-talk.md) | fixed | `TestARestoredShardUsesNoLinkUntilItIsActivated` |
| [drop-last-sound-copy](drop-last-sound-copy.md) | fixed | `TestCopiesThatHaveDecayedAreReplacedBeforeADrop` |
| [failed-fsync-believed-after-restart](failed-fsync-believed-after-restart.md) | fixed | `TestAnEntryWhoseSyncFailedIsDurableOnceItIsBelieved` |
| [flipped-length-passes-for-a-tear](flipped-length-passes-for-a-tear.md) | fixed | `TestNoFlippedBitInALastRecordsLengthPassesForATear` |
| [garbled-frame-passes-for-a-tear](garbled-frame-passes-for-a-tear.md) | fixed | `TestNoGarbageInALastRecordsFramePassesForATear` |
| [last-generation-ruins-backups](last-generation-ruins-backups.md) | fixed | `TestOneActivationCannotMakeEveryBackupUseless` |
| [machine-restored-with-its-memory](machine-restored-with-its-memory.md) | fixed | `TestAResumedLeaderConfirmsNothingAndItsShardGoesOn` |
| [moves-empty-most-of-a-shard](moves-empty-most-of-a-shard.md) | fixed | `TestAMoveDoesNotCountOnAReplicaThatAnEarlierMoveWillEmpty` |
| [old-disk-then-lost-disk](old-disk-then-lost-disk.md) | fixed | `TestAnUnnoticedOldDiskAndThenALostOneForgetNothing` |
| [power-cut-while-a-compaction-waits](power-cut-while-a-compaction-waits.md) | refuted | `TestAPowerCutLosesNoEntryWhileACompactionIsPutOff` |
| [replaced-before-its-successor-exists](replaced-before-its-successor-exists.md) | fixed | `TestARestoreThatCannotWriteItsFolderLeavesTheOldOneUsable` |
| [restore-drops-a-requested-key](restore-drops-a-requested-key.md) | fixed | `TestARestoreKeepsTheKeyOfAPendingRequestWithItsAuthority` |
| [restore-step-5-kills-lost-payments](restore-step-5-kills-lost-payments.md) | fixed | `TestLostPaymentsCommitAgainInTheOrderOfTheRestoresSteps` |
| [restore-step-6-pays-before-voids](restore-step-6-pays-before-voids.md) | fixed | `TestLostPaymentsCommitAgainInTheOrderOfTheRestoresSteps` |
| [restored-bit-flip-wins](restored-bit-flip-wins.md) | fixed | `TestPartOfTheRowsNeverPassesForAll` |
| [resumed-leader-forks-its-term](resumed-leader-forks-its-term.md) | fixed | `TestAResumedLeaderLosesNoEntry` |
| [second-restore-misses-its-leap](second-restore-misses-its-leap.md) | fixed | `TestASecondRestoreThatMissesADiskWithNoEntriesKeepsItsPayments` |
| [stopped-link-restarts-at-an-election](stopped-link-restarts-at-an-election.md) | fixed | `TestALinkIsNotFooledByNumbersThatAreGivenAgain` |
| [two-old-disks-outrun-their-proof](two-old-disks-outrun-their-proof.md) | fixed | `TestAWitnessShowsUpTwoOldDisks` |
| [unmounted-archive-taken-for-the-real-one](unmounted-archive-taken-for-the-real-one.md) | fixed | `TestAnEmptyPlaceIsNotTakenForTheOneThatWasUsed` |
| [vouch-for-a-damaged-last-record](vouch-for-a-damaged-last-record.md) | fixed | `TestADamagedLastRecordLosesNothingWithOrWithoutAVouch` |
| [vouch-forgets](vouch-forgets.md) | fixed | `TestATrueVouchLosesNothing` |

## Wrong answers

| Bug | State | A test |
|---|---|---|
| [resumed-door-reads-a-refused-call](resumed-door-reads-a-refused-call.md) | fixed | `TestAResumedDoorDoesNotReadAgainACallThatItRefused` |
| [resumed-door-repeats-a-refused-call](resumed-door-repeats-a-refused-call.md) | fixed, but for a limit | `TestAResumedDoorDoesNotRepeatACallThatItRefused` |
| [resumed-door-mixes-up-answers](resumed-door-mixes-up-answers.md) | fixed | `TestAResumedDoorGivesNobodyTheAnswerToACallThatItHasForgotten` |
| [restarted-server-seems-resumed](restarted-server-seems-resumed.md) | fixed | `TestALatePacketOfAnEarlierBootIsNoSignOfASnapshot` |
| [abort-shows-a-closing-early](abort-shows-a-closing-early.md) | fixed | `TestNoCreditCommitsAfterAnAbortHasShownTheAccountAsClosing` |
| [accepted-loss-forks-feed-and-export](accepted-loss-forks-feed-and-export.md) | fixed | `TestASalvageGivesNoTokenAndNoCursorTwice` |
| [accepted-loss-prolongs-an-ended-turn](accepted-loss-prolongs-an-ended-turn.md) | fixed | `TestATurnThatAnAcceptedLossEndsIsNotProlonged` |
| [acts-skipped-after-restore](acts-skipped-after-restore.md) | fixed | `TestACursorOfTheRecordOfActsIsRefusedInAnotherLife` |
| [audit-passes-a-held-link](audit-passes-a-held-link.md) | fixed | `TestAuditsAndBackupsSeeALostAccountThatAPaymentCountsOn` |
| [audit-passes-an-empty-place](audit-passes-an-empty-place.md) | fixed | `TestAFullAuditFailsUntilANewPlaceIsFilled` |
| [backup-keeps-a-rewritten-segment](backup-keeps-a-rewritten-segment.md) | fixed | `TestABackupKeepsNoSegmentThatAnUnfinishedOneWroteAgain` |
| [backup-layout-not-raised-again](backup-layout-not-raised-again.md) | fixed | `TestABackupFromBeforeTheLinksChangedIsRefused` |
| [backup-stuck-on-decayed-place](backup-stuck-on-decayed-place.md) | fixed | `TestABackupGetsPastOneDecayedPlace` |
| [bad-run-opens-other-accounts](bad-run-opens-other-accounts.md) | fixed | `TestABadRunOfAccountsOpensNothing` |
| [capture-of-unproposed-id](capture-of-unproposed-id.md) | fixed | `TestACaptureOfAnAuthorisationThatWasVoidedBeforeItArrivedIsAborted` |
| [closed-account-credited-after-a-loss](closed-account-credited-after-a-loss.md) | fixed | TestAClosedAccountGetsNoMoneyAfterALossForgotItsReopening (removed with `--accept-loss`) |
| [closed-account-said-to-be-open](closed-account-said-to-be-open.md) | fixed | `TestOpeningAClosedAccountDoesNotSayThatItIsOpen` |
| [closed-pipe-hides-a-missing-shard](closed-pipe-hides-a-missing-shard.md) | fixed | `TestAMissingShardIsReportedThoughTheReaderHasGone` |
| [closing-answer-hides-a-credit](closing-answer-hides-a-credit.md) | fixed | `TestAnAnswerThatWaitedForAClosingHasEveryCredit` |
| [committed-then-expired](committed-then-expired.md) | fixed | `TestAPaymentFromBeforeTheFirstActivationIsLostAndNotExpired` |
| [copier-keeps-lost-segments](copier-keeps-lost-segments.md) | fixed | TestSegmentsThatWereCopiedForALostSnapshotAreSetAside (removed with `--accept-loss`) |
| [credit-after-a-read-showed-closing](credit-after-a-read-showed-closing.md) | fixed | `TestAClosingIsConfirmedOnlyWhenEveryShardHasHeard` |
| [credit-after-closing-was-confirmed](credit-after-closing-was-confirmed.md) | fixed | `TestNoCreditIsProposedAndCommittedAfterAClosingWasConfirmed` |
| [dead-replicas-clock-kept](dead-replicas-clock-kept.md) | fixed | `TestADeadReplicasClockIsForgotten` |
| [deadlines-gain-time-at-elections](deadlines-gain-time-at-elections.md) | fixed | `TestLateReadingsOfClocksMoveNoDeadline` |
| [delegates-version-wraps](delegates-version-wraps.md) | fixed | `TestAnOpeningCanBeRepeatedAfterTheDelegatesVersionHasWrapped` |
| [delete-of-a-leased-lock-succeeds](delete-of-a-leased-lock-succeeds.md) | fixed | See the entry |
| [earlier-release-backup-whole-but-unreadable](earlier-release-backup-whole-but-unreadable.md) | fixed | `TestABackupFromBeforeTheRowsChangedIsRefused` |
| [empty-flag-taken-for-default](empty-flag-taken-for-default.md) | fixed | `TestAnEmptyFlagIsNotTakenForItsDefault` |
| [every-shard-accepts-a-loss](every-shard-accepts-a-loss.md) | fixed | TestAPeriodThatAnAcceptedLossOpensAgainIsMarked (removed with `--accept-loss`) |
| [example-gateway-authorised](example-gateway-authorised.md) | fixed | `TestTheGatewayAgreesWithAnAuthorisationThatIsCaptured` |
| [exit-1-for-a-committed-payment](exit-1-for-a-committed-payment.md) | fixed | `TestAPaymentThatCommitsNeverExitsAsRefused` |
| [export-and-rotate-not-synced](export-and-rotate-not-synced.md) | fixed | `TestExportAndRotateSyncTheirLastStep` |
| [export-drops-a-shard-after-second-activate](export-drops-a-shard-after-second-activate.md) | fixed | `TestAnExportHasEveryShardAfterAnActivationThatMissedOne` |
| [export-folder-keeps-lost-history](export-folder-keeps-lost-history.md) | fixed | `TestAnExportRefusesAFolderWithSegmentsThatWereLost` |
| [export-of-lost-history](export-of-lost-history.md) | fixed | `TestAnExportAfterASecondRestoreHasNothingThatWasLost` |
| [export-skips-missing-segment](export-skips-missing-segment.md) | fixed | `TestAnExportOfAReplicasFolderRefusesAGap` |
| [export-takes-a-wrong-shard](export-takes-a-wrong-shard.md) | fixed | `TestAnExportRefusesTheWrongShard` |
| [feed-cursor-after-restore](feed-cursor-after-restore.md) | fixed | `TestACursorHoldsAcrossARestoreOnlyWithinTheBackup` |
| [file-of-accounts-cut-at-a-comma](file-of-accounts-cut-at-a-comma.md) | fixed | `TestAFileThatMayMeanSomethingElseIsRefused` |
| [find-believes-strangers-account](find-believes-strangers-account.md) | fixed | `TestFindIsNotFooledByAnUnaskedDelegation` |
| [first-date-taken-for-none](first-date-taken-for-none.md) | fixed | `TestADateThatIsGivenIsNeverTakenForNone` |
| [fresh-id-expired-after-outage](fresh-id-expired-after-outage.md) | fixed | `TestAnIdleStreamIsToldWhenTheIDClockLeaps` |
| [gateway-takes-anothers-prepare-for-its-own](gateway-takes-anothers-prepare-for-its-own.md) | fixed | `TestAGatewayDoesNotTakeAnothersPrepareForItsOwn` |
| [grant-that-ran-out-unheard](grant-that-ran-out-unheard.md) | fixed | `TestAWaiterIsToldThatItsLeaseMayHaveRunOutUnheard` |
| [held-answer-below-its-floor](held-answer-below-its-floor.md) | fixed | `TestAnAnswerThatWaitedForAClosingIsNotShownBelowItsFloor` |
| [idle-till-makes-lost-ids](idle-till-makes-lost-ids.md) | fixed | `TestATillThatIsCutOffAcrossARestoreMakesNoIDFromTheGap` |
| [keys-wait-passes-at-once](keys-wait-passes-at-once.md) | fixed | `TestTheWaitsOfARotationWaitForAnOperatorWithItsOwnFolder` |
| [kill-waits-for-threads](kill-waits-for-threads.md) | fixed | `TestALaterThreadsChildIsKilledBeforeAShortLeaseEnds` |
| [last-drain-exits-as-refused](last-drain-exits-as-refused.md) | fixed | `TestADrainThatTookEffectIsNoRefusalThoughNobodyTakesOver` |
| [late-capture-after-restore](late-capture-after-restore.md) | fixed | `TestALateCaptureOfAnAuthorisationFromTheBackupMarksItsPeriod` |
| [late-replica-keeps-its-term](late-replica-keeps-its-term.md) | fixed | `TestAReplicaThatIsRestoredLateTakesTheOthersLifeAndTerm` |
| [late-restored-replica-passes-for-a-loss](late-restored-replica-passes-for-a-loss.md) | fixed | `TestAReplicaThatIsRestoredLateTakesTheOthersLifeAndTerm` |
| [leading-zero-pays-another-account](leading-zero-pays-another-account.md) | fixed | `TestEveryIntegerFlagIsDecimal` |
| [lease-granted-twice-across-a-loss](lease-granted-twice-across-a-loss.md) | fixed | `TestASalvageGivesNoTokenAndNoCursorTwice` |
| [lease-granted-twice-across-a-restore](lease-granted-twice-across-a-restore.md) | fixed | `TestNoLeaseIsGrantedUntilThoseOfTheLostLifeHaveEnded` |
| [list-flag-drops-all-but-its-first-line](list-flag-drops-all-but-its-first-line.md) | fixed | `TestNoListFlagDropsALine` |
| [lists-stop-at-200-in-silence](lists-stop-at-200-in-silence.md) | fixed | `TestAListOfAuthorisationsThatMayBeCutShortFails` |
| [lock-exits-0-after-its-lease-was-ended](lock-exits-0-after-its-lease-was-ended.md) | fixed | `TestALockThatIsPausedPastItsLeaseReportsAFinishedJob` |
| [lock-exits-0-after-its-right-was-taken](lock-exits-0-after-its-right-was-taken.md) | fixed | `TestALockThatHasLostItsRightStillLearnsWhetherItsLeaseHeld` |
| [lock-job-outlives-process-limit](lock-job-outlives-process-limit.md) | fixed | `TestASupervisorNeedsNoNewThreadOnceItsJobHasStarted` |
| [lock-job-outruns-the-kill](lock-job-outruns-the-kill.md) | fixed | `TestLockKillsAJobThatKeepsChangingItsProcess` |
| [lock-misses-hidden-daemons](lock-misses-hidden-daemons.md) | fixed | `TestAChildThatProcHidesIsStillFound` |
| [lock-reads-another-namespaces-proc](lock-reads-another-namespaces-proc.md) | fixed | `TestAnotherNamespacesProcIsRefused` |
| [lock-says-stopped-of-a-finished-job](lock-says-stopped-of-a-finished-job.md) | fixed | `TestALockThatIsPausedPastItsLeaseReportsAFinishedJob` |
| [loss-in-a-rehearsal-begins-no-life](loss-in-a-rehearsal-begins-no-life.md) | fixed | `TestALossThatIsAcceptedInARehearsalBeginsALife` |
| [lost-life-wins-one-shard](lost-life-wins-one-shard.md) | fixed | `TestARestoreThatMissesOneDiskWaitsForIt` |
| [merchant-agrees-despite-a-later-lost-period](merchant-agrees-despite-a-later-lost-period.md) | fixed | `TestMerchantReportsAnOrderOfALaterPeriodThatARestoreLost` |
| [merchant-agrees-with-a-lost-period](merchant-agrees-with-a-lost-period.md) | fixed | `TestMerchantReconcilesItsOrdersWithASettlement` |
| [missed-shard-after-a-failed-activation](missed-shard-after-a-failed-activation.md) | fixed | `TestARestoreThatMissedAShardIsNotActivatedAfterAnActivationWithNoAnswer` |
| [node-consent-bypassed-by-strings](node-consent-bypassed-by-strings.md) | fixed | See the entry |
| [node-drops-a-fence-that-is-no-list](node-drops-a-fence-that-is-no-list.md) | fixed | See the entry |
| [node-drops-unknown-fields](node-drops-unknown-fields.md) | fixed | See the entry |
| [node-lease-after-suspension](node-lease-after-suspension.md) | fixed | See the entry |
| [old-command-backs-up-an-upgraded-cluster](old-command-backs-up-an-upgraded-cluster.md) | fixed | `TestTheOldReleaseTakesNoBackupOfAnUpgradedCluster` |
| [one-bad-server-refuses-new-clients](one-bad-server-refuses-new-clients.md) | fixed | See the entry |
| [one-clock-behind-moves-deadlines](one-clock-behind-moves-deadlines.md) | fixed | `TestOneWrongClockMovesNoDeadlineAcrossAnOutage` |
| [open-period-read-too-soon](open-period-read-too-soon.md) | fixed | `TestNoPeriodIsSaidToBeOpenUntilItIsOnEveryShard` |
| [outage-exits-as-an-answer](outage-exits-as-an-answer.md) | fixed | `TestAnOutageDoesNotExitAsAnAnswer` |
| [paid-into-a-closed-period](paid-into-a-closed-period.md) | fixed | `TestAPeriodIsSaidToBeClosedOnlyWhenEveryShardHasClosedIt` |
| [pending-call-told-of-other-terms](pending-call-told-of-other-terms.md) | fixed | `TestAPendingPayIsNotToldTheOutcomeOfOtherTerms` |
| [ready-with-an-expired-certificate](ready-with-an-expired-certificate.md) | fixed | `TestAServerWhoseCertificateHasExpiredIsNotReady` |
| [rehearsal-takes-over-the-context](rehearsal-takes-over-the-context.md) | fixed | `TestARehearsalLeavesTheCurrentContextAlone` |
| [rehearsals-backup-replaces-the-cluster](rehearsals-backup-replaces-the-cluster.md) | fixed | `TestARehearsalsBackupReplacesNoCluster` |
| [remembered-yes-after-restore](remembered-yes-after-restore.md) | fixed | `TestAVoteAndItsOutcomeAreForOneDigest` |
| [reopened-account-aborts-as-closed](reopened-account-aborts-as-closed.md) | fixed | `TestAReopeningIsConfirmedOnlyWhenEveryShardHasHeardOfTheClosing` |
| [resource-name-reads-as-another](resource-name-reads-as-another.md) | fixed | `TestAResourceSurvivesBeingPrintedAndParsed` |
| [restore-misses-a-shard](restore-misses-a-shard.md) | fixed | `TestARestoreThatMissedAShardIsNotActivated` |
| [restore-times-out-a-captured-authorisation](restore-times-out-a-captured-authorisation.md) | fixed | `TestACaptureThatARestoreLosesIsNotCalledAborted` |
| [restored-door-guesses-an-old-id](restored-door-guesses-an-old-id.md) | fixed | `TestARestoredDoorThatKnowsNothingGivesNoIDFromTheGap` |
| [returned-disk-exports-lost-segments](returned-disk-exports-lost-segments.md) | fixed | `TestADiskOfAReplacedClusterExportsOnlyOnRequest` |
| [revoke-server-wait-never-ends](revoke-server-wait-never-ends.md) | fixed | `TestTheWaitOfARevocationComesAfterTheServersNewStart` |
| [second-restore-brings-a-mistake-back](second-restore-brings-a-mistake-back.md) | fixed | `TestASecondRestoreDoesNotBringBackWhatTheFirstUndid` |
| [servers-role-told-to-vouch-again](servers-role-told-to-vouch-again.md) | fixed | TestARoleThatCannotRepeatRevocationsIsToldWhoCan (removed with `--accept-loss`) |
| [settled-twice-after-restore](settled-twice-after-restore.md) | fixed | `TestNoPeriodClosesUntilEveryShardHasLeftTheGap` |
| [settlement-rule-after-a-newer-backup](settlement-rule-after-a-newer-backup.md) | fixed | `TestARestoredPeriodIsMarkedInItsCSV` |
| [stale-id-time-at-start](stale-id-time-at-start.md) | fixed | `TestDoorsGiveTheRightIDTimeFromTheMomentThatTheyRestart` |
| [status-misses-dead-shard](status-misses-dead-shard.md) | fixed | `TestADeadLastShardIsNotLeftOutInSilence` |
| [two-periods-marked-restored](two-periods-marked-restored.md) | fixed | `TestAPeriodThatWasClosingAtTheBackupIsMarkedOnlyIfItMayHaveLostPayments` |
| [vote-command-told-of-other-terms](vote-command-told-of-other-terms.md) | fixed | `TestAVoteIsNotToldTheOutcomeOfOtherTerms` |
| [yes-without-consent-to-a-decided-payment](yes-without-consent-to-a-decided-payment.md) | fixed | `TestNoYesWithoutConsentIsSentForAPaymentThatIsDecided` |
| [young-cluster-pays-any-old-id](young-cluster-pays-any-old-id.md) | fixed | `TestANewShardTakesNoIDFromBeforeItsFirstWindow` |

## Security

| Bug | State | A test |
|---|---|---|
| [abandoned-json-waits](abandoned-json-waits.md) | fixed | `TestAJSONWaitIsCountedAndEndsWithItsConnection` |
| [accepted-loss-readmits-the-revoked](accepted-loss-readmits-the-revoked.md) | fixed | `TestASalvageReadmitsNobodyWhoWasRevokedOrSuspended` |
| [account-values-uncounted](account-values-uncounted.md) | fixed | `TestValuesOnAccountsCountAsStored` |
| [authorisation-room-hoarded](authorisation-room-hoarded.md) | fixed | `TestRevokedHoardersLeaveRoomForAuthorisations` |
| [bank-example-pays-a-stranger](bank-example-pays-a-stranger.md) | fixed | `TestABanksGatewaySignsOnlyWhatTheBankApprovedWhicheverDoorIsKilled` |
| [budget-fixed-for-ever](budget-fixed-for-ever.md) | fixed | `TestTheHighestVersionThatAThiefCanNameHasASuccessor` |
| [capture-after-revocation](capture-after-revocation.md) | a limit | `TestAnAuthorisationOutlastsItsSignersRevocation` |
| [confinement-room-never-freed](confinement-room-never-freed.md) | fixed | `TestAConfinementTakesRoomOnlyWhileItCanRestrict` |
| [debits-while-a-shard-recalls](debits-while-a-shard-recalls.md) | fixed | TestAShardTakesNoLinkMessageWhileItRecalls (removed with `--accept-loss`) |
| [door-misjudges-certificate-expiry](door-misjudges-certificate-expiry.md) | fixed | `TestACertificateExpiresByTheDateAsItIsNow` |
| [empty-key-backup-in-clear](empty-key-backup-in-clear.md) | fixed | `TestABackupThatWasToBeEncryptedIsNeverInTheClear` |
| [enrolling-again-admits-an-unlisted-key](enrolling-again-admits-an-unlisted-key.md) | fixed | `TestEnrollingAKeyAgainDoesNotLetItInWhileItIsKeptOut` |
| [enrolling-again-admits-the-kept-out](enrolling-again-admits-the-kept-out.md) | fixed | `TestEnrollingAKeyAgainDoesNotLetItInWhileItIsKeptOut` |
| [forged-archive-copy](forged-archive-copy.md) | fixed | `TestAForgedCopyIsNotBelieved` |
| [forgotten-shard-confirms-operators-acts](forgotten-shard-confirms-operators-acts.md) | fixed | `TestAShardThatKnowsItIsOldConfirmsNoOperatorsAct` |
| [half-frames-pass-a-gibibyte](half-frames-pass-a-gibibyte.md) | fixed | `TestADroppedConnectionFreesItsFrameWithoutThePoller` |
| [half-sent-grpc-exhausts-memory](half-sent-grpc-exhausts-memory.md) | fixed | `TestEveryTransportDrawsOnOneAccount` |
| [health-watches-hold-gigabytes](health-watches-hold-gigabytes.md) | fixed | `TestOnlyTheWholeServersHealthCanBeWatched` |
| [health-watches-starve-payments](health-watches-starve-payments.md) | fixed | `TestAFloodOfHealthWatchesFailsNoHonestPayment` |
| [impatient-drill-times-itself](impatient-drill-times-itself.md) | fixed | `TestOnlyATimedRunFailsForBeingSlow` |
| [http2-control-frames](http2-control-frames.md) | fixed | `TestWhatAsksNoLeaderIsChargedAsRequests` |
| [kept-out-operator-takes-profiles](kept-out-operator-takes-profiles.md) | fixed | `TestAnOperatorWhoIsKeptOutGetsNoProfile` |
| [later-payment-in-an-earlier-period](later-payment-in-an-earlier-period.md) | a limit | `TestMoneyIsNeverSpentInAnEarlierPeriodThanItArrivedIn` |
| [old-disk-brings-back-old-trust](old-disk-brings-back-old-trust.md) | fixed | `TestAServerThatStartsWithAnOldFileLearnsOfARevocation` |
| [plain-calls-unmetered](plain-calls-unmetered.md) | fixed | `TestWhatAsksNoLeaderIsChargedAsRequests` |
| [pool-deletions-stall-shard](pool-deletions-stall-shard.md) | fixed | `TestADeletionReadsOnlySlotsThatWereFilledAndIsChargedForThem` |
| [reader-stops-payments](reader-stops-payments.md) | fixed | `TestOperatorsLeaveRoomForMembersAndEachOther` |
| [receipts-signed-first-come](receipts-signed-first-come.md) | fixed | `TestMembersTakeTurnsAtSigning` |
| [renewal-admits-the-kept-out](renewal-admits-the-kept-out.md) | fixed | `TestARenewalDoesNotLetInThoseWhoAreKeptOut` |
| [replaced-server-unrevocable](replaced-server-unrevocable.md) | fixed | `TestAReplacedClustersServerCanBeRevoked` |
| [restore-forgets-the-enrolled](restore-forgets-the-enrolled.md) | fixed | `TestARotationAfterARestoreKeepsThoseEnrolledBeforeIt` |
| [revocation-lost-with-its-disks](revocation-lost-with-its-disks.md) | fixed | `TestARevocationOutlastsEveryDiskThatHadIt` |
| [revocations-at-once-miss-the-bundles](revocations-at-once-miss-the-bundles.md) | fixed | `TestRevocationsAtOnceReachEveryBundle` |
| [revoke-notes-it-in-the-replaced-folder](revoke-notes-it-in-the-replaced-folder.md) | fixed | `TestNoCommandTakesTheFolderOfAReplacedCluster` |
| [revoked-keys-return-after-restore](revoked-keys-return-after-restore.md) | fixed | `TestKeysThatWereRevokedAfterTheBackupStayShutOut` |
| [revoked-listens-at-a-lagging-door](revoked-listens-at-a-lagging-door.md) | a limit | `TestADoorThatIsCutOffServesARevokedTerminalNoCall` |
| [revoked-operator-reads-top](revoked-operator-reads-top.md) | fixed | `TestAnUnconfirmedOperatorLearnsOfNoMemberOrPayment` |
| [revoked-served-until-activation](revoked-served-until-activation.md) | fixed | `TestARevocationHoldsWhileTheSameServersAreRestoredAgain` |
| [revoked-server-resumes-session](revoked-server-resumes-session.md) | fixed | `TestNoTicketIsUsedWhoseKeyARevokedServerMayHave` |
| [revoked-waiter-granted](revoked-waiter-granted.md) | fixed | See the entry |
| [rooms-taken-in-turn](rooms-taken-in-turn.md) | fixed | `TestHoardersThatComeInTurnEachGetAPart` |
| [second-restore-admits-the-revoked](second-restore-admits-the-revoked.md) | fixed | `TestASecondRestoreKeepsOutThoseWhomTheFirstDid` |
| [server-revocations-at-once-lose-one](server-revocations-at-once-lose-one.md) | fixed | `TestCommandsThatChangeAFolderWaitForTheirTurn` |
| [slowly-read-answers](slowly-read-answers.md) | fixed | `TestSlowlyReadAnswersAreCountedByTheirSize` |
| [stolen-authority-forges-receipts](stolen-authority-forges-receipts.md) | fixed | `TestARetiredAuthorityVouchesOnlyForTheServersThatItHadCertified` |
| [stranger-delays-closing](stranger-delays-closing.md) | fixed, for an account that opts out | `TestAStrangersAuthorisationDoesNotKeepAnAccountFromClosing` |
| [stranger-learns-an-id-exists](stranger-learns-an-id-exists.md) | fixed | `TestAStrangerIsToldTheSameOfACommittedPaymentAsOfAnAbsentOne` |
| [suspended-member-kills-lost-ids](suspended-member-kills-lost-ids.md) | fixed | `TestASuspendedMembersTerminalsCannotKillItsLostPayments` |
| [suspended-till-kills-ids](suspended-till-kills-ids.md) | fixed | `TestASuspendedTillCannotKillIDsThatAreYetToArrive` |
| [thief-relabels-a-ticket](thief-relabels-a-ticket.md) | fixed | `TestAThiefCannotKeepASessionByRelabellingItsTicket` |
| [unread-grpc-answers](unread-grpc-answers.md) | fixed | `TestAnUnreadAnswerKeepsItsPlaceAndItsBytes` |
| [votes-skip-the-links-price](votes-skip-the-links-price.md) | fixed | `TestVotesAndFencesPayForAFullLink` |

## Hangs

| Bug | State | A test |
|---|---|---|
| [blackout-and-one-disk](blackout-and-one-disk.md) | fixed | `TestReplicasThatWaitForALostLeaderGoOn` |
| [client-stranded-by-moves](client-stranded-by-moves.md) | fixed | `TestADoorTellsItsTerminalsOfAMove` |
| [closing-stalls-other-shards](closing-stalls-other-shards.md) | fixed | `TestAClosingPreparesItsPaymentsInSlices` |
| [dead-waiter-keeps-a-lock-for-an-outage](dead-waiter-keeps-a-lock-for-an-outage.md) | **partly fixed** | `TestADeadCrowdSharesOneBoundOnItsTurns` |
| [delegates-of-a-closing-account-crash-leaders](delegates-of-a-closing-account-crash-leaders.md) | fixed | `TestAChangeOfDelegatesThatWaitsForAClosingEndsInDoubt` |
| [drained-doors-stop-everything](drained-doors-stop-everything.md) | fixed | `TestDrainingAnySetOfServersStopsNoPayment` |
| [dropped-before-the-rows-were-flushed](dropped-before-the-rows-were-flushed.md) | fixed | `TestAPowerCutDoesNotBringBackRowsThatNeedADroppedFile` |
| [entry-too-large-to-send](entry-too-large-to-send.md) | fixed | `TestFullLinksDoNotMakeAnEntryTooLargeToSend` |
| [five-replicas-reboot](five-replicas-reboot.md) | fixed | `TestFiveReplicasOutliveRebootsWhileOneIsDead` |
| [flipped-layout-digit](flipped-layout-digit.md) | fixed | `TestDamageIsSetAside` |
| [forgotten-close-cannot-be-repeated](forgotten-close-cannot-be-repeated.md) | fixed | TestACloseThatAShardHasForgottenIsRepeatedThoughItsLinkIsStopped (removed with `--accept-loss`) |
| [fork-and-blackout-stop-a-shard](fork-and-blackout-stop-a-shard.md) | **open** | `TestAShardWhoseLogForkedJustBeforeABlackoutGoesOn` |
| [fourth-listener-deafens-the-first](fourth-listener-deafens-the-first.md) | fixed | `TestTheOnlyListenerLeftIsInvited` |
| [freeze-waits-for-a-closing](freeze-waits-for-a-closing.md) | fixed | `TestAClosingAccountCanBeFrozenWhileAShardIsCutOff` |
| [full-disk-leaves-an-idle-server](full-disk-leaves-an-idle-server.md) | fixed | `TestAReplicaThatCannotCloseEndsItsServerOnceNoOtherRuns` |
| [full-shared-line-stays-full](full-shared-line-stays-full.md) | **partly fixed** | `TestTillsRecoverOnceTheirSharedUplinkDoes` |
| [giant-segment-blocks-archive](giant-segment-blocks-archive.md) | fixed | `TestTheSegmentAfterAGapCanBeArchived` |
| [handover-after-a-pause-stops-the-shard](handover-after-a-pause-stops-the-shard.md) | fixed | `TestAHandoverThatFailsAfterAPauseDoesNotStopTheShard` |
| [handover-outlasts-its-successor](handover-outlasts-its-successor.md) | fixed | `TestALeaderThatHasStalledSoonGivesUpAHandoverThatFails` |
| [idle-voter-stays-on-lost-servers](idle-voter-stays-on-lost-servers.md) | fixed | `TestAnIdleVoterRecoversWhenItsStandbyIsLostToo` |
| [invitation-misses-the-fourth-door](invitation-misses-the-fourth-door.md) | fixed | `TestAnOpenInvitationGoesToTheOnlyDoorThatComesBack` |
| [invitations-starve-voter](invitations-starve-voter.md) | fixed | `TestOneMembersPaymentsLeaveWatchesForAnothers` |
| [largest-limit-overflows](largest-limit-overflows.md) | fixed | `TestTheLargestIntegerIsNoLimit` |
| [late-replica-vouched-still-splits](late-replica-vouched-still-splits.md) | fixed | `TestANewDiskIsNotVouchedForWhileTheOthersMayHaveGoneOn` |
| [late-restore-vouched-alone-splits-the-life](late-restore-vouched-alone-splits-the-life.md) | fixed | `TestANewDiskIsNotVouchedForWhileTheOthersMayHaveGoneOn` |
| [leader-cut-off-from-other-shard-stays](leader-cut-off-from-other-shard-stays.md) | fixed | `TestLeadersThatAreCutOffAreReachedThroughTheirFollowers` |
| [leader-with-few-or-slow-paths](leader-with-few-or-slow-paths.md) | fixed | `TestALeaderWithFewOrSlowPathsServesEveryDoor` |
| [listen-outlives-its-pipe](listen-outlives-its-pipe.md) | fixed | `TestAPaymentThatCommitsNeverExitsAsRefused` |
| [long-open-payment-unreadable](long-open-payment-unreadable.md) | fixed | `TestAnAuthorisationThatWasLongOpenCanBeReadFromTheArchive` |
| [lost-lifes-disk-ignores-the-leader](lost-lifes-disk-ignores-the-leader.md) | fixed | `TestADiskOfAnEarlierLifeHearsALeaderOfALowerIncarnation` |
| [moved-replica-meets-a-leftover](moved-replica-meets-a-leftover.md) | fixed | `TestAMovedReplicaNeverGetsAFolderThatWasLeftBehind` |
| [no-generation-to-admit](no-generation-to-admit.md) | fixed | `TestTerminalsCanBeLetInAmongTheLastGenerations` |
| [old-machine-returns-after-a-move](old-machine-returns-after-a-move.md) | fixed | `TestAMovedServerCountsThoughItsOldMachineHasReturned` |
| [old-machine-with-the-new-file](old-machine-with-the-new-file.md) | fixed | `TestAMovedServerCountsThoughItsOldMachineHasTheNewClusterFile` |
| [one-slow-sync-delays-election](one-slow-sync-delays-election.md) | fixed | `TestOneSlowSyncDoesNotHoldUpAnElection` |
| [ping-merged-with-a-request](ping-merged-with-a-request.md) | fixed | `TestAPingHasABatchToItself` |
| [plain-wait-hangs-on-an-authorisation](plain-wait-hangs-on-an-authorisation.md) | fixed | `TestPlainPayWaitsOnlyForVoters` |
| [polling-till-never-recovers](polling-till-never-recovers.md) | fixed | See the entry |
| [reboot-while-another-is-down](reboot-while-another-is-down.md) | fixed | `TestAShardGoesOnWhenOneRebootsWhileAnotherIsDown` |
| [recall-rejects-a-committed-debit](recall-rejects-a-committed-debit.md) | fixed | TestACommitWaitsUntilAForgottenDebitIsPreparedAgain (removed with `--accept-loss`) |
| [refilled-place-never-recognised](refilled-place-never-recognised.md) | fixed | `TestAPlaceThatIsRefilledFromAnotherIsUsedAgain` |
| [restore-during-a-rotation-shuts-terminals-out](restore-during-a-rotation-shuts-terminals-out.md) | fixed | `TestServersKeepToTheOldAuthorityUntilTheyAreRenewed` |
| [restored-door-hides-from-its-operators](restored-door-hides-from-its-operators.md) | fixed | `TestAnEarlierOperatorCanHelpARestoredServerThatWaits` |
| [right-disk-comes-too-late](right-disk-comes-too-late.md) | fixed | `TestARestoreThatMissesOneDiskWaitsForIt` |
| [search-walks-a-dead-shard](search-walks-a-dead-shard.md) | fixed | See the entry |
| [slow-link-copy-collapses](slow-link-copy-collapses.md) | fixed | `TestACopyUsesMostOfAnyLinkAndSendsNothingTwice` |
| [slow-rotation](slow-rotation.md) | refuted | None |
| [handshakes-wait-for-a-sync](handshakes-wait-for-a-sync.md) | fixed | The outside checker's scene `slow-syncs` |
| [slow-shard-never-answers-a-repeat](slow-shard-never-answers-a-repeat.md) | fixed | `TestAShardThatSyncsSlowlyAnswersReadsAndRepeats` |
| [slow-sync-shields-a-hung-leader](slow-sync-shields-a-hung-leader.md) | fixed | `TestOneSlowSyncDoesNotShieldAHungLeader` |
| [slow-syncs-begin-with-an-election](slow-syncs-begin-with-an-election.md) | fixed | `TestDisksThatTurnSlowOneAfterAnotherDoNotStopAShard` |
| [slow-syncs-endless-elections](slow-syncs-endless-elections.md) | fixed | `TestAShardWhoseMajoritySyncsSlowlyStillDecides` |
| [slowest-disk-keeps-the-lead](slowest-disk-keeps-the-lead.md) | fixed | `TestALeaderWhoseDiskIsFarTheSlowestHandsOver` |
| [stale-marker-stops-shard](stale-marker-stops-shard.md) | fixed | `TestStaleMarker…` |
| [stalled-log-stops-door-timers](stalled-log-stops-door-timers.md) | fixed | `TestADoorWhoseLogHasStalledStillAnswersInTime` |
| [thawed-disk-floods-the-leader](thawed-disk-floods-the-leader.md) | fixed | `TestAReplicaThatWakesFromAHangIsNotSentTheLogForEachHeartbeat` |
| [true-disks-return-at-a-lower-term](true-disks-return-at-a-lower-term.md) | fixed | `TestTrueDisksAreFollowedThoughTheOldCopiesHadMoreElections` |
| [unit-makes-folders-read-only](unit-makes-folders-read-only.md) | fixed | `TestTheUnitLetsAServerWriteWhereThePagesSay` |
| [up-killed-before-its-cluster-file](up-killed-before-its-cluster-file.md) | fixed | `TestAFirstRunThatWasKilledBeforeItsClusterFileCanBeRunAgain` |
| [up-stuck-after-failed-first-run](up-stuck-after-failed-first-run.md) | fixed | `TestUpCanBeRunAgainAfterItsRestoreFailed` |
| [up-stuck-on-a-backup-without-its-operator](up-stuck-on-a-backup-without-its-operator.md) | fixed | `TestABackupIsRestoredLocallyAlthoughItHasTheFirstOperatorRevoked` |
| [up-stuck-once-first-operator-is-revoked](up-stuck-once-first-operator-is-revoked.md) | fixed | `TestALocalClusterIsRestoredAlthoughItsFirstOperatorIsRevoked` |
| [voter-deaf-at-an-empty-restored-door](voter-deaf-at-an-empty-restored-door.md) | fixed | `TestAVoterLeavesADoorThatCannotLetItListen` |
| [vouched-apart-begin-two-lives](vouched-apart-begin-two-lives.md) | fixed | `TestNoLifeBeginsUntilAllItsReplicasHaveMet` |
| [vouched-shard-ignored-by-others](vouched-shard-ignored-by-others.md) | fixed | TestOtherShardsFollowAShardThatAcceptedALoss (removed with `--accept-loss`) |
| [witness-stays-stopped](witness-stays-stopped.md) | fixed | `TestAWitnessWorksAgainOnceItsDiskDoes` |
| [yield-outlasts-its-election](yield-outlasts-its-election.md) | fixed | `TestAnElectionThatWaitedForADiskDoesNotHoldUpTheNext` |

## Other promises, and the rest

| Bug | State | A test |
|---|---|---|
| [accepted-loss-needs-a-restore](accepted-loss-needs-a-restore.md) | fixed | `TestShardsWhoseLinksDisagreeGoBackTogetherAndWorkAgain` |
| [act-unrecorded-after-a-stop](act-unrecorded-after-a-stop.md) | fixed | `TestAnActIsRecordedThoughItsServerStopsFirst` |
| [acts-leaves-children-out](acts-leaves-children-out.md) | fixed | `TestGrowthOutlivesAServerThatIsLostBeforeItsChildIsFounded` |
| [archive-keeps-a-draft](archive-keeps-a-draft.md) | refuted | `TestADraftThatACrashHasLeftHindersNoUploadOrExport` |
| [audit-fails-at-a-pile-up](audit-fails-at-a-pile-up.md) | fixed | `TestTheSummaryOfAPileUpCanBeRead` |
| [audit-finds-the-checkers-own-damage](audit-finds-the-checkers-own-damage.md) | fixed | `TestAnAuditMayFindOnlyTheDamageThatAFaultDidAndOnlyOnce` |
| [authorisations-end-tracing](authorisations-end-tracing.md) | fixed | `TestOpenAuthorisationsDoNotStopPaymentsBeingTimed` |
| [backoff-outlasts-grace](backoff-outlasts-grace.md) | fixed | See the entry |
| [busy-client-stays-at-a-cut-off-door](busy-client-stays-at-a-cut-off-door.md) | fixed | `TestABusyClientLeavesADoorThatIsCutOffFromACallsShard` |
| [busy-waiter-stays-at-a-cut-off-door](busy-waiter-stays-at-a-cut-off-door.md) | fixed | `TestAWaiterLeavesEveryDoorThatIsCutOffFromItsShard` |
| [ceiling-holds-a-distant-terminal](ceiling-holds-a-distant-terminal.md) | fixed | See the entry |
| [ceiling-outlasts-a-short-pause](ceiling-outlasts-a-short-pause.md) | fixed | See the entry |
| [checker-misses-an-overtaking-withdrawal](checker-misses-an-overtaking-withdrawal.md) | fixed | `TestAWithdrawalExplainsNotWaitingOnlyIfItWasSentBeforeTheAnswer` |
| [close-gap-not-recorded](close-gap-not-recorded.md) | fixed | `TestEachClosingOfAGapIsAnAct` |
| [closing-a-period-deposes-its-leader](closing-a-period-deposes-its-leader.md) | fixed | `TestAHeavyEntryDeposesNobodyUnlessItsLeaderIsStuckInIt` |
| [credit-to-a-lost-account-stops-the-shard](credit-to-a-lost-account-stops-the-shard.md) | fixed | TestACreditToALostAccountWaitsUntilItIsOpenedAgain (removed with `--accept-loss`) |
| [cut-off-shard-drops-waiters](cut-off-shard-drops-waiters.md) | fixed | `TestAWaiterIsNotBlamedForADoorThatIsCutOff` |
| [dead-crowd-costs-two-periods](dead-crowd-costs-two-periods.md) | fixed | `TestADeadCrowdCostsOneGracePeriodAfterAnElection` |
| [dead-waiter-costs-a-lease](dead-waiter-costs-a-lease.md) | fixed | `TestAWaiterThatDiedJustBeforeItsTurnCostsOnlyAGracePeriod` |
| [dead-waiters-never-dropped](dead-waiters-never-dropped.md) | fixed | `TestOneMembersSilentWaitersDoNotKeepAnothers` |
| [detour-leaves-the-sound-shards](detour-leaves-the-sound-shards.md) | fixed | `TestAWaiterDoesNotKeepItsClientsPaymentsAtACutOffDoor` |
| [distant-leader-is-handed-the-lead-back](distant-leader-is-handed-the-lead-back.md) | fixed | `TestADrainedLeaderDoesNotHandOverToADistantReplica` |
| [draining-slot-shields-holders](draining-slot-shields-holders.md) | fixed | See the entry |
| [draws-misread-their-hold](draws-misread-their-hold.md) | fixed | `TestARepeatedDrawIsToldItsOwnOutcomeThoughItsHoldIsLost` |
| [drills-outlast-a-packages-time](drills-outlast-a-packages-time.md) | fixed | See the entry |
| [endless-wait-ends](endless-wait-ends.md) | fixed | `TestAWaitWithNoLimitOutlastsALongLivedLeader` |
| [export-lacks-postings-for-ever](export-lacks-postings-for-ever.md) | fixed, in the pages alone | `TestAQuietShardSealsItsPaymentsAndKeepsItsNewestPostings` |
| [export-of-a-place-that-is-behind](export-of-a-place-that-is-behind.md) | refuted | `TestAnExportDuringAnUploadEndsBeforeItAndTheNextGoesOn` |
| [export-refused-during-an-upload](export-refused-during-an-upload.md) | fixed | `TestAnExportDuringAnUploadEndsBeforeItAndTheNextGoesOn` |
| [failed-backup-spoils-its-folder](failed-backup-spoils-its-folder.md) | fixed | `TestABackupThatFailsLeavesItsFolderFitForTheNext` |
| [far-voter-swaps-for-nothing](far-voter-swaps-for-nothing.md) | refuted | `TestAFarVoterThatThinksKeepsItsStreams` |
| [following-a-period-spins](following-a-period-spins.md) | fixed | `TestAFollowerAtTheEndOfAPeriodIsKeptWaiting` |
| [four-doors-stall-a-leader](four-doors-stall-a-leader.md) | fixed | `TestADoorsReportSpendsNothingOnTerminalsThatHaveNoInvitation` |
| [full-disk-start-panics](full-disk-start-panics.md) | fixed | `TestAStartThatFailsLeavesNoCompactionRunning` |
| [further-standby-never-takes-over](further-standby-never-takes-over.md) | fixed | See the entry |
| [grant-longer-than-the-hold](grant-longer-than-the-hold.md) | refuted | None |
| [hung-gateway-keeps-an-invitation](hung-gateway-keeps-an-invitation.md) | fixed | `TestAGatewayThatReconnectsIsAskedInPlaceOfOneThatHangs` |
| [id-clock-falls-at-restart](id-clock-falls-at-restart.md) | fixed | `TestDoorsGiveTheRightIDTimeFromTheMomentThatTheyRestart` |
| [idle-terminals-fill-the-account](idle-terminals-fill-the-account.md) | fixed | `TestThousandsOfOneMembersIdleGRPCTerminalsKeepTheirConnections` |
| [kept-out-terminal-not-told-why](kept-out-terminal-not-told-why.md) | fixed | `TestATerminalThatIsKeptOutIsToldWhyAndHearsNothingUntilItIsLetIn` |
| [late-answers-after-a-blackout](late-answers-after-a-blackout.md) | **partly fixed** | `TestACallKeepsItsAgeThroughARest` |
| [leader-behind-a-narrow-link-stays](leader-behind-a-narrow-link-stays.md) | fixed | `TestALeaderThatHearsEverLaterIsReplaced` |
| [listener-stays-at-a-cut-off-door](listener-stays-at-a-cut-off-door.md) | fixed | `TestAListenerAtADoorThatIsCutOffFromAShardIsStillInvited` |
| [lock-hangs-up-stopped-bystanders](lock-hangs-up-stopped-bystanders.md) | fixed | `TestTheEndOfALocksCommandHangsUpOnNobody` |
| [lock-slips-and-negative-times](lock-slips-and-negative-times.md) | fixed | `TestNoTimeInAFlagIsNegative` |
| [locks-of-one-terminal-evict-each-other](locks-of-one-terminal-evict-each-other.md) | fixed | `TestATerminalsWaitersDoNotEvictEachOther` |
| [long-backup-loses-its-cut](long-backup-loses-its-cut.md) | fixed | `TestReplicasThatAreNotBeingReadKeepACutThatIsOpen` |
| [lost-payment-to-a-lost-account](lost-payment-to-a-lost-account.md) | fixed | None |
| [newer-cuts-evict-a-backup](newer-cuts-evict-a-backup.md) | fixed | `TestNewerCutsDoNotEvictOneThatIsBeingRead` |
| [no-receipt-after-clock-jump](no-receipt-after-clock-jump.md) | fixed | `TestADecisionThatIsDatedBeyondTheCertificateIsDatedAtTheSigning` |
| [node-ignores-a-repeated-invitation](node-ignores-a-repeated-invitation.md) | fixed | See the entry |
| [node-slip-lifts-a-restriction](node-slip-lifts-a-restriction.md) | fixed | See the entry |
| [oracle-misplaces-a-waiter-queued-afresh](oracle-misplaces-a-waiter-queued-afresh.md) | fixed | `TestAWaiterThatIsQueuedAfreshIsJudgedAtItsNewPlace` |
| [partial-partitions-of-five-drained](partial-partitions-of-five-drained.md) | fixed | `TestALeaderThatMostDoNotHearStepsDown` |
| [pause-forgets-a-vote](pause-forgets-a-vote.md) | fixed | `TestTheHandlerIsNotAskedAgainHoweverLateARepeatComes` |
| [paused-leader-drops-waiters](paused-leader-drops-waiters.md) | fixed | `TestAnOutageIsNotAWaitersSilence` |
| [pay-exits-141-on-closed-pipe](pay-exits-141-on-closed-pipe.md) | fixed | `TestAPaymentThatCommitsNeverExitsAsRefused` |
| [plain-await-keeps-dead-waiters](plain-await-keeps-dead-waiters.md) | fixed | `TestAPlainAwaitIsAskedOnce` |
| [printed-id-hides-a-repeated-field](printed-id-hides-a-repeated-field.md) | fixed | `TestAFieldThatIsGivenTwiceIsRefusedBesideAPrintedID` |
| [pushes-keep-a-ceiling](pushes-keep-a-ceiling.md) | fixed | `TestACeilingGoesThoughOnlyPushesAndPendingAreHeard` |
| [quiet-shard-floor](quiet-shard-floor.md) | fixed | `TestTheFloorOfAQuietShardRises` |
| [recover-stops-at-a-lost-place](recover-stops-at-a-lost-place.md) | fixed | `TestRecoverSaysHowToGoOnWithOnlyTheDisks` |
| [refused-beside-a-direct-attempt](refused-beside-a-direct-attempt.md) | refuted | `TestAClientThatSaysRefusedAnswersForEachOfItsOwnAttempts` |
| [relays-skip-far-followers](relays-skip-far-followers.md) | fixed | `TestALeaderCutOffFromOtherShardsIsReachedThroughItsFollowers` |
| [resends-fill-a-stalled-leader](resends-fill-a-stalled-leader.md) | fixed | `TestResendsToAStalledReplicaAreBoundedInBytes` |
| [restored-ledger-is-in-1970](restored-ledger-is-in-1970.md) | fixed | `TestTheRulesHoldBetweenARestoreAndItsActivation` |
| [revoked-listener-stays-silent](revoked-listener-stays-silent.md) | fixed | `TestAListenerEndsOnceItsTerminalIsRevoked` |
| [revoked-stand-in-unexplained](revoked-stand-in-unexplained.md) | fixed | `TestARevocationExplainsAnAbortOnlyOfWhatThatTerminalAgreedTo` |
| [revoked-stand-ins-yes-stands](revoked-stand-ins-yes-stands.md) | fixed | See the entry |
| [saved-up-deadlines](saved-up-deadlines.md) | fixed | `TestMembersTakeTurnsAtExpiring` |
| [short-lease-crowd-costs-two-leases](short-lease-crowd-costs-two-leases.md) | fixed | `TestADeadCrowdCostsOneGracePeriodWhateverLeasesItAskedFor` |
| [short-lease-turn-told-not-waiting](short-lease-turn-told-not-waiting.md) | fixed | `TestABriefLeaseNeedsNoAcceptingOnceTheFirmTimeIsSpent` |
| [side-streams-meet-at-one-server](side-streams-meet-at-one-server.md) | refuted | `TestConnectionsAndStreamsAreBounded` |
| [simulator-cuts-a-missing-leader](simulator-cuts-a-missing-leader.md) | fixed | See the entry |
| [simulator-hides-a-wait-for-the-manifest](simulator-hides-a-wait-for-the-manifest.md) | fixed | See the entry |
| [slow-door-reconnect-storm](slow-door-reconnect-storm.md) | **partly fixed** | `TestAPauseOfThePollerIsNotChargedToTheOwnerThatItWasReading` |
| [slow-election-misses-the-deadline](slow-election-misses-the-deadline.md) | **partly fixed** | `TestAShardThatHasJustTurnedSlowDoesNotSplitItsVotes` |
| [slow-rounds-hold-expiry-up](slow-rounds-hold-expiry-up.md) | **partly fixed** | `TestSlowRoundsHaveMoreOverdueEntriesInFlight` |
| [slow-supervisor-drops-the-job](slow-supervisor-drops-the-job.md) | fixed | `TestASupervisorThatStartsLateGoesByTheNewestOrder` |
| [slower-voter-stays-behind](slower-voter-stays-behind.md) | fixed | `TestAVoterThatThinksForFarLongerIsNotRefused` |
| [slowness-never-ends-on-a-long-path](slowness-never-ends-on-a-long-path.md) | fixed | See the entry |
| [small-client-slips](small-client-slips.md) | fixed | `TestScriptsGetJSONAndTheDocumentedExitCodes` |
| [small-doubt-excuses-a-long-outage](small-doubt-excuses-a-long-outage.md) | fixed | `TestAPaymentIsGivenBackNoMoreThanWasInDoubtWhenItBegan` |
| [small-skew-shortens-a-deadline](small-skew-shortens-a-deadline.md) | fixed | `TestAClockThatIsALittleAheadShortensNoDeadline` |
| [stalls-keep-dead-waiters](stalls-keep-dead-waiters.md) | fixed | `TestALeaderThatKeepsStallingStillDropsTheSilent` |
| [standby-late-after-slowness](standby-late-after-slowness.md) | fixed | `TestAStandbyTakesOverInTimeAfterBothStreamsWereSlow` |
| [start-clears-a-gibibyte](start-clears-a-gibibyte.md) | fixed | `TestAskingForHugePagesTouchesNone` |
| [statement-between-comment](statement-between-comment.md) | fixed | `TestARangeOfDatesHasExactlyItsPostingsWhateverClocksDid` |
| [status-passes-a-move-that-nobody-has-read](status-passes-a-move-that-nobody-has-read.md) | fixed | `TestStatusNamesTheServersThatHaveNotFollowedAMove` |
| [stopped-link-takes-closings](stopped-link-takes-closings.md) | fixed | `TestNoClosingAndNoCloseOfAPeriodBeginsWhileALinkIsStopped` |
| [storm-waits-under-overload](storm-waits-under-overload.md) | fixed | See the entry |
| [suspended-hides-id-ahead](suspended-hides-id-ahead.md) | fixed | `TestAnIDThatIsAheadIsRefusedAsSuchWhoeverSendsIt` |
| [suspended-shard-stretches-deadlines](suspended-shard-stretches-deadlines.md) | fixed | `TestASuspensionCountsTowardsDeadlines` |
| [terminal-with-a-wrong-date-cannot-connect](terminal-with-a-wrong-date-cannot-connect.md) | a limit | `TestAServerIsTrustedFromAYearBeforeItsCertificateUntilItsEnd` |
| [tests-that-race-at-the-clients](tests-that-race-at-the-clients.md) | fixed | See the entry |
| [tests-that-race-at-the-server](tests-that-race-at-the-server.md) | fixed | `TestAFailedSyncIsNotBelievedAfterARestart` |
| [tests-that-race-in-the-drills](tests-that-race-in-the-drills.md) | fixed | `TestTheReaderDoesNotGiveUpOnAClusterThatKeepsAnswering` |
| [turn-runs-out-during-a-cut](turn-runs-out-during-a-cut.md) | **partly fixed** | `TestATurnDoesNotRunOutWhileItsWaiterCannotBeHeard` |
| [turn-runs-out-during-a-pause](turn-runs-out-during-a-pause.md) | fixed | `TestATurnDoesNotRunOutWhileItsShardIsPaused` |
| [unlabelled-copy-is-trusted](unlabelled-copy-is-trusted.md) | refuted | `TestAWrongNumberForAnUnlabelledCopyStopsTheNextExport` |
| [unread-call-is-not-refunded](unread-call-is-not-refunded.md) | refuted | `TestACallThatIsGivenUpForHavingLainUnreadCostsCredit` |
| [up-forgets-an-unfinished-restore](up-forgets-an-unfinished-restore.md) | fixed | `TestARestoreThatWasCutShortIsNotTakenForANewCluster` |
| [vote-advises-asking-by-the-id](vote-advises-asking-by-the-id.md) | fixed | `TestAVoteThatGivesUpDoesNotAdviseAskingByTheIDAlone` |
| [waiter-dropped-when-its-door-returns-in-a-cut](waiter-dropped-when-its-door-returns-in-a-cut.md) | fixed | `TestAWaiterIsNotBlamedInACutOnceItsDoorHasBeenAway` |
| [watched-replica-never-catches-up](watched-replica-never-catches-up.md) | fixed | `TestWatchingAReplicaThatIsBehindDoesNotHoldItBack` |
| [young-backup-loses-its-stand-ins](young-backup-loses-its-stand-ins.md) | fixed | `TestCutsThatWereReleasedGoBeforeOneThatHasYetToBeRead` |

## The leads

The first search also left forty suspicions that had no test.

| Lead | Verdict |
|---|---|
| L1 | [failed-fsync-believed-after-restart](failed-fsync-believed-after-restart.md): fixed |
| L2 | [backup-harms-the-earlier-one](backup-harms-the-earlier-one.md): fixed |
| L3 | [backup-folder-not-synced](backup-folder-not-synced.md): fixed |
| L4 | [machine-restored-with-its-memory](machine-restored-with-its-memory.md): fixed |
| L5 | [replaced-before-its-successor-exists](replaced-before-its-successor-exists.md): fixed |
| L6 | [lease-granted-twice-across-a-restore](lease-granted-twice-across-a-restore.md): fixed |
| L7 | [node-lease-after-suspension](node-lease-after-suspension.md): fixed |
| L8 | [late-capture-after-restore](late-capture-after-restore.md): fixed |
| L9 | [two-periods-marked-restored](two-periods-marked-restored.md): fixed |
| L10 | [stale-id-time-at-start](stale-id-time-at-start.md): fixed |
| L11 | [restored-door-guesses-an-old-id](restored-door-guesses-an-old-id.md): fixed |
| L12 | [dead-replicas-clock-kept](dead-replicas-clock-kept.md): fixed |
| L13 | [empty-flag-taken-for-default](empty-flag-taken-for-default.md): fixed |
| L14 | [grant-that-ran-out-unheard](grant-that-ran-out-unheard.md): fixed |
| L15 | [ready-with-an-expired-certificate](ready-with-an-expired-certificate.md): fixed |
| L16 | [delegates-version-wraps](delegates-version-wraps.md): fixed |
| L17 | [forged-archive-copy](forged-archive-copy.md): fixed |
| L18 | [old-disk-brings-back-old-trust](old-disk-brings-back-old-trust.md): fixed |
| L19 | [suspended-till-kills-ids](suspended-till-kills-ids.md): fixed |
| L20 | [revoked-operator-reads-top](revoked-operator-reads-top.md): fixed |
| L21 | [stranger-delays-closing](stranger-delays-closing.md): fixed, for an account that opts out |
| L22 | [receipts-signed-first-come](receipts-signed-first-come.md): fixed |
| L23 | [votes-skip-the-links-price](votes-skip-the-links-price.md): fixed |
| L24 | [reader-stops-payments](reader-stops-payments.md): fixed; [slowly-read-answers](slowly-read-answers.md): fixed |
| L25 | [http2-control-frames](http2-control-frames.md): fixed |
| L26 | [leader-with-few-or-slow-paths](leader-with-few-or-slow-paths.md): fixed |
| L27 | [ping-merged-with-a-request](ping-merged-with-a-request.md): fixed |
| L28 | [idle-voter-stays-on-lost-servers](idle-voter-stays-on-lost-servers.md): fixed |
| L29 | [resends-fill-a-stalled-leader](resends-fill-a-stalled-leader.md): fixed |
| L30 | [idle-voter-stays-on-lost-servers](idle-voter-stays-on-lost-servers.md): fixed |
| L31 | [closing-a-period-deposes-its-leader](closing-a-period-deposes-its-leader.md): fixed |
| L32 | [slow-rounds-hold-expiry-up](slow-rounds-hold-expiry-up.md): partly fixed |
| L33 | [flipped-layout-digit](flipped-layout-digit.md): fixed |
| L34 | [unit-makes-folders-read-only](unit-makes-folders-read-only.md): fixed |
| L35 | [slow-rotation](slow-rotation.md): refuted |
| L36 | [draining-slot-shields-holders](draining-slot-shields-holders.md): fixed |
| L37 | [grant-longer-than-the-hold](grant-longer-than-the-hold.md): refuted |
| L38 | [dead-waiter-costs-a-lease](dead-waiter-costs-a-lease.md): fixed |
| L39 | [act-unrecorded-after-a-stop](act-unrecorded-after-a-stop.md): fixed |
| L40 | [statement-between-comment](statement-between-comment.md): fixed |

## Leads that nobody has followed

Testers and developers suspected these, mostly from reading, and had no time to try them.

- Repeated elections restart the grace of dead waiters, as leases.md says. The simulator's leases are too short to reach the acceptance of a grant.
- On overloaded cores, waiters were dropped during a cut in three runs, and not when those were repeated. That may be [a waiter that leaves a sound door](dead-waiter-keeps-a-lock-for-an-outage.md).
- Two operators can share one cut. Once one has released it, it may be evicted first, and the other's audit then exits with 4.
- A long run of leases of 0.5 s or less that run out unreleased may use up the shared bound on prolonging, although no waiter is dead.
- A replica that fails to read a segment which it has only just archived may not mend it until another read fails.
- Two gateways that run as one terminal might vote both ways.
- The list of contended resources stops at 200 for each shard without saying so.
- `TestTurmoil`, which runs only on request, seems to upgrade nothing: it sets the cluster's `Binary`, and servers take theirs from `Install`. It takes no backup after its upgrade, and once failed on a busy machine because it does not expect `overloaded`.
- A batch of over 16 KiB is not counted as waiting while it is decoded, which may add to [late answers](late-answers-after-a-blackout.md).
- `ReadCut` has no deadline, so a disk that hangs on reads may hang a backup. A replica that has lost the cut costs a backup 5 s for each segment.
- Renewing a server during step 2 of a rotation would issue from the new authority, which terminals that are not yet renewed refuse. Once, `drain` just after a move used the old address.
- A late duplicate of a packet makes its path count as lagging for up to 3 s more, and such a path is no relay. In seed 8000944420801386 at `bc7ce1b9`, duplicates did that to every path, and two drained leaders that were then cut apart committed nothing for 5 s. TCP delivers no duplicates, but paths that really lag may do the same for 3 s.
- `--ttl 0s` and `--vote-timeout 0s` mean the defaults. The error of `lock --json` follows a job's unfinished line with no break.

These were refuted. The empty lists of a cluster that was wholly wiped let nobody in. A debit without a fence needs no holding back after a restore, which ends every lease.
An id clock that gains expires no id early, as `TestAnIDClockThatGainsExpiresNoIDEarly` shows.
