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

Version 3's fixes were timed in turn with the release before them, on one 32-core machine that ran nothing else. The peak ran for 10 s, with `--machines 6 --doors 32`, and no clean payment failed.

| Three runs each | p50, ms | p99, ms | Servers' µs for a commit |
|---|---|---|---|
| `small.yaml`, `62de3b6` | | 14.1; 16.3; 11.1 | 3,952; 4,023; 3,224 |
| `small.yaml`, `0a6a449`, before the wait for witnesses | | 16.6; 14.0; 11.5 | 3,972; 3,957; 3,423 |
| `peak.yaml`, `62de3b6` | 57; 40; 40 | 104; 65; 65 | 400; 423; 418 |
| `peak.yaml`, `0b704e7` | 55; 53; 47 | 91; 85; 75 | 440; 441; 432 |

The peak's first run of `62de3b6` waited 117 core-seconds for its host. By the medians, a payment now waits a third longer, and takes 5% more processor time. Between distant sites, [that wait costs far more](witnesses-lag-100-ms.md).

The fixes since `3733f8fe` cost nothing that the peak shows. It ran for 20 s in turns, with `--machines 6 --doors 32 --window 10s`, on one 32-core machine that ran nothing else. No clean payment failed. The first run waited 35 core-seconds for its host.

| Three runs each | p50, ms | p99 in the worst 10 s, ms | Servers' µs for a commit |
|---|---|---|---|
| `3733f8fe` | 49; 40; 38 | 121; 77; 82 | 409; 428; 428 |
| `b691ce73`, with all but the last few | 42; 40; 36 | 74; 70; 66 | 426; 431; 422 |

The fixes since `0403a984` were timed in the same way, but on a busy host. No clean payment failed. The waits vary too much to show any cost, and the worst run, which is not traced, is the newer code's.

| Three runs each | p50, ms | p99 in the worst 10 s, ms | Servers' µs for a commit | Core-seconds waited for the host, with the storm below |
|---|---|---|---|---|
| `0403a984` | 112; 47; 67 | 282; 87; 192 | 354; 422; 361 | 136; 15; 1,902 |
| `47e8937e`, with all but the last few | 52; 56; 73 | 117; 106; 1,419 | 416; 403; 387 | 16; 481; 127 |

`drill storm --full` followed each, to show what [a wider least window](one-mark-shuts-a-light-gateways-window.md) costs. Our limit of 400 s stopped five runs while they checked their histories, and the sixth was invalid. So that is not measured.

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

**Formats.** Version 1 was then unreleased, and changed: the rules, the rows, the log's records, the packets between servers and the backups. [No data carries over](earlier-release-backup-whole-but-unreadable.md) from `bc22278`, and none from `43b0987`.
The public API only gained fields, of which [a payment's digest](pending-call-told-of-other-terms.md) adds 34 bytes to each answer. But a plain `Await` [returns after about a second](plain-await-keeps-dead-waiters.md), and `settle --csv` has one more column. A stream may get [a second welcome](client-stranded-by-moves.md).

## Lost data

| Bug | State | A test |
|---|---|---|
| [abandoned-disk-returns](abandoned-disk-returns.md) | fixed | TestADiskThatComesBackAfterAnAcceptedLossIsSetAside (removed with `--accept-loss`) |
| [all-disks-go-back](all-disks-go-back.md) | partly fixed | `TestAShardOfOldDisksAnswersNoMemberWhileThePlaceOfItsBackupsIsAway` |
| [all-disks-old-serves-stale](all-disks-old-serves-stale.md) | fixed, for a shard that has witnesses | `TestAShardOfOldDisksAnswersNothingWhileTheOthersAreDown` |
| [backup-after-a-loss-that-no-link-shows](backup-after-a-loss-that-no-link-shows.md) | partly fixed; the rest is [all-disks-go-back](all-disks-go-back.md) | `TestABackupAfterALossThatNoLinkShowsLeavesTheEarlierOne` |
| [backup-at-a-held-link-other-currency](backup-at-a-held-link-other-currency.md) | fixed | `TestAuditsAndBackupsSeeALostAccountThatAPaymentCountsOn` |
| [backup-at-a-held-link-replaces-the-sound-one](backup-at-a-held-link-replaces-the-sound-one.md) | fixed | `TestABackupThatOwesACreditToALostAccountFails` |
| [backup-folder-not-synced](backup-folder-not-synced.md) | fixed | `TestABackupSyncsTheFoldersAboveItsOwn` |
| [backup-harms-the-earlier-one](backup-harms-the-earlier-one.md) | fixed | `TestAPassingErrorCostsTheEarlierBackupNothing` |
| [backup-of-a-lost-shard-replaces-the-sound-one](backup-of-a-lost-shard-replaces-the-sound-one.md) | fixed | `TestABackupOfShardsThatDisagreeFailsAndLeavesTheEarlierOne` |
| [backup-saves-the-wrong-shard](backup-saves-the-wrong-shard.md) | fixed | `TestNoServerIsTakenForTheOneThatHadItsAddress` |
| [backup-sorts-before-an-abandoned-life](backup-sorts-before-an-abandoned-life.md) | fixed | `TestAClusterThatWasEmptiedAndRestoredAgainComesBackInItsLastLife` |
| [blank-first-witnesses-speak-for-an-old-disk](blank-first-witnesses-speak-for-an-old-disk.md) | fixed | `TestFirstWitnessesSpeakForNoDiskUntilTheyHaveBeenMarked` |
| [blank-witness-stands-in-for-a-late-one](blank-witness-stands-in-for-a-late-one.md) | fixed | `TestNoMixOfVotersWithinTheBudgetForgetsAConfirmedEntry` |
| [born-child-is-emptied](born-child-is-emptied.md) | fixed | `TestABornShardsLastDiskIsKeptThoughItsParentGoesBack` |
| [busy-disks-still-cannot-be-salvaged](busy-disks-still-cannot-be-salvaged.md) | partly fixed; the rest is part of [disks-alone-cannot-be-salvaged](disks-alone-cannot-be-salvaged.md) | `TestTheLogIsHeldForTheNewestFallbackWithinItsBound` |
| [child-log-hole-after-birth](child-log-hole-after-birth.md) | fixed | `TestAChildWhoseLeaderDiesAtItsBirthLeavesNoHoleInItsShippedLog` |
| [longer-side-ends-each-trial](longer-side-ends-each-trial.md) | fixed | `TestALongerLogThatLacksAFloorLetsTheShorterOneBeElected` |
| [remembered-blank-witnesses-make-a-majority](remembered-blank-witnesses-make-a-majority.md) | fixed | `TestMostWitnessesAreBlankOnlyIfAllHaveAnsweredSinceTheLastWasFoundSo` |
| [vouch-covers-a-later-blank-witness](vouch-covers-a-later-blank-witness.md) | fixed | `TestAVouchCoversOnlyTheBlankWitnessesThatWereKnownAtTheElection` |
| [starved-cluster-never-elects](starved-cluster-never-elects.md) | open | none |
| [fork-that-costs-two-logs-needs-a-vouch](fork-that-costs-two-logs-needs-a-vouch.md) | open | `TestAShardNeedsNoVouchAfterAForkThatCostsMostLogs` has the part that is fixed |
| [copies-from-before-finish-skip-the-wait](copies-from-before-finish-skip-the-wait.md) | fixed | `TestAShardWaitsForThePlaceBeforeItsUpgradeIsFinished` |
| [full-new-disk-leaves-a-replica-stopped](full-new-disk-leaves-a-replica-stopped.md) | open | none |
| [copy-from-before-activation-passes](copy-from-before-activation-passes.md) | fixed | `TestACopyFromBeforeTheActivationIsRefused` |
| [copy-over-a-folder-wipes-the-ring](copy-over-a-folder-wipes-the-ring.md) | fixed | `TestACopyOverOneShardsFoldersCostsTheOtherShardsNothing` |
| [delete-pool-deletes-another-pool](delete-pool-deletes-another-pool.md) | fixed | see the entry |
| [deleted-log-passes-for-a-true-disk](deleted-log-passes-for-a-true-disk.md) | fixed | `TestReplicasWhoseLogsWereDeletedCountAsLost` |
| [disk-of-a-lost-life-wins](disk-of-a-lost-life-wins.md) | fixed | `TestTwoDisksOfAnEarlierLifeDoNotOutvoteTheThird` |
| [disks-alone-cannot-be-salvaged](disks-alone-cannot-be-salvaged.md) | partly fixed | `TestDisksWhoseLinksDisagreeNeedNoBackup` |
| [dormant-shards-talk](dormant-shards-talk.md) | fixed | `TestARestoredShardUsesNoLinkUntilItIsActivated` |
| [drop-last-sound-copy](drop-last-sound-copy.md) | fixed | `TestCopiesThatHaveDecayedAreReplacedBeforeADrop` |
| [earlier-life-disks-serve](earlier-life-disks-serve.md) | fixed | `TestDisksOfAnEarlierLifeDoNotServe` |
| [earlier-salvage-says-nothing-is-lost](earlier-salvage-says-nothing-is-lost.md) | fixed | `TestASalvageFromBeforeTheClusterRanAgainHasAllThatPrecedesItsTime` |
| [empty-disk-rejoins-on-a-forks-wrong-side](empty-disk-rejoins-on-a-forks-wrong-side.md) | fixed | `TestFiveReplicasElectNoForkThatTheWitnessesHaveBeaten` |
| [failed-fsync-believed-after-restart](failed-fsync-believed-after-restart.md) | fixed | `TestAnEntryWhoseSyncFailedIsDurableOnceItIsBelieved` |
| [failed-write-back-is-forgotten](failed-write-back-is-forgotten.md) | fixed | `TestNoSyncOfRowsSucceedsOnceAWriteHasBeenToldOfALostBlock` |
| [fallbacks-go-before-finish](fallbacks-go-before-finish.md) | fixed | `TestAReplicaWithNoLeaderIsNotAbreast` |
| [fence-goes-to-a-bare-mount-point](fence-goes-to-a-bare-mount-point.md) | fixed | `TestAMarkOnABareMountPointIsMadeAgain` |
| [fence-is-ignored-after-a-rotate](fence-is-ignored-after-a-rotate.md) | fixed | `TestAServerThatMissedARotationHonoursItsFence` |
| [fence-skips-the-place-in-from](fence-skips-the-place-in-from.md) | fixed | `TestTheMarkGoesToAnotherAddressOfThePlaceAndIsRemembered` |
| [flipped-length-passes-for-a-tear](flipped-length-passes-for-a-tear.md) | fixed | `TestNoFlippedBitInALastRecordsLengthPassesForATear` |
| [garbled-frame-passes-for-a-tear](garbled-frame-passes-for-a-tear.md) | fixed | `TestNoGarbageInALastRecordsFramePassesForATear` |
| [gateways-404-restores-an-older-backup](gateways-404-restores-an-older-backup.md) | fixed | `TestARequestThatFailsOnceIsRepeated` |
| [grown-cluster-cannot-be-restored](grown-cluster-cannot-be-restored.md) | fixed | `TestHoldsFromBeforeASplitAreExportedFromTheLogsOrTheRows` |
| [last-generation-ruins-backups](last-generation-ruins-backups.md) | fixed | `TestOneActivationCannotMakeEveryBackupUseless` |
| [later-lists-a-draw-before-its-hold](later-lists-a-draw-before-its-hold.md) | fixed | `TestRepeatingTheLaterPaymentsInOrderRestoresEveryBalance` |
| [later-lists-a-hold-before-its-money](later-lists-a-hold-before-its-money.md) | fixed | `TestRepeatingTheLaterPaymentsInOrderRestoresEveryBalance` |
| [later-omits-holds-across-a-split](later-omits-holds-across-a-split.md) | fixed | `TestHoldsFromBeforeASplitAreExportedFromTheLogsOrTheRows` |
| [later-out-of-order](later-out-of-order.md) | fixed | `TestRepeatingTheLaterPaymentsInOrderRestoresEveryBalance` |
| [leftover-deletes-what-was-set-aside](leftover-deletes-what-was-set-aside.md) | fixed | `TestWhatWasSetAsideOutlastsTheNext` |
| [lost-disk-that-answers-late-goes-uncounted](lost-disk-that-answers-late-goes-uncounted.md) | fixed | `TestASilentReplicaIsAwaitedIfABlankWitnessMayShareItsHost` |
| [lost-raise-leaves-its-hold-in-place](lost-raise-leaves-its-hold-in-place.md) | fixed | `TestAHoldIsNotKeptForADrawThatEndedBeforeTheActivation` |
| [machine-restored-with-its-memory](machine-restored-with-its-memory.md) | partly fixed: for a shard whose witnesses are on other machines | `TestAPeerShowsUpAMachineThatWentBackWithItsMemory` |
| [mark-is-not-left-once-the-place-is-back](mark-is-not-left-once-the-place-is-back.md) | fixed | `TestTheNewServersMarkAPlaceThatComesBack` |
| [mended-segment-leaves-older-backups-broken](mended-segment-leaves-older-backups-broken.md) | fixed | `TestASegmentThatIsStoredAgainMendsTheEarlierBackups` |
| [mirror-follows-a-fork](mirror-follows-a-fork.md) | fixed, with [mirror-still-follows-a-fork](mirror-still-follows-a-fork.md) | `TestAMirrorStopsAtAForkWithBothSides` |
| [mirror-follows-a-practice](mirror-follows-a-practice.md) | fixed | `TestAMirrorKeepsToAClusterThatIsNotMarked` |
| [mirror-skips-late-logs-for-a-backup-by-hand](mirror-skips-late-logs-for-a-backup-by-hand.md) | fixed | `TestAMirrorCopiesLogsThatComeLongAfterABackup` |
| [mirror-stands-still-without-logs](mirror-stands-still-without-logs.md) | fixed | `TestAMirrorCopiesBackupsWhileNoLogsCome` |
| [mirror-still-follows-a-fork](mirror-still-follows-a-fork.md) | fixed | `TestAMirrorStopsAtAForkThatNoLogStraddles` |
| [moves-empty-most-of-a-shard](moves-empty-most-of-a-shard.md) | fixed | `TestAMoveDoesNotCountOnAReplicaThatAnEarlierMoveWillEmpty` |
| [named-place-is-neither-watched-nor-marked](named-place-is-neither-watched-nor-marked.md) | fixed | `TestThePlaceThatIsNamedIsMarkedThoughTheFolderNamesNone` |
| [newest-log-file-deleted-passes-after-a-reboot](newest-log-file-deleted-passes-after-a-reboot.md) | fixed | `TestALogThatIsBehindItsRowsSaysSoAtEveryStart` |
| [noticed-loss-cannot-be-salvaged](noticed-loss-cannot-be-salvaged.md) | fixed | `TestDisksThatNoticedTheirLossAreSalvagedWithNoBackup` |
| [old-cluster-file-drops-the-witnesses](old-cluster-file-drops-the-witnesses.md) | fixed | `TestAnOlderFileTakesNoWitnessesAway` |
| [old-cluster-still-serves](old-cluster-still-serves.md) | partly fixed | `TestThePlaceShowsAnOldClusterRunningAndThenStopsIt` |
| [old-disk-then-lost-disk](old-disk-then-lost-disk.md) | fixed | `TestWithNoWitnessesAnOldDiskAndALostOneStopTheShard` |
| [old-disks-revive-a-moved-seat](old-disks-revive-a-moved-seat.md) | partly fixed | `TestTheLayoutOutlastsEitherOfItsFolders`, and its script |
| [old-disks-revive-a-moved-server](old-disks-revive-a-moved-server.md) | fixed | `TestAMovedServerOutlastsEitherFolderOfTheLayout` |
| [old-disks-splice-the-shipped-logs](old-disks-splice-the-shipped-logs.md) | fixed | `TestALogThatHasOutgrownTheLostOneIsNotJoinedToIt` |
| [old-key-logs-follow-the-new-backup](old-key-logs-follow-the-new-backup.md) | fixed | `TestALogWithOtherKeysCallsForABaseAndEndsWhatCanBeRestored` |
| [old-site-then-lost-site](old-site-then-lost-site.md) | fixed | `TestNoMixOfVotersWithinTheBudgetForgetsAConfirmedEntry` |
| [one-late-witness-lets-old-disks-elect](one-late-witness-lets-old-disks-elect.md) | fixed | `TestOneWitnessesObjectionStandsUntilMostHaveNone` |
| [open-order-shuts-out-its-successor](open-order-shuts-out-its-successor.md) | fixed | `TestALostOrderFollowsOneThatWaitsForItsVoter` |
| [passed-over-cluster-is-not-listed](passed-over-cluster-is-not-listed.md) | fixed | `TestALaterClusterThatIsPassedOverIsListedWithItsCancels` |
| [power-cut-while-a-compaction-waits](power-cut-while-a-compaction-waits.md) | refuted | `TestAPowerCutLosesNoEntryWhileACompactionIsPutOff` |
| [practice-in-the-live-place-becomes-real](practice-in-the-live-place-becomes-real.md) | fixed | `TestAPracticeNeitherSharesNorMarksThePlaceOfAClusterThatIsDown` |
| [proxys-page-passes-for-an-empty-listing](proxys-page-passes-for-an-empty-listing.md) | fixed | `TestAProxysPageIsNoAnswerOfTheStore` |
| [raised-order-shuts-out-its-successor](raised-order-shuts-out-its-successor.md) | fixed | `TestPaymentsThatHadOneOrderAtOnceAreNotBothRecorded` |
| [read-only-bundle-revives-a-moved-seat](read-only-bundle-revives-a-moved-seat.md) | fixed | `TestAServerFollowsNoMoveThatItsBundleCannotKeep` |
| [read-only-mirror-hides-the-first-place](read-only-mirror-hides-the-first-place.md) | fixed | `TestATakeoverFromAMirrorThatIsOnlyReadKeepsOrNamesWhatTheFirstPlaceHas` |
| [recover-marks-without-looking-again](recover-marks-without-looking-again.md) | fixed | `TestWhatTheOldServersShipDuringARestoreIsKept` |
| [recover-takes-expired-servers-for-stopped](recover-takes-expired-servers-for-stopped.md) | fixed | `TestRecoverTakesNoServerThatTakesConnectionsForStopped` |
| [refused-doors-hide-slow-uploads](refused-doors-hide-slow-uploads.md) | fixed | `TestARefusedConnectionIsProofOnlyOnThisMachine` |
| [regrown-grandchild-is-a-copy-of-its-forebear](regrown-grandchild-is-a-copy-of-its-forebear.md) | fixed | `TestARestoredClusterThatHasGrownIsSentToRecover` |
| [rejoined-old-disk-escapes-the-doubt](rejoined-old-disk-escapes-the-doubt.md) | fixed | `TestNoMixOfVotersWithinTheBudgetForgetsAConfirmedEntry` |
| [remounted-volume-hides-confirmed-payments](remounted-volume-hides-confirmed-payments.md) | fixed | `TestAServerLeavesFilesThatOthersHaveReplaced` |
| [repair-loses-what-waiting-keeps](repair-loses-what-waiting-keeps.md) | open | [its script](../../internal/lab/bugs/testdata/repair-loses-what-waiting-keeps/run) |
| [replaced-before-its-successor-exists](replaced-before-its-successor-exists.md) | fixed | `TestARestoreThatCannotWriteItsFolderLeavesTheOldOneUsable` |
| [replaced-server-forgets-its-mark](replaced-server-forgets-its-mark.md) | fixed | `TestTheMarkGoesToAnotherAddressOfThePlaceAndIsRemembered` |
| [replayed-order-shuts-out-its-successor](replayed-order-shuts-out-its-successor.md) | partly fixed | `TestRecordedOrdersAreNoDuplicatesOfEachOther` |
| [restore-by-hand-ignores-a-live-place](restore-by-hand-ignores-a-live-place.md) | fixed | `TestARestoreByHandWatchesItsPlaceAndMarksIt` |
| [restore-cannot-undo-old-disks](restore-cannot-undo-old-disks.md) | fixed | `TestEitherHistoryInAPlaceCanBeRestoredAndTheOtherIsExported` |
| [restore-drops-a-requested-key](restore-drops-a-requested-key.md) | fixed | `TestARestoreKeepsTheKeyOfAPendingRequestWithItsAuthority` |
| [restore-forgets-answers](restore-forgets-answers.md) | partly fixed | `TestARecordedAbortBinds` |
| [restore-goes-back-to-a-bad-archived-copy](restore-goes-back-to-a-bad-archived-copy.md) | fixed | `TestASoundCopyThatTheLogDoesNotNameMendsThoseThatItDoes` |
| [restore-refuses-a-third-releases-raise](restore-refuses-a-third-releases-raise.md) | fixed, and never released | `TestARecordedRaiseIsNotJudgedByNewerRules` |
| [restore-step-5-kills-lost-payments](restore-step-5-kills-lost-payments.md) | partly fixed; the rest is [restore-forgets-answers](restore-forgets-answers.md) | `TestLostPaymentsCommitAgainInTheOrderOfTheRestoresSteps` |
| [restore-step-6-pays-before-voids](restore-step-6-pays-before-voids.md) | fixed | `TestLostPaymentsCommitAgainInTheOrderOfTheRestoresSteps` |
| [restored-bit-flip-wins](restored-bit-flip-wins.md) | fixed | `TestPartOfTheRowsNeverPassesForAll` |
| [restored-cluster-backs-up-to-a-bare-mount-point](restored-cluster-backs-up-to-a-bare-mount-point.md) | fixed | `TestServersThatHaveYetToUseThePlaceTakeNoBareMountPoint` |
| [resumed-leader-forks-its-term](resumed-leader-forks-its-term.md) | fixed | `TestAResumedLeaderLosesNoEntry` |
| [resumed-witness-outvotes-a-true-one](resumed-witness-outvotes-a-true-one.md) | fixed | `TestNoMixOfVotersWithinTheBudgetForgetsAConfirmedEntry` |
| [root-that-writes-first-keeps-the-place](root-that-writes-first-keeps-the-place.md) | fixed | `TestRootDoesNotKeepTheServersFolderThatItMakes` |
| [roots-mark-stops-no-old-server](roots-mark-stops-no-old-server.md) | fixed | `TestWhatRootWritesBelongsToTheServersUser` |
| [salvage-believes-an-old-copy](salvage-believes-an-old-copy.md) | fixed | `TestAnOldCopyHasAllThatPrecedesTheReportedTime` |
| [salvage-drops-a-confirmed-tail](salvage-drops-a-confirmed-tail.md) | fixed | `TestATailThatALaterLeaderMayHaveReplacedIsKeptOrListed` |
| [salvage-drops-a-replica-that-never-moved](salvage-drops-a-replica-that-never-moved.md) | fixed | `TestADiskThatIsSaidToHaveMovedMayHaveTheBestLog` |
| [salvage-drops-what-an-unborn-child-has](salvage-drops-what-an-unborn-child-has.md) | fixed | `TestWhatOnlyAnUnbornChildHasIsKeptOrListed` |
| [salvage-keeps-the-longer-fork](salvage-keeps-the-longer-fork.md) | fixed | `TestDisksThatForkedKeepOneSideAndExportTheOther` |
| [salvage-without-a-child-goes-back-too-far](salvage-without-a-child-goes-back-too-far.md) | fixed | `TestWithoutAChildsDisksAllBeforeItsBirthIsKept` |
| [same-point-says-nothing-is-lost](same-point-says-nothing-is-lost.md) | fixed | `TestServersThatGoBackToTheirRestoredPointAreSentToRecover` |
| [second-recovery-says-nothing-is-lost](second-recovery-says-nothing-is-lost.md) | fixed | `TestEachRecoveryJudgesItsOwnPoint` |
| [second-restore-misses-its-leap](second-restore-misses-its-leap.md) | fixed | `TestASecondRestoreThatMissesADiskWithNoEntriesKeepsItsPayments` |
| [second-restore-shuts-out-a-listed-order](second-restore-shuts-out-a-listed-order.md) | fixed | `TestOrdersThatOneRestoreListedAreNoDuplicatesAfterTheNext` |
| [second-restore-voids-an-open-hold](second-restore-voids-an-open-hold.md) | fixed | `TestOnlyWhatTheLastClusterToKnowHadGivenUpIsListedAsLost` |
| [shard-serves-on-below-its-floors](shard-serves-on-below-its-floors.md) | fixed | `TestAShardStopsOnceItsWitnessesShowALoss` |
| [short-outage-hides-the-first-place](short-outage-hides-the-first-place.md) | fixed | `TestNoFailedRequestToTheFirstPlaceChangesATakeover` |
| [slow-bucket-hides-running-servers](slow-bucket-hides-running-servers.md) | fixed | `TestNoFailedRequestHidesRunningServers` |
| [slow-uploads-hide-running-servers](slow-uploads-hide-running-servers.md) | fixed | `TestAWatchOutlastsSlowUploads` |
| [snapshot-overwrites-a-true-disk](snapshot-overwrites-a-true-disk.md) | partly fixed | `TestATrueDiskKeepsItsLogThoughTheShardHasLongRunWithoutIt` |
| [spread-to-six-machines-gives-no-witnesses](spread-to-six-machines-gives-no-witnesses.md) | fixed | `TestASpreadGivesWitnessesThoughAReplicaDiesMeanwhile` |
| [stale-leftover-hides-a-lost-disk](stale-leftover-hides-a-lost-disk.md) | fixed | `TestTheLeftoverOfAMoveThatHasEndedHidesNoLoss` |
| [started-copy-passes-for-a-true-disk](started-copy-passes-for-a-true-disk.md) | fixed | `TestAnOldCopyHasAllThatPrecedesTheReportedTime` |
| [stopped-link-restarts-at-an-election](stopped-link-restarts-at-an-election.md) | fixed | `TestALinkIsNotFooledByNumbersThatAreGivenAgain` |
| [stray-file-deletes-live-rows](stray-file-deletes-live-rows.md) | fixed | `TestAFileBesideEachOfTheStoresChangesNothing` |
| [sync-marker-on-a-disk](sync-marker-on-a-disk.md) | fixed | `TestAnOldDiskIsNotProvenByASyncMarkerThatWentBackWithIt` |
| [takeover-ignores-logs-in-the-mirror](takeover-ignores-logs-in-the-mirror.md) | fixed | `TestAPracticeDoesNotEndTheMirrorOfARunningCluster` |
| [takeover-ignores-the-first-place](takeover-ignores-the-first-place.md) | fixed | `TestATakeoverKeepsWhatOnlyTheFirstPlaceHas` |
| [timed-out-hold-returns-after-a-restore](timed-out-hold-returns-after-a-restore.md) | fixed | `TestAHoldThatIsKeptEndsWithItsLastDrawAsThatWasFirstMade` |
| [true-disks-brought-back-in-turn-are-overwritten](true-disks-brought-back-in-turn-are-overwritten.md) | fixed | `TestATrueDiskKeepsItsLogAndStopsAShardThatLacksIt` |
| [two-old-disks-outrun-their-proof](two-old-disks-outrun-their-proof.md) | fixed | `TestAWitnessShowsUpTwoOldDisks` |
| [unmounted-archive-taken-for-the-real-one](unmounted-archive-taken-for-the-real-one.md) | fixed | `TestAnEmptyPlaceIsNotTakenForTheOneThatWasUsed` |
| [unmounted-share-swallows-the-backups](unmounted-share-swallows-the-backups.md) | fixed | `TestABareMountPointIsNotTakenForThePlaceOfTheBackups` |
| [unreadable-disk-is-left-out-of-a-recovery](unreadable-disk-is-left-out-of-a-recovery.md) | fixed | `TestAFileOfADiskThatCannotBeReadStopsASalvage` |
| [voided-raise-revives-its-hold-after-a-restore](voided-raise-revives-its-hold-after-a-restore.md) | fixed | `TestAHoldAndItsRaisesAreKeptOnlyForADrawThatStands` |
| [voids-first-kills-lost-draws](voids-first-kills-lost-draws.md) | fixed | `TestRepeatingTheLaterPaymentsInOrderRestoresEveryBalance` |
| [vouch-for-a-damaged-last-record](vouch-for-a-damaged-last-record.md) | partly fixed; the rest is [vouch-is-believed](vouch-is-believed.md) | `TestADamagedLastRecordLosesNothingWithOrWithoutAVouch` |
| [vouch-forgets](vouch-forgets.md) | fixed | `TestATrueVouchLosesNothing` |
| [vouch-is-believed](vouch-is-believed.md) | partly fixed: a true disk that returns stops the shard | `TestATrueDiskKeepsItsLogAndStopsAShardThatLacksIt` |
| [withdrawn-replicated-still-drops-history](withdrawn-replicated-still-drops-history.md) | fixed | `TestNoFileIsDroppedForAPlaceThatIsNoLongerCalledReplicated` |
| [witnesses-lag-100-ms](witnesses-lag-100-ms.md) | partly fixed: while most witnesses are in reach | `TestAShardWhoseDisksAllGoBackJustAfterAPaymentRefusesToRun` |

## Wrong answers

| Bug | State | A test |
|---|---|---|
| [abort-shows-a-closing-early](abort-shows-a-closing-early.md) | fixed | `TestNoCreditCommitsAfterAnAbortHasShownTheAccountAsClosing` |
| [aborted-order-still-a-duplicate](aborted-order-still-a-duplicate.md) | fixed | `TestAnAbortIsToldOnlyWhenItsOrderOrItsRefundIsFree` |
| [aborted-raise-frees-a-tills-daily-count](aborted-raise-frees-a-tills-daily-count.md) | fixed | `TestAHoldThatCanBeCapturedStaysCountedThoughItsRaiseAborts` |
| [accepted-loss-forks-feed-and-export](accepted-loss-forks-feed-and-export.md) | fixed | `TestASalvageGivesNoTokenAndNoCursorTwice` |
| [accepted-loss-prolongs-an-ended-turn](accepted-loss-prolongs-an-ended-turn.md) | fixed | `TestATurnThatAnAcceptedLossEndsIsNotProlonged` |
| [activate-advises-a-choice-in-one-backup](activate-advises-a-choice-in-one-backup.md) | fixed | `TestTheWayBackToTheSamePointChoosesOnlyInAPlace` |
| [acts-redates-a-repeated-revocation](acts-redates-a-repeated-revocation.md) | fixed | `TestARepeatedCallKeepsTheTimeOfItsFirstRecord` |
| [acts-skipped-after-restore](acts-skipped-after-restore.md) | fixed | `TestACursorOfTheRecordOfActsIsRefusedInAnotherLife` |
| [admit-takes-an-unannounced-generation](admit-takes-an-unannounced-generation.md) | fixed | `TestRecoverTakesAListOfTheRevokedAfterTheTerminalsAreIn` |
| [another-members-cursor-skips-postings](another-members-cursor-skips-postings.md) | fixed | `TestAFeedRefusesAnotherMembersCursor` |
| [audit-passes-a-held-link](audit-passes-a-held-link.md) | fixed | `TestAuditsAndBackupsSeeALostAccountThatAPaymentCountsOn` |
| [audit-passes-an-empty-place](audit-passes-an-empty-place.md) | fixed | `TestAFullAuditFailsUntilANewPlaceIsFilled` |
| [backup-keeps-a-rewritten-segment](backup-keeps-a-rewritten-segment.md) | fixed | `TestABackupKeepsNoSegmentThatAnUnfinishedOneWroteAgain` |
| [backup-layout-not-raised-again](backup-layout-not-raised-again.md) | fixed | `TestABackupFromBeforeTheLinksChangedIsRefused` |
| [backup-stuck-on-decayed-place](backup-stuck-on-decayed-place.md) | fixed | `TestABackupGetsPastOneDecayedPlace` |
| [bad-run-opens-other-accounts](bad-run-opens-other-accounts.md) | fixed | `TestABadRunOfAccountsOpensNothing` |
| [balanced-till-tries-too-few-doors](balanced-till-tries-too-few-doors.md) | fixed | `TestTillsBehindABalancerSoonFindTheOneDoorThatServes` |
| [bank-books-a-commit-as-aborted](bank-books-a-commit-as-aborted.md) | fixed | `TestABanksRecordsAgreeWithARestoredCluster` |
| [bank-declines-a-restored-payment](bank-declines-a-restored-payment.md) | fixed | `TestABanksRecordsAgreeWithARestoredCluster` |
| [bank-reads-terms-it-never-asked-for](bank-reads-terms-it-never-asked-for.md) | fixed | `TestABankBooksACommitThatItHadInDoubtUnderAnotherDigest` |
| [bank-signs-a-sale-as-a-refund](bank-signs-a-sale-as-a-refund.md) | fixed | `TestABanksGatewaySignsOnlyWhatTheBankApprovedWhicheverDoorIsKilled` |
| [bucket-error-page-makes-servers-seem-down](bucket-error-page-makes-servers-seem-down.md) | fixed | `TestAnErrorQuotesAPageAsOneShortLineOfUTF8` |
| [capture-of-unproposed-id](capture-of-unproposed-id.md) | fixed | `TestACaptureOfAnAuthorisationThatWasVoidedBeforeItArrivedIsAborted` |
| [captured-hold-proves-that-nothing-was-paid](captured-hold-proves-that-nothing-was-paid.md) | fixed | `TestAHoldThatHasAbortedSaysWhatWasDrawnOnIt` |
| [changes-refuses-a-new-clusters-place](changes-refuses-a-new-clusters-place.md) | fixed | `TestAReaderThatIsEarlyWaitsForTheFirstBackups` |
| [check-only-opens-accounts-on-an-old-server](check-only-opens-accounts-on-an-old-server.md) | fixed | its script |
| [clocks-behind-past-their-midnight-begin-a-day](clocks-behind-past-their-midnight-begin-a-day.md) | fixed | `TestNoLeapFromAnEarlierDateEndsTheDay` |
| [clocks-put-right-begin-a-day](clocks-put-right-begin-a-day.md) | fixed | `TestClocksThatWereBehindBeginNoDayWhenTheyArePutRight` |
| [closed-account-credited-after-a-loss](closed-account-credited-after-a-loss.md) | fixed | TestAClosedAccountGetsNoMoneyAfterALossForgotItsReopening (removed with `--accept-loss`) |
| [closed-account-said-to-be-open](closed-account-said-to-be-open.md) | fixed | `TestOpeningAClosedAccountDoesNotSayThatItIsOpen` |
| [closed-pipe-hides-a-missing-shard](closed-pipe-hides-a-missing-shard.md) | fixed | `TestAMissingShardIsReportedThoughTheReaderHasGone` |
| [closing-answer-hides-a-credit](closing-answer-hides-a-credit.md) | fixed | `TestAnAnswerThatWaitedForAClosingHasEveryCredit` |
| [committed-then-expired](committed-then-expired.md) | fixed | `TestAPaymentFromBeforeTheFirstActivationIsLostAndNotExpired` |
| [confinement-show-hides-a-partial-suspension](confinement-show-hides-a-partial-suspension.md) | fixed | `TestASuspensionThatMissedAShardIsNotShownAsWhole` |
| [copier-keeps-lost-segments](copier-keeps-lost-segments.md) | fixed | TestSegmentsThatWereCopiedForALostSnapshotAreSetAside (removed with `--accept-loss`) |
| [credit-after-a-read-showed-closing](credit-after-a-read-showed-closing.md) | fixed | `TestAClosingIsConfirmedOnlyWhenEveryShardHasHeard` |
| [credit-after-closing-was-confirmed](credit-after-closing-was-confirmed.md) | fixed | `TestNoCreditIsProposedAndCommittedAfterAClosingWasConfirmed` |
| [cursor-from-after-a-grow-is-malformed](cursor-from-after-a-grow-is-malformed.md) | fixed | `TestACursorFromAfterASplitThatWasUndoneIsLost` |
| [day-begins-after-clocks-are-right](day-begins-after-clocks-are-right.md) | fixed | `TestADayThatWrongClocksBeganEndsAtTheTrueMidnight` |
| [dead-replicas-clock-kept](dead-replicas-clock-kept.md) | fixed | `TestADeadReplicasClockIsForgotten` |
| [deadlines-gain-time-at-elections](deadlines-gain-time-at-elections.md) | fixed | `TestLateReadingsOfClocksMoveNoDeadline` |
| [delegates-version-wraps](delegates-version-wraps.md) | fixed | `TestAnOpeningCanBeRepeatedAfterTheDelegatesVersionHasWrapped` |
| [delete-of-a-leased-lock-succeeds](delete-of-a-leased-lock-succeeds.md) | fixed | See the entry |
| [distant-console-says-no-payment-is-open](distant-console-says-no-payment-is-open.md) | fixed | `TestAServerThatIsNearEnoughToBeUpIsSurveyed` |
| [ditto-marks-between-tabs-pay-a-stranger](ditto-marks-between-tabs-pay-a-stranger.md) | fixed | `TestNoRowIsLeftOutInSilence` |
| [door-that-missed-a-grow-hides-postings](door-that-missed-a-grow-hides-postings.md) | fixed | `TestADoorThatMissedAGrowthRefusesUntilItHasTheFile` |
| [doubled-slash-hides-the-backups](doubled-slash-hides-the-backups.md) | fixed | `TestADoubledSlashInAPrefixMeansOne` |
| [drawn-hold-stays-lost-though-listed](drawn-hold-stays-lost-though-listed.md) | open | [its script](../../internal/lab/bugs/testdata/drawn-hold-stays-lost-though-listed/run) |
| [earlier-release-backup-whole-but-unreadable](earlier-release-backup-whole-but-unreadable.md) | fixed | `TestABackupFromBeforeTheRowsChangedIsRefused` |
| [empty-flag-taken-for-default](empty-flag-taken-for-default.md) | fixed | `TestAnEmptyFlagIsNotTakenForItsDefault` |
| [end-lease-succeeds-with-a-wrong-token](end-lease-succeeds-with-a-wrong-token.md) | fixed | see the entry |
| [every-shard-accepts-a-loss](every-shard-accepts-a-loss.md) | fixed | TestAPeriodThatAnAcceptedLossOpensAgainIsMarked (removed with `--accept-loss`) |
| [example-gateway-authorised](example-gateway-authorised.md) | fixed | `TestTheGatewayAgreesWithAnAuthorisationThatIsCaptured` |
| [exit-1-for-a-committed-payment](exit-1-for-a-committed-payment.md) | fixed | `TestAPaymentThatCommitsNeverExitsAsRefused` |
| [export-and-rotate-not-synced](export-and-rotate-not-synced.md) | fixed | `TestExportAndRotateSyncTheirLastStep` |
| [export-claims-payments-that-it-lacks](export-claims-payments-that-it-lacks.md) | fixed | see the entry |
| [export-drops-a-shard-after-second-activate](export-drops-a-shard-after-second-activate.md) | fixed | `TestAnExportHasEveryShardAfterAnActivationThatMissedOne` |
| [export-folder-keeps-lost-history](export-folder-keeps-lost-history.md) | fixed | `TestAnExportRefusesAFolderWithSegmentsThatWereLost` |
| [export-gives-undone-payments-after-a-restore](export-gives-undone-payments-after-a-restore.md) | fixed | `TestARestoredClusterShowsInTheArchiveThoughItHasInheritedNoSegment` |
| [export-has-holes-after-a-split](export-has-holes-after-a-split.md) | fixed | `TestPostingsThatBothHalvesSealAreExportedOnceAndAsSoonAsEitherHas` |
| [export-lacks-old-postings](export-lacks-old-postings.md) | fixed | `TestAnExportSaysHowFarEachShardIsComplete` |
| [export-marks-ordinary-postings-as-refunds](export-marks-ordinary-postings-as-refunds.md) | fixed | `TestNullsAreExactWhateverRunsTheyComeIn` |
| [export-of-a-child-first-drops-postings](export-of-a-child-first-drops-postings.md) | fixed | `TestPostingsThatBothHalvesSealAreExportedOnceAndAsSoonAsEitherHas` |
| [export-of-lost-history](export-of-lost-history.md) | fixed | `TestAnExportAfterASecondRestoreHasNothingThatWasLost` |
| [export-passes-a-missing-shard](export-passes-a-missing-shard.md) | fixed | `TestAnExportRefusesAPlaceThatLacksAWholeShard` |
| [export-skips-missing-segment](export-skips-missing-segment.md) | fixed | `TestAnExportOfAReplicasFolderRefusesAGap` |
| [export-takes-a-wrong-shard](export-takes-a-wrong-shard.md) | fixed | `TestAnExportRefusesTheWrongShard` |
| [export-to-an-older-folder-drops-postings](export-to-an-older-folder-drops-postings.md) | fixed | `TestPostingsThatBothHalvesSealAreExportedOnceAndAsSoonAsEitherHas` |
| [failover-had-violations-of-unknown-kind](failover-had-violations-of-unknown-kind.md) | open, as a suspect | `TestATemporaryHistoryIsKeptOnlyIfItHasViolations` |
| [feed-cursor-after-restore](feed-cursor-after-restore.md) | fixed | `TestACursorHoldsAcrossARestoreOnlyWithinTheBackup` |
| [file-of-accounts-cut-at-a-comma](file-of-accounts-cut-at-a-comma.md) | fixed | `TestAFileThatMayMeanSomethingElseIsRefused` |
| [find-believes-strangers-account](find-believes-strangers-account.md) | fixed | `TestFindIsNotFooledByAnUnaskedDelegation` |
| [first-date-taken-for-none](first-date-taken-for-none.md) | fixed | `TestADateThatIsGivenIsNeverTakenForNone` |
| [fresh-id-expired-after-outage](fresh-id-expired-after-outage.md) | fixed | `TestAnIdleStreamIsToldWhenTheIDClockLeaps` |
| [fresh-id-stale-after-a-pause](fresh-id-stale-after-a-pause.md) | fixed | `TestATimeThatLayUnreadWhileTheMachineWasSuspendedIsNotFresh` |
| [full-audit-passes-deleted-segments](full-audit-passes-deleted-segments.md) | fixed | `TestAnAuditDoesNotReadAFileThatHasBeenRemoved` |
| [gateway-role-is-that-of-the-first-connection](gateway-role-is-that-of-the-first-connection.md) | fixed | `TestEachConnectionHasTheRoleInItsOwnCertificate` |
| [gateway-takes-anothers-prepare-for-its-own](gateway-takes-anothers-prepare-for-its-own.md) | fixed | `TestAGatewayDoesNotTakeAnothersPrepareForItsOwn` |
| [generation-given-twice](generation-given-twice.md) | partly fixed | `TestThePlaceRefusesAGenerationThatWasGiven` |
| [get-order-gives-a-payment-that-freed-it](get-order-gives-a-payment-that-freed-it.md) | fixed | `TestAnOrdersAbortedPaymentIsGivenOnlyIfItStillHasTheOrder` |
| [grant-that-ran-out-unheard](grant-that-ran-out-unheard.md) | fixed | `TestAWaiterIsToldThatItsLeaseMayHaveRunOutUnheard` |
| [hash-row-with-quoted-commas-is-not-paid](hash-row-with-quoted-commas-is-not-paid.md) | fixed | `TestNoRowIsLeftOutInSilence` |
| [heading-names-another-currency](heading-names-another-currency.md) | fixed | `TestAHeadingsCurrencySignMustBeThePayers` |
| [held-answer-below-its-floor](held-answer-below-its-floor.md) | fixed | `TestAnAnswerThatWaitedForAClosingIsNotShownBelowItsFloor` |
| [holds-show-nothing-left-before-finish](holds-show-nothing-left-before-finish.md) | fixed | `TestAHoldOfVersion1HasAllOfItsDebitLeft` |
| [idle-till-makes-lost-ids](idle-till-makes-lost-ids.md) | fixed | `TestATillThatIsCutOffAcrossARestoreMakesNoIDFromTheGap` |
| [interrupted-payroll-lists-a-paid-line-as-aborted](interrupted-payroll-lists-a-paid-line-as-aborted.md) | fixed | `TestARepeatThatIsCutShortCallsNoPaidLineAborted` |
| [job-of-many-processes-outlives-its-lease](job-of-many-processes-outlives-its-lease.md) | fixed | `TestALargeJobIsKilledEarlierOnceItsLeaseIsOverdue` |
| [keys-wait-passes-at-once](keys-wait-passes-at-once.md) | fixed | `TestTheWaitsOfARotationWaitForAnOperatorWithItsOwnFolder` |
| [kill-waits-for-threads](kill-waits-for-threads.md) | fixed, the last of it with [lock-job-outlives-both-processes](lock-job-outlives-both-processes.md) | `TestAProcessIsKilledBeforeItsThreadsAreRead` |
| [known-abort-commits-after-a-restore](known-abort-commits-after-a-restore.md) | fixed | `TestARecordedAbortBinds` |
| [largest-max-hold-ends-leases-at-once](largest-max-hold-ends-leases-at-once.md) | fixed | `TestEveryLimitButACallersHasAMaximum` |
| [last-drain-exits-as-refused](last-drain-exits-as-refused.md) | fixed | `TestADrainThatTookEffectIsNoRefusalThoughNobodyTakesOver` |
| [late-capture-after-restore](late-capture-after-restore.md) | fixed | `TestALateCaptureOfAnAuthorisationFromTheBackupMarksItsPeriod` |
| [late-no-lets-an-old-sale-be-refunded-twice](late-no-lets-an-old-sale-be-refunded-twice.md) | fixed, from version 4 | `TestALateNoLeavesASaleOfVersion1ToBeRecounted` |
| [late-no-to-a-hold-exits-as-a-success](late-no-to-a-hold-exits-as-a-success.md) | fixed | `TestANoThatStopsNothingIsNoSuccess` |
| [late-replica-keeps-its-term](late-replica-keeps-its-term.md) | fixed | `TestAReplicaThatIsRestoredLateTakesTheOthersLifeAndTerm` |
| [late-restored-replica-passes-for-a-loss](late-restored-replica-passes-for-a-loss.md) | fixed | `TestAReplicaThatIsRestoredLateTakesTheOthersLifeAndTerm` |
| [leading-zero-pays-another-account](leading-zero-pays-another-account.md) | fixed | `TestEveryIntegerFlagIsDecimal` |
| [lease-granted-twice-across-a-loss](lease-granted-twice-across-a-loss.md) | partly fixed; the rest is [restore-forgets-answers](restore-forgets-answers.md) | `TestASalvageGivesNoTokenAndNoCursorTwice` |
| [lease-granted-twice-across-a-restore](lease-granted-twice-across-a-restore.md) | partly fixed; the rest is [restore-forgets-answers](restore-forgets-answers.md) | `TestNoLeaseIsGrantedUntilThoseOfTheLostLifeHaveEnded` |
| [line-that-begins-with-a-hash-is-not-paid](line-that-begins-with-a-hash-is-not-paid.md) | fixed | `TestNoRowIsLeftOutInSilence` |
| [list-flag-drops-all-but-its-first-line](list-flag-drops-all-but-its-first-line.md) | fixed | `TestNoListFlagDropsALine` |
| [listed-capture-takes-the-voided-rest](listed-capture-takes-the-voided-rest.md) | fixed | `TestAHoldThatIsKeptEndsWithItsLastDrawAsThatWasFirstMade` |
| [lists-stop-at-200-in-silence](lists-stop-at-200-in-silence.md) | fixed | `TestAListOfAuthorisationsIsWhole` |
| [lock-exits-0-after-its-lease-was-ended](lock-exits-0-after-its-lease-was-ended.md) | fixed | `TestALockThatIsPausedPastItsLeaseReportsAFinishedJob` |
| [lock-exits-0-after-its-right-was-taken](lock-exits-0-after-its-right-was-taken.md) | fixed | `TestALockThatHasLostItsRightStillLearnsWhetherItsLeaseHeld` |
| [lock-hides-an-ended-lease](lock-hides-an-ended-lease.md) | fixed, unless `tollgate` itself sleeps past the lease | `TestALockThatCannotLearnWhetherItsLeaseLastedSaysSo` |
| [lock-job-outlives-both-processes](lock-job-outlives-both-processes.md) | fixed | `TestLockLeavesNothingRunningUnderTheNextHolder` |
| [lock-job-outlives-process-limit](lock-job-outlives-process-limit.md) | fixed | `TestASupervisorNeedsNoNewThreadOnceItsJobHasStarted` |
| [lock-job-outruns-the-kill](lock-job-outruns-the-kill.md) | fixed | `TestLockKillsAJobThatKeepsChangingItsProcess` |
| [lock-misses-hidden-daemons](lock-misses-hidden-daemons.md) | fixed, the last of it with [lock-job-outlives-both-processes](lock-job-outlives-both-processes.md) | `TestAChildThatProcHidesIsStillFound` |
| [lock-reads-another-namespaces-proc](lock-reads-another-namespaces-proc.md) | fixed | `TestAnotherNamespacesProcIsRefused` |
| [lock-says-stopped-of-a-finished-job](lock-says-stopped-of-a-finished-job.md) | fixed, if the cluster can be asked in time | `TestALockThatIsPausedPastItsLeaseReportsAFinishedJob` |
| [loss-in-a-rehearsal-begins-no-life](loss-in-a-rehearsal-begins-no-life.md) | fixed | `TestALossThatIsAcceptedInARehearsalBeginsALife` |
| [lost-life-wins-one-shard](lost-life-wins-one-shard.md) | fixed | `TestARestoreThatMissesOneDiskWaitsForIt` |
| [marked-place-gives-a-generation-twice](marked-place-gives-a-generation-twice.md) | fixed | `TestTheFirstPlaceHearsOfATakeoversGeneration` |
| [merchant-agrees-despite-a-later-lost-period](merchant-agrees-despite-a-later-lost-period.md) | fixed | `TestMerchantReportsAnOrderOfALaterPeriodThatARestoreLost` |
| [merchant-agrees-with-a-lost-period](merchant-agrees-with-a-lost-period.md) | fixed | `TestMerchantReconcilesItsOrdersWithASettlement` |
| [merchant-agrees-with-an-order-it-never-got](merchant-agrees-with-an-order-it-never-got.md) | fixed | `TestMerchantReconcilesItsOrdersWithASettlement` |
| [merchant-keeps-a-refused-price](merchant-keeps-a-refused-price.md) | fixed | `TestMerchantReconcilesItsOrdersWithASettlement` |
| [missed-shard-after-a-failed-activation](missed-shard-after-a-failed-activation.md) | fixed | `TestARestoreThatMissedAShardIsNotActivatedAfterAnActivationWithNoAnswer` |
| [move-before-an-election-moves-nothing](move-before-an-election-moves-nothing.md) | fixed | `TestAMoveAsksForTheVersionOnceTheShardIsReady` |
| [move-takes-a-late-answer-for-an-outage](move-takes-a-late-answer-for-an-outage.md) | fixed | `TestAMoveOutlastsAMomentInWhichTheLeadCannotBePassedOn` |
| [negative-transfer-pays-the-other-way](negative-transfer-pays-the-other-way.md) | fixed | `TestANegativeAmountMovesNothing` |
| [new-keys-ask-for-a-restart](new-keys-ask-for-a-restart.md) | fixed | `TestOnlyDroppingAllRecipientsWaitsForARestart` |
| [node-consent-bypassed-by-strings](node-consent-bypassed-by-strings.md) | fixed | See the entry |
| [node-drops-a-fence-that-is-no-list](node-drops-a-fence-that-is-no-list.md) | fixed | See the entry |
| [node-drops-unknown-fields](node-drops-unknown-fields.md) | fixed | see the entry |
| [node-ends-a-long-lease-at-once](node-ends-a-long-lease-at-once.md) | fixed | see the entry |
| [node-lease-after-suspension](node-lease-after-suspension.md) | fixed | See the entry |
| [node-lease-follows-a-reused-object](node-lease-follows-a-reused-object.md) | fixed | see the entry |
| [node-same-id-denies-its-own-payment](node-same-id-denies-its-own-payment.md) | fixed | see the entry |
| [null-amount-captures-the-whole-hold](null-amount-captures-the-whole-hold.md) | fixed | see the entry |
| [null-pays-outright](null-pays-outright.md) | fixed | `TestNoCallThatChangesAnythingTakesANullOrAnUnknownKey` |
| [old-command-backs-up-an-upgraded-cluster](old-command-backs-up-an-upgraded-cluster.md) | fixed | `TestTheOldReleaseTakesNoBackupOfAnUpgradedCluster` |
| [old-copy-passes-for-ninety-seconds](old-copy-passes-for-ninety-seconds.md) | fixed, with [salvage-believes-an-old-copy](salvage-believes-an-old-copy.md) | `TestAnOldCopyHasAllThatPrecedesTheReportedTime` |
| [old-payroll-calls-a-paid-line-lost](old-payroll-calls-a-paid-line-lost.md) | fixed | `TestTheSecondReleasesRecordGoesOn` |
| [older-raise-takes-a-paid-order](older-raise-takes-a-paid-order.md) | fixed | `TestARaiseFromVersion2TakesNoOrderThatAnotherPaymentHasPaid` |
| [one-bad-server-refuses-new-clients](one-bad-server-refuses-new-clients.md) | fixed | See the entry |
| [one-clock-behind-moves-deadlines](one-clock-behind-moves-deadlines.md) | partly fixed | `TestOneWrongClockMovesNoDeadlineWhileAReplicaStaysDown` |
| [one-vote-is-kept-as-two](one-vote-is-kept-as-two.md) | fixed | see the entry |
| [open-period-read-too-soon](open-period-read-too-soon.md) | fixed | `TestNoPeriodIsSaidToBeOpenUntilItIsOnEveryShard` |
| [order-of-two-lives-is-paid-twice](order-of-two-lives-is-paid-twice.md) | fixed | `TestPaymentsThatHadOneOrderAtOnceAreNotBothRecorded` |
| [other-endpoint-passes-for-one-place](other-endpoint-passes-for-one-place.md) | fixed | `TestDigestsDifferOnlyWhereTheBackupsDo` |
| [outage-exits-as-an-answer](outage-exits-as-an-answer.md) | fixed | `TestAnOutageDoesNotExitAsAnAnswer` |
| [paid-into-a-closed-period](paid-into-a-closed-period.md) | fixed | `TestAPeriodIsSaidToBeClosedOnlyWhenEveryShardHasClosedIt` |
| [part-captured-order-is-paid-twice](part-captured-order-is-paid-twice.md) | fixed | `TestPaymentsThatHadOneOrderAtOnceAreNotBothRecorded` |
| [pause-at-an-election-pays-an-order-twice](pause-at-an-election-pays-an-order-twice.md) | fixed | `TestAStampThatLagsTakesTheIDClockNoFurther` |
| [paused-cluster-pays-before-its-mark](paused-cluster-pays-before-its-mark.md) | fixed, as far as the place answers within 3 s | `TestLeadersWaitForAFreshLookAfterAStartOrAPause` |
| [pay-all-sends-terms-changed-after-the-call](pay-all-sends-terms-changed-after-the-call.md) | fixed | see the entry |
| [payroll-column-hides-its-currency](payroll-column-hides-its-currency.md) | fixed | `TestAPayrollThatMentionsAnotherCurrencyIsRefused` |
| [payroll-cuts-a-whole-amount-before-words](payroll-cuts-a-whole-amount-before-words.md) | fixed | `TestAnAmountIsNotCutBeforeItsCurrency` |
| [payroll-cuts-an-amount-before-a-dash](payroll-cuts-an-amount-before-a-dash.md) | fixed | `TestAnAmountIsNotCutBeforeItsCurrency` |
| [payroll-cuts-an-amount-before-a-word](payroll-cuts-an-amount-before-a-word.md) | fixed | `TestAnAmountIsNotCutBeforeItsCurrency` |
| [payroll-cuts-an-amount-before-other-words](payroll-cuts-an-amount-before-other-words.md) | fixed | `TestAnAmountIsNotCutBeforeItsCurrency` |
| [payroll-drops-a-name-as-a-currency](payroll-drops-a-name-as-a-currency.md) | fixed | `TestANameThatIsAlsoACurrencysIsKeptAsTheReference` |
| [payroll-ignores-a-formatted-payer](payroll-ignores-a-formatted-payer.md) | fixed | `TestAPayerIsReadHoweverItIsFormatted` |
| [payroll-in-cents-is-paid-in-euros](payroll-in-cents-is-paid-in-euros.md) | fixed | `TestATitleThatScalesTheAmountsIsRefused` |
| [payroll-in-euro-cents-is-paid-in-euros](payroll-in-euro-cents-is-paid-in-euros.md) | fixed | `TestATitleThatScalesTheAmountsIsRefused` |
| [payroll-paid-twice-after-a-restore](payroll-paid-twice-after-a-restore.md) | fixed | `TestAfterARestoreARoundThatLackedFundsPaysNobody` |
| [payroll-pays-one-foreign-line](payroll-pays-one-foreign-line.md) | fixed | `TestOneLineAmongOthersCanNameACurrency` |
| [payroll-pays-roubles-as-euros](payroll-pays-roubles-as-euros.md) | fixed | `TestAPayrollThatMentionsAnotherCurrencyIsRefused` |
| [payroll-pays-u-s-dollars-as-canadian](payroll-pays-u-s-dollars-as-canadian.md) | fixed | `TestOneCountrysDollarIsNotAnothers` |
| [payroll-pays-us-dollars-as-pesos](payroll-pays-us-dollars-as-pesos.md) | fixed | `TestOneCountrysDollarIsNotAnothers` |
| [payroll-reports-references-that-it-dropped](payroll-reports-references-that-it-dropped.md) | fixed | `TestAColumnThatIsAddedIsDroppedOnlyFromAPayrollThatHasBegun` |
| [payroll-rewrites-references](payroll-rewrites-references.md) | fixed | `TestAReferenceIsPaidAsItIsWritten` |
| [payroll-saved-again-is-paid-twice](payroll-saved-again-is-paid-twice.md) | fixed | `TestRunsThatOverlapSendTheSameIDs` |
| [payroll-takes-a-currency-for-a-reference](payroll-takes-a-currency-for-a-reference.md) | fixed | `TestAColumnIsUsedForWhatItIsOrRefusedByName` |
| [payrolls-of-two-releases-pay-twice](payrolls-of-two-releases-pay-twice.md) | fixed | `TestAPayrollOfTheSecondReleaseIsNeitherJoinedNorRefused` |
| [pending-call-told-of-other-terms](pending-call-told-of-other-terms.md) | partly fixed; the rest is [restore-forgets-answers](restore-forgets-answers.md) | `TestAPendingPayIsNotToldTheOutcomeOfOtherTerms` |
| [percent-column-is-paid](percent-column-is-paid.md) | fixed | `TestAHeadingOfMoneyWithAnUnknownSignIsRefused` |
| [proposers-vote-ignores-its-consent](proposers-vote-ignores-its-consent.md) | fixed | `TestASlipOnTheCommandLineMovesNoMoney` |
| [raise-before-finish-drops-an-unpaid-credit](raise-before-finish-drops-an-unpaid-credit.md) | fixed | `TestNoAttemptAtARaiseDropsAFeeBecauseAnotherIsPending` |
| [raise-pays-the-fee-twice](raise-pays-the-fee-twice.md) | fixed | `TestARaiseHasTheFeeOnlyUntilACaptureHasPaidIt` |
| [raised-order-is-paid-twice](raised-order-is-paid-twice.md) | fixed | `TestARaiseFromVersion2HasItsOrder` |
| [ready-with-an-expired-certificate](ready-with-an-expired-certificate.md) | fixed | `TestAServerWhoseCertificateHasExpiredIsNotReady` |
| [recover-brings-an-abandoned-life-back](recover-brings-an-abandoned-life-back.md) | fixed | `TestALifeThatASecondRestoreGaveUpIsNotTakenUnasked` |
| [refunds-before-upgrade-uncounted](refunds-before-upgrade-uncounted.md) | fixed | `TestRefundsFromVersion1CountAfterTheUpgrade` |
| [rehearsal-takes-over-the-context](rehearsal-takes-over-the-context.md) | fixed | `TestARehearsalLeavesTheCurrentContextAlone` |
| [rehearsals-backup-replaces-the-cluster](rehearsals-backup-replaces-the-cluster.md) | fixed | `TestARehearsalsBackupReplacesNoCluster` |
| [remembered-yes-after-restore](remembered-yes-after-restore.md) | fixed | `TestAVoteAndItsOutcomeAreForOneDigest` |
| [remove-before-an-election-removes-nothing](remove-before-an-election-removes-nothing.md) | fixed | `TestNoChangeTakesAnUnknownVersionForAnEarlierOne` |
| [reopened-account-aborts-as-closed](reopened-account-aborts-as-closed.md) | fixed | `TestAReopeningIsConfirmedOnlyWhenEveryShardHasHeardOfTheClosing` |
| [repeated-flag-drops-the-first](repeated-flag-drops-the-first.md) | fixed | `TestASlipOnTheCommandLineMovesNoMoney` |
| [repeated-refund-is-id-reused](repeated-refund-is-id-reused.md) | fixed | `TestARepeatMayLabelItsSaleOrItsHoldWithAnotherTill` |
| [repeated-remove-does-not-wait-for-its-moves](repeated-remove-does-not-wait-for-its-moves.md) | fixed | `TestARemovalThatWasCutShortEndsOnlyWhenTheServersShowIt` |
| [report-places-an-opening-by-the-clock](report-places-an-opening-by-the-clock.md) | fixed | `TestAReportPlacesAnOpeningBalanceByItsNumberWhateverTheClocksSaid` |
| [resource-name-reads-as-another](resource-name-reads-as-another.md) | fixed | `TestAResourceSurvivesBeingPrintedAndParsed` |
| [restarted-server-seems-resumed](restarted-server-seems-resumed.md) | fixed | `TestALatePacketOfAnEarlierBootIsNoSignOfASnapshot` |
| [restated-lines-precede-progress](restated-lines-precede-progress.md) | fixed | `TestARestoreUndoesWhatItTookBack` |
| [restore-by-hand-watches-an-earlier-cluster](restore-by-hand-watches-an-earlier-cluster.md) | fixed | `TestARestoreByHandToAnEarlierClustersPointMarksTheLast` |
| [restore-misses-a-shard](restore-misses-a-shard.md) | partly fixed; the rest is [old-cluster-still-serves](old-cluster-still-serves.md) | `TestARestoreThatMissedAShardIsNotActivated` |
| [restore-strands-a-voided-payroll](restore-strands-a-voided-payroll.md) | fixed | `TestADrawThatWasNeverSentIsNotLostOnceItsHoldsEndIsKnown` |
| [restore-times-out-a-captured-authorisation](restore-times-out-a-captured-authorisation.md) | partly fixed; the rest is [restore-forgets-answers](restore-forgets-answers.md) | `TestACaptureThatARestoreLosesIsNotCalledAborted` |
| [restored-door-guesses-an-old-id](restored-door-guesses-an-old-id.md) | fixed | `TestARestoredDoorThatKnowsNothingGivesNoIDFromTheGap` |
| [restored-payroll-pays-a-line-twice](restored-payroll-pays-a-line-twice.md) | fixed | `TestAfterARestoreALineIsPaidUnderTheIDThatWasConfirmed` |
| [restored-raise-forgets-what-was-drawn](restored-raise-forgets-what-was-drawn.md) | fixed | `TestABoundAbortIsAsItWasFirstGiven` |
| [resumed-door-mixes-up-answers](resumed-door-mixes-up-answers.md) | fixed | `TestAResumedDoorGivesNobodyTheAnswerToACallThatItHasForgotten` |
| [resumed-door-reads-a-refused-call](resumed-door-reads-a-refused-call.md) | fixed | `TestAResumedDoorDoesNotReadAgainACallThatItRefused` |
| [resumed-door-repeats-a-refused-call](resumed-door-repeats-a-refused-call.md) | partly fixed: where another server can tell, by its packets or by the time | `TestAResumedDoorDoesNotRepeatACallThatItRefused` |
| [retried-resume-undoes-a-later-suspension](retried-resume-undoes-a-later-suspension.md) | fixed | `TestAChangeThatMayHaveHadEffectUndoesNoLaterOne` |
| [returned-disk-exports-lost-segments](returned-disk-exports-lost-segments.md) | fixed | `TestADiskOfAReplacedClusterExportsOnlyOnRequest` |
| [revoke-server-wait-never-ends](revoke-server-wait-never-ends.md) | fixed | `TestTheWaitOfARevocationComesAfterTheServersNewStart` |
| [revoked-payment-is-blamed-on-room](revoked-payment-is-blamed-on-room.md) | fixed | `TestAnAbortForARevocationIsExplainedAsOne` |
| [sale-begun-before-activation-cannot-be-refunded](sale-begun-before-activation-cannot-be-refunded.md) | fixed | `TestARestoredShardDatesItsIDClockBeforeItsActivation` |
| [screening-answer-omits-credits](screening-answer-omits-credits.md) | fixed | `TestAnAnswerThatWaitedForAScreeningHasEveryCredit` |
| [second-raise-dodges-a-new-fee](second-raise-dodges-a-new-fee.md) | fixed | `TestASecondRaiseOwesAFeeThatNoCaptureHasPaid` |
| [second-restore-brings-a-mistake-back](second-restore-brings-a-mistake-back.md) | fixed | `TestASecondRestoreDoesNotBringBackWhatTheFirstUndid` |
| [second-restore-revives-a-lost-payment](second-restore-revives-a-lost-payment.md) | fixed | `TestAnIDThatWasLostAfterItsCommitStaysLost` |
| [second-restore-revives-a-shut-out-order](second-restore-revives-a-shut-out-order.md) | fixed | `TestAnOrderThatWasPaidUnderANewIDStaysPaidAfterASecondRestore` |
| [servers-role-told-to-vouch-again](servers-role-told-to-vouch-again.md) | fixed | TestARoleThatCannotRepeatRevocationsIsToldWhoCan (removed with `--accept-loss`) |
| [settings-changed-after-the-call-are-sent](settings-changed-after-the-call-are-sent.md) | fixed | see the entry |
| [settled-twice-after-restore](settled-twice-after-restore.md) | fixed | `TestNoPeriodClosesUntilEveryShardHasLeftTheGap` |
| [settlement-rule-after-a-newer-backup](settlement-rule-after-a-newer-backup.md) | fixed | `TestARestoredPeriodIsMarkedInItsCSV` |
| [stale-id-time-at-start](stale-id-time-at-start.md) | fixed | `TestDoorsGiveTheRightIDTimeFromTheMomentThatTheyRestart` |
| [statement-garbles-references](statement-garbles-references.md) | fixed | `TestTextIsTheSameWhereverItsWritesEnd` |
| [status-cut-short-calls-every-server-down](status-cut-short-calls-every-server-down.md) | fixed | `TestAShortStatusBlamesOnlyTheServerThatIsSilent` |
| [status-ignores-another-shards-hole](status-ignores-another-shards-hole.md) | fixed | `TestABaseAfterAHoleCountsOnlyOnceEveryShardReachesIt` |
| [status-misses-dead-shard](status-misses-dead-shard.md) | fixed | `TestADeadLastShardIsNotLeftOutInSilence` |
| [status-takes-a-handover-for-an-outage](status-takes-a-handover-for-an-outage.md) | fixed | `TestStatusWaitsForAnElectionAndForNothingElse` |
| [stray-quote-swallows-payroll-lines](stray-quote-swallows-payroll-lines.md) | fixed | `TestNoRowIsLeftOutInSilence` |
| [stream-calls-a-lost-commit-aborted](stream-calls-a-lost-commit-aborted.md) | fixed | `TestAFollowerWaitsForTheLogsThatItIsToPass` |
| [stream-ends-at-a-partial-successor](stream-ends-at-a-partial-successor.md) | fixed | `TestASuccessorThatHasBackedUpOnlySomeShardsIsNotTakenForThePresent` |
| [stream-of-a-replaced-cluster-says-nothing](stream-of-a-replaced-cluster-says-nothing.md) | fixed | `TestTheEndOfAReplacedClustersLogsIsNotTakenForThePresent` |
| [stream-takes-a-changed-cursor](stream-takes-a-changed-cursor.md) | fixed | `TestACursorOfProgressThatNamesAnotherTimeIsRefused` |
| [third-restore-revives-a-lost-payment](third-restore-revives-a-lost-payment.md) | fixed | `TestOnlyWhatTheLastClusterToKnowHadGivenUpIsListedAsLost` |
| [told-sale-is-not-refundable](told-sale-is-not-refundable.md) | fixed, and never released | `TestABlindLookUpWaitsOnlyForTheShardOfItsOwnAccount` |
| [totals-paid-after-a-failed-reservation](totals-paid-after-a-failed-reservation.md) | fixed | `TestARowOfTotalsIsRefusedIfNoEarlierRunGotItsReservation` |
| [two-banks-pay-a-stranger](two-banks-pay-a-stranger.md) | fixed | `TestABanksGatewaySignsOnlyWhatTheBankApprovedWhicheverDoorIsKilled` |
| [two-delegates-are-read-as-one](two-delegates-are-read-as-one.md) | fixed | `TestSeveralMembersInOneCellAreNotReadAsAnother` |
| [two-holders-after-lowered-max-lease-and-restore](two-holders-after-lowered-max-lease-and-restore.md) | fixed | `TestAManifestAllowsForLeasesFromBeforeTheLimitWasLowered` |
| [two-periods-marked-restored](two-periods-marked-restored.md) | fixed | `TestAPeriodThatWasClosingAtTheBackupIsMarkedOnlyIfItMayHaveLostPayments` |
| [two-places-pass-for-one](two-places-pass-for-one.md) | fixed | `TestASurveyFindsTheShardsWhoseLogsGoElsewhere` |
| [until-takes-an-abandoned-life](until-takes-an-abandoned-life.md) | fixed | `TestALifeThatASecondRestoreGaveUpIsNotTakenUnasked` |
| [until-too-early-brings-a-mistake-back](until-too-early-brings-a-mistake-back.md) | fixed | `TestATimeAfterAReplacedClustersEndDoesNotBringItsMistakeBack` |
| [upgraded-bank-drops-its-open-payments](upgraded-bank-drops-its-open-payments.md) | fixed | `TestABankBooksACommitThatItHadInDoubtUnderAnotherDigest` |
| [verify-overlooks-a-missing-log](verify-overlooks-a-missing-log.md) | fixed | `TestACheckNamesTheTimesThatAMissingLogLeavesOut` |
| [verify-passes-a-damaged-backup](verify-passes-a-damaged-backup.md) | fixed | `TestACheckNamesADamagedBaseUntilThatExpires` |
| [verify-passes-an-older-damaged-backup](verify-passes-an-older-damaged-backup.md) | fixed | `TestACheckReadsTheOlderBackupsAndLogs` |
| [void-during-a-raise-keeps-the-order](void-during-a-raise-keeps-the-order.md) | fixed | see the entry |
| [void-of-a-raised-hold-keeps-a-tills-allowance](void-of-a-raised-hold-keeps-a-tills-allowance.md) | fixed | `TestACaptureTakesTheOldestOfWhatHasCounted` |
| [void-of-an-older-raise-keeps-its-order](void-of-an-older-raise-keeps-its-order.md) | fixed | `TestAVoidFreesTheOrderOfARaiseFromVersion2UnlessItsHoldHadPaid` |
| [voided-hold-is-charged-after-a-restore](voided-hold-is-charged-after-a-restore.md) | fixed | `TestAHoldThatIsKeptForItsDrawsTakesNoOthers` |
| [vote-command-told-of-other-terms](vote-command-told-of-other-terms.md) | fixed | `TestAVoteIsNotToldTheOutcomeOfOtherTerms` |
| [waiting-debit-outruns-a-recorded-abort](waiting-debit-outruns-a-recorded-abort.md) | fixed | `TestARecordedAbortBindsADebitThatWaitedAtAnEarlierPoint` |
| [wrong-clock-moves-the-day](wrong-clock-moves-the-day.md) | partly fixed | `TestClocksThatAreAheadAtAnElectionBeginNoDay` |
| [yes-without-consent-to-a-decided-payment](yes-without-consent-to-a-decided-payment.md) | fixed | `TestNoYesWithoutConsentIsSentForAPaymentThatIsDecided` |
| [young-cluster-pays-any-old-id](young-cluster-pays-any-old-id.md) | fixed | `TestANewShardTakesNoIDFromBeforeItsFirstWindow` |

## Security

| Bug | State | A test |
|---|---|---|
| [abandoned-json-waits](abandoned-json-waits.md) | fixed | `TestAJSONWaitIsCountedAndEndsWithItsConnection` |
| [accepted-loss-readmits-the-revoked](accepted-loss-readmits-the-revoked.md) | partly fixed; the rest is [restore-forgets-answers](restore-forgets-answers.md) | `TestASalvageReadmitsNobodyWhoWasRevokedOrSuspended` |
| [account-values-uncounted](account-values-uncounted.md) | fixed | `TestValuesOnAccountsCountAsStored` |
| [anchor-dodges-a-missed-requirement](anchor-dodges-a-missed-requirement.md) | fixed | `TestARequirementThatTheCoordinatorMissedHoldsOnOtherShards` |
| [authorisation-room-hoarded](authorisation-room-hoarded.md) | fixed | `TestRevokedHoardersLeaveRoomForAuthorisations` |
| [bank-example-pays-a-stranger](bank-example-pays-a-stranger.md) | fixed | `TestABanksGatewaySignsOnlyWhatTheBankApprovedWhicheverDoorIsKilled` |
| [budget-fixed-for-ever](budget-fixed-for-ever.md) | fixed | `TestTheHighestVersionThatAThiefCanNameHasASuccessor` |
| [capture-after-revocation](capture-after-revocation.md) | a limit | `TestAnAuthorisationOutlastsItsSignersRevocation` |
| [capture-rewrites-what-the-payer-signed](capture-rewrites-what-the-payer-signed.md) | fixed | `TestAFurtherCapturesProofSaysWhoWasNotAsked` |
| [changed-point-admits-the-suspended](changed-point-admits-the-suspended.md) | fixed | `TestEachRecoveryJudgesItsOwnPoint` |
| [confined-till-voids-sales](confined-till-voids-sales.md) | fixed | `TestAConfinedTillGivesUpNoHoldOfAnotherTerminal` |
| [confinement-room-never-freed](confinement-room-never-freed.md) | fixed | `TestAConfinementTakesRoomOnlyWhileItCanRestrict` |
| [debits-while-a-shard-recalls](debits-while-a-shard-recalls.md) | fixed | TestAShardTakesNoLinkMessageWhileItRecalls (removed with `--accept-loss`) |
| [door-key-has-operators-powers](door-key-has-operators-powers.md) | fixed | `TestADoorIsBelievedOnlyAboutItsTerminals` |
| [door-misjudges-certificate-expiry](door-misjudges-certificate-expiry.md) | fixed | `TestACertificateExpiresByTheDateAsItIsNow` |
| [emptied-accounts-lift-a-confinement](emptied-accounts-lift-a-confinement.md) | fixed | `TestAConfinementThatKeepsItsBoundsDropsNone` |
| [empty-key-backup-in-clear](empty-key-backup-in-clear.md) | fixed | `TestABackupThatWasToBeEncryptedIsNeverInTheClear` |
| [enrolling-again-admits-an-unlisted-key](enrolling-again-admits-an-unlisted-key.md) | fixed | `TestEnrollingAKeyAgainDoesNotLetItInWhileItIsKeptOut` |
| [enrolling-again-admits-the-kept-out](enrolling-again-admits-the-kept-out.md) | fixed | `TestEnrollingAKeyAgainDoesNotLetItInWhileItIsKeptOut` |
| [expired-server-keeps-its-peers](expired-server-keeps-its-peers.md) | fixed | `TestAConnectionEndsWithItsCertificate` |
| [floods-fail-honest-payments](floods-fail-honest-payments.md) | open | `TestAFloodOfCommitsFailsNoHonestPayment` |
| [forged-archive-copy](forged-archive-copy.md) | fixed | `TestAForgedCopyIsNotBelieved` |
| [forgotten-shard-confirms-operators-acts](forgotten-shard-confirms-operators-acts.md) | fixed | `TestAShardThatKnowsItIsOldConfirmsNoOperatorsAct` |
| [half-frames-pass-a-gibibyte](half-frames-pass-a-gibibyte.md) | fixed | `TestADroppedConnectionFreesItsFrameWithoutThePoller` |
| [half-sent-grpc-exhausts-memory](half-sent-grpc-exhausts-memory.md) | fixed | `TestEveryTransportDrawsOnOneAccount` |
| [health-watches-hold-gigabytes](health-watches-hold-gigabytes.md) | fixed | `TestOnlyTheWholeServersHealthCanBeWatched` |
| [health-watches-starve-payments](health-watches-starve-payments.md) | partly fixed; the rest is [floods-fail-honest-payments](floods-fail-honest-payments.md) | `TestAFloodOfHealthWatchesFailsNoHonestPayment` |
| [http2-control-frames](http2-control-frames.md) | fixed | `TestWhatAsksNoLeaderIsChargedAsRequests` |
| [impatient-drill-times-itself](impatient-drill-times-itself.md) | fixed | `TestOnlyATimedRunFailsForBeingSlow` |
| [kept-out-operator-takes-profiles](kept-out-operator-takes-profiles.md) | fixed | `TestAnOperatorWhoIsKeptOutGetsNoProfile` |
| [late-yes-passes-a-tills-daily-limit](late-yes-passes-a-tills-daily-limit.md) | fixed | see the entry |
| [later-payment-in-an-earlier-period](later-payment-in-an-earlier-period.md) | a limit | `TestMoneyIsNeverSpentInAnEarlierPeriodThanItArrivedIn` |
| [old-disk-brings-back-old-trust](old-disk-brings-back-old-trust.md) | fixed | `TestAServerThatStartsWithAnOldFileLearnsOfARevocation` |
| [older-reservation-ignores-a-lowered-limit](older-reservation-ignores-a-lowered-limit.md) | fixed | `TestAReservationFromVersion2CountsUnderItsTillsPresentLimit` |
| [one-member-takes-a-doors-files](one-member-takes-a-doors-files.md) | fixed | `TestAMemberCannotKeepOthersOutOfAFullDoor` |
| [parked-overlong-calls-escape-the-memory-bound](parked-overlong-calls-escape-the-memory-bound.md) | fixed | `TestAnOverlongListIsNotParked` |
| [plain-calls-unmetered](plain-calls-unmetered.md) | fixed | `TestWhatAsksNoLeaderIsChargedAsRequests` |
| [pool-deletions-stall-shard](pool-deletions-stall-shard.md) | fixed | `TestADeletionReadsOnlySlotsThatWereFilledAndIsChargedForThem` |
| [raise-passes-a-tills-lowered-limit](raise-passes-a-tills-lowered-limit.md) | fixed | `TestWhatARaiseRedirectsCountsUnderALoweredLimit` |
| [raises-pay-strangers-with-no-fee](raises-pay-strangers-with-no-fee.md) | fixed | `TestARaiseOwesTheFeeForANewRecipient` |
| [reader-stops-payments](reader-stops-payments.md) | fixed | `TestOperatorsLeaveRoomForMembersAndEachOther` |
| [receipts-signed-first-come](receipts-signed-first-come.md) | fixed | `TestMembersTakeTurnsAtSigning` |
| [recover-ignores-a-second-revoked-list](recover-ignores-a-second-revoked-list.md) | fixed | `TestRecoverTakesAListOfTheRevokedAfterTheTerminalsAreIn` |
| [refund-tells-a-stranger-of-a-sale](refund-tells-a-stranger-of-a-sale.md) | fixed | `TestABlindLookUpWaitsOnlyForTheShardOfItsOwnAccount` |
| [refusals-quote-overlong-text](refusals-quote-overlong-text.md) | fixed | `TestARefusalQuotesOnlyTheEndsOfOverlongText` |
| [renewal-admits-the-kept-out](renewal-admits-the-kept-out.md) | fixed | `TestARenewalDoesNotLetInThoseWhoAreKeptOut` |
| [replaced-server-unrevocable](replaced-server-unrevocable.md) | fixed | `TestAReplacedClustersServerCanBeRevoked` |
| [reservation-dodges-a-tills-daily-limit](reservation-dodges-a-tills-daily-limit.md) | fixed | see the entry |
| [restore-forgets-the-enrolled](restore-forgets-the-enrolled.md) | fixed | `TestARotationAfterARestoreKeepsThoseEnrolledBeforeIt` |
| [restore-ignores-encrypt-to](restore-ignores-encrypt-to.md) | fixed | `TestAnInterruptedRecoveryGoesOnAndNoFlagIsDropped` |
| [retired-key-stays-in-a-draft](retired-key-stays-in-a-draft.md) | fixed | `TestARetiredKeyIsDestroyedWithItsDrafts` |
| [returning-server-ships-in-the-clear](returning-server-ships-in-the-clear.md) | fixed | `TestAServerShipsNothingInTheClearOnceItHasHeardOfKeys` |
| [revocation-lost-with-its-disks](revocation-lost-with-its-disks.md) | partly fixed; the rest is [restore-forgets-answers](restore-forgets-answers.md) | `TestARevocationOutlastsEveryDiskThatHadIt` |
| [revocations-at-once-miss-the-bundles](revocations-at-once-miss-the-bundles.md) | fixed | `TestRevocationsAtOnceReachEveryBundle` |
| [revoke-notes-it-in-the-replaced-folder](revoke-notes-it-in-the-replaced-folder.md) | fixed | `TestNoCommandTakesTheFolderOfAReplacedCluster` |
| [revoked-keys-return-after-restore](revoked-keys-return-after-restore.md) | fixed | `TestKeysThatWereRevokedAfterTheBackupStayShutOut` |
| [revoked-listens-at-a-lagging-door](revoked-listens-at-a-lagging-door.md) | a limit | `TestADoorThatIsCutOffServesARevokedTerminalNoCall` |
| [revoked-operator-reads-top](revoked-operator-reads-top.md) | fixed | `TestAnUnconfirmedOperatorLearnsOfNoMemberOrPayment` |
| [revoked-served-until-activation](revoked-served-until-activation.md) | fixed | `TestARevocationHoldsWhileTheSameServersAreRestoredAgain` |
| [revoked-server-resumes-session](revoked-server-resumes-session.md) | fixed | `TestNoTicketIsUsedWhoseKeyARevokedServerMayHave` |
| [revoked-till-stops-its-members-gateway](revoked-till-stops-its-members-gateway.md) | fixed | `TestAFrameThatIsNeverReadCostsItsMemberNothing` |
| [revoked-waiter-granted](revoked-waiter-granted.md) | fixed | See the entry |
| [rooms-taken-in-turn](rooms-taken-in-turn.md) | fixed | `TestHoardersThatComeInTurnEachGetAPart` |
| [second-restore-admits-the-revoked](second-restore-admits-the-revoked.md) | fixed | `TestASecondRestoreKeepsOutThoseWhomTheFirstDid` |
| [semicolon-in-a-reference-makes-a-formula](semicolon-in-a-reference-makes-a-formula.md) | fixed | `TestAReferenceStaysOneCellOfText` |
| [server-revocations-at-once-lose-one](server-revocations-at-once-lose-one.md) | fixed, on one machine | `TestCommandsThatChangeAFolderWaitForTheirTurn` |
| [slowly-read-answers](slowly-read-answers.md) | fixed | `TestSlowlyReadAnswersAreCountedByTheirSize` |
| [stolen-authority-forges-receipts](stolen-authority-forges-receipts.md) | fixed | `TestARetiredAuthorityVouchesOnlyForTheServersThatItHadCertified` |
| [stranger-delays-closing](stranger-delays-closing.md) | fixed, for an account that opts out | `TestAStrangersAuthorisationDoesNotKeepAnAccountFromClosing` |
| [stranger-learns-an-id-exists](stranger-learns-an-id-exists.md) | fixed | `TestAStrangerIsToldTheSameOfACommittedPaymentAsOfAnAbsentOne` |
| [suspended-member-kills-lost-ids](suspended-member-kills-lost-ids.md) | fixed | `TestASuspendedMembersTerminalsCannotKillItsLostPayments` |
| [suspended-till-kills-ids](suspended-till-kills-ids.md) | fixed | `TestASuspendedTillCannotKillIDsThatAreYetToArrive` |
| [suspended-till-loses-its-bounds](suspended-till-loses-its-bounds.md) | fixed, and never released | `TestASuspensionKeepsTheBoundsThatItLeavesOut` |
| [thief-relabels-a-ticket](thief-relabels-a-ticket.md) | fixed | `TestAThiefCannotKeepASessionByRelabellingItsTicket` |
| [unread-grpc-answers](unread-grpc-answers.md) | fixed | `TestAnUnreadAnswerKeepsItsPlaceAndItsBytes` |
| [verify-calls-a-half-plain-place-encrypted](verify-calls-a-half-plain-place-encrypted.md) | fixed | `TestACheckCallsOnlyThatEncryptedWhichIs` |
| [votes-skip-the-links-price](votes-skip-the-links-price.md) | fixed | `TestVotesAndFencesPayForAFullLink` |

## Hangs

| Bug | State | A test |
|---|---|---|
| [absent-witness-keeps-an-unborn-life](absent-witness-keeps-an-unborn-life.md) | fixed | `TestAWitnessThatWasDownUntilTheBirthFollowsTheNewStart` |
| [acquire-all-deadlocks-at-the-limit-of-claims](acquire-all-deadlocks-at-the-limit-of-claims.md) | open | [its script](../../internal/lab/bugs/testdata/acquire-all-deadlocks-at-the-limit-of-claims/run) |
| [activation-outruns-a-slow-shard](activation-outruns-a-slow-shard.md) | fixed | `TestAnActivationRepeatsMoreAbortsThanOneCallHolds` |
| [audit-races-a-closing-replica](audit-races-a-closing-replica.md) | fixed | `TestAReadOutlastsTheClosingOfItsFolderAndLeavesNoFileOpen` |
| [backup-by-hand-breaks-the-mirror](backup-by-hand-breaks-the-mirror.md) | fixed | `TestAMirrorDoesNotComeToRestOnABackupWithOtherKeys` |
| [balanced-client-stays-on-its-side-of-a-cut](balanced-client-stays-on-its-side-of-a-cut.md) | fixed | `TestATillIsServedInACutWhileAnyDoorReachesItsShard` |
| [blackout-and-one-disk](blackout-and-one-disk.md) | fixed | `TestReplicasThatWaitForALostLeaderGoOn` |
| [blank-witness-passes-for-moved](blank-witness-passes-for-moved.md) | fixed | `TestAMovedWitnessIsNotShownInServiceWhileItIsBlank` |
| [bulk-payments-choke-a-slow-line](bulk-payments-choke-a-slow-line.md) | fixed | `TestACallerIsToldThatItsBatchIsStillComingIn` |
| [burst-makes-answers-late](burst-makes-answers-late.md) | open | [its script](../../internal/lab/bugs/testdata/burst-makes-answers-late/run) |
| [busy-feed-never-reaches-its-end](busy-feed-never-reaches-its-end.md) | open | [its script](../../internal/lab/bugs/testdata/busy-feed-never-reaches-its-end/run) |
| [client-names-a-door-as-its-own-standby](client-names-a-door-as-its-own-standby.md) | fixed | see the entry |
| [client-stranded-by-moves](client-stranded-by-moves.md) | fixed | `TestADoorTellsItsTerminalsOfAMove` |
| [clients-spin-while-all-servers-are-down](clients-spin-while-all-servers-are-down.md) | partly fixed; the rest is [late-answers-after-a-blackout](late-answers-after-a-blackout.md) | see the entry |
| [closed-ports-hide-the-door-that-serves](closed-ports-hide-the-door-that-serves.md) | fixed | see the entry |
| [closing-stalls-other-shards](closing-stalls-other-shards.md) | fixed | `TestAClosingPreparesItsPaymentsInSlices` |
| [dead-waiter-keeps-a-lock-for-an-outage](dead-waiter-keeps-a-lock-for-an-outage.md) | partly fixed | `TestADeadCrowdSharesOneBoundOnItsTurns` |
| [delegates-of-a-closing-account-crash-leaders](delegates-of-a-closing-account-crash-leaders.md) | fixed | `TestAChangeOfDelegatesThatWaitsForAClosingEndsInDoubt` |
| [deletions-starve-a-declaration](deletions-starve-a-declaration.md) | fixed | see the entry |
| [door-has-no-relay-to-a-group](door-has-no-relay-to-a-group.md) | fixed | `TestATillIsServedInACutWhileAnyDoorReachesItsShard` |
| [door-that-missed-a-migration-never-joins](door-that-missed-a-migration-never-joins.md) | open | [its script](../../internal/lab/bugs/testdata/door-that-missed-a-migration-never-joins/run) |
| [door-that-missed-a-move-keeps-its-tills](door-that-missed-a-move-keeps-its-tills.md) | fixed | `TestTillsLeaveADoorThatMissedAMoveAndNotOneWhoseShardIsDown` |
| [doors-cut-off-together-keep-their-tills](doors-cut-off-together-keep-their-tills.md) | fixed | `TestTillsFindTheServersBehindDoorsThatAreCutOffTogether` |
| [doors-name-the-wrong-doors-in-a-cut](doors-name-the-wrong-doors-in-a-cut.md) | fixed | `TestATillIsServedInACutWhileAnyDoorReachesItsShard` |
| [drained-doors-stop-everything](drained-doors-stop-everything.md) | fixed | `TestDrainingAnySetOfServersStopsNoPayment` |
| [dropped-before-the-rows-were-flushed](dropped-before-the-rows-were-flushed.md) | fixed | `TestAPowerCutDoesNotBringBackRowsThatNeedADroppedFile` |
| [ending-a-reservation-stalls-its-shard](ending-a-reservation-stalls-its-shard.md) | open | [its script](../../internal/lab/bugs/testdata/ending-a-reservation-stalls-its-shard/run) |
| [entry-too-large-to-send](entry-too-large-to-send.md) | fixed | `TestFullLinksDoNotMakeAnEntryTooLargeToSend` |
| [expiry-holds-every-list-of-segments](expiry-holds-every-list-of-segments.md) | fixed | `TestExpiryHoldsOnlyOneListOfSegments` |
| [failed-expiry-waits-for-the-next-backup](failed-expiry-waits-for-the-next-backup.md) | fixed | `TestAFailedExpiryIsTriedAgainBeforeTheNextBackup` |
| [failed-write-stops-a-replica-for-good](failed-write-stops-a-replica-for-good.md) | open | [its script](../../internal/lab/bugs/testdata/failed-write-stops-a-replica-for-good/run) |
| [feed-crawls-from-a-distant-archive](feed-crawls-from-a-distant-archive.md) | open | [its script](../../internal/lab/bugs/testdata/feed-crawls-from-a-distant-archive/run) |
| [feed-never-ends-on-a-slow-line](feed-never-ends-on-a-slow-line.md) | fixed | `TestAPageThatTakesSecondsToArriveIsNotTakenForSilence` |
| [first-witnesses-file-stops-a-shard](first-witnesses-file-stops-a-shard.md) | fixed | `TestAShardOutlivesAServerWhileOnlyOneHasTheFileThatAddsWitnesses` |
| [five-replicas-reboot](five-replicas-reboot.md) | partly fixed; the rest is [majority-needs-its-witnesses](majority-needs-its-witnesses.md) | `TestFiveReplicasOutliveRebootsWhileOneIsDead` |
| [flipped-edition-stops-a-cluster](flipped-edition-stops-a-cluster.md) | fixed | `TestTheLayoutOutlastsEitherOfItsFolders` |
| [flipped-layout-digit](flipped-layout-digit.md) | fixed | `TestDamageIsSetAside` |
| [followers-of-one-feed-stall-a-door](followers-of-one-feed-stall-a-door.md) | open | [its script](../../internal/lab/bugs/testdata/followers-of-one-feed-stall-a-door/run) |
| [forgotten-close-cannot-be-repeated](forgotten-close-cannot-be-repeated.md) | fixed | TestACloseThatAShardHasForgottenIsRepeatedThoughItsLinkIsStopped (removed with `--accept-loss`) |
| [fork-and-blackout-stop-a-shard](fork-and-blackout-stop-a-shard.md) | fixed | `TestAShardWhoseLogForkedJustBeforeABlackoutGoesOn` |
| [fourth-listener-deafens-the-first](fourth-listener-deafens-the-first.md) | fixed | `TestTheOnlyListenerLeftIsInvited` |
| [freeze-waits-for-a-closing](freeze-waits-for-a-closing.md) | fixed | `TestAClosingAccountCanBeFrozenWhileAShardIsCutOff` |
| [full-disk-leaves-an-idle-server](full-disk-leaves-an-idle-server.md) | fixed, once no other replica runs | `TestAReplicaThatCannotCloseEndsItsServerOnceNoOtherRuns` |
| [full-place-never-expires](full-place-never-expires.md) | fixed | `TestOldBackupsExpireWhileThePlaceIsFull` |
| [full-shared-line-stays-full](full-shared-line-stays-full.md) | partly fixed | `TestTillsRecoverOnASharedUplinkThatOnlyHadRoomForTheirPayments` |
| [gaps-between-accounts-stall-a-shard](gaps-between-accounts-stall-a-shard.md) | open | [its script](../../internal/lab/bugs/testdata/gaps-between-accounts-stall-a-shard/run) |
| [giant-segment-blocks-archive](giant-segment-blocks-archive.md) | fixed | `TestTheSegmentAfterAGapCanBeArchived` |
| [grow-empties-the-balancer](grow-empties-the-balancer.md) | fixed | `TestShardsThatCannotServeCloseNoDoor` |
| [grpc-that-also-offers-http1-gets-json](grpc-that-also-offers-http1-gets-json.md) | fixed | `TestGRPCServesACallerThatAlsoOffersHTTP1` |
| [handover-after-a-pause-stops-the-shard](handover-after-a-pause-stops-the-shard.md) | fixed | `TestAHandoverThatFailsAfterAPauseDoesNotStopTheShard` |
| [handover-outlasts-its-successor](handover-outlasts-its-successor.md) | fixed | `TestALeaderThatHasStalledSoonGivesUpAHandoverThatFails` |
| [handshakes-wait-for-a-sync](handshakes-wait-for-a-sync.md) | fixed | The outside checker's scene `slow-syncs` |
| [hung-bundle-stops-a-door](hung-bundle-stops-a-door.md) | open | [its script](../../internal/lab/bugs/testdata/hung-bundle-stops-a-door/run) |
| [hung-disk-hangs-a-backup](hung-disk-hangs-a-backup.md) | fixed | `TestAReplicaWhoseDiskHangsIsGivenUp` |
| [idle-voter-stays-behind](idle-voter-stays-behind.md) | fixed | `TestAVoterThatHasLostItsQueueIsBehindNoLonger` |
| [idle-voter-stays-behind-its-balancer](idle-voter-stays-behind-its-balancer.md) | fixed | `TestInRandomCutsTillsPayAndIdleVotersVoteWithinTenSeconds` |
| [idle-voter-stays-on-lost-servers](idle-voter-stays-on-lost-servers.md) | fixed | `TestAnIdleVoterRecoversWhenItsStandbyIsLostToo` |
| [invitation-misses-the-fourth-door](invitation-misses-the-fourth-door.md) | fixed | `TestAnOpenInvitationGoesToTheOnlyDoorThatComesBack` |
| [invitations-starve-voter](invitations-starve-voter.md) | fixed | `TestOneMembersPaymentsLeaveWatchesForAnothers` |
| [java-bank-hangs-on-half-an-answer](java-bank-hangs-on-half-an-answer.md) | fixed | its script |
| [killed-grow-leaves-old-bundles](killed-grow-leaves-old-bundles.md) | fixed | `TestAGrowthThatWasKilledBeforeItWroteTheBundlesGoesOn` |
| [large-leftover-never-arrives](large-leftover-never-arrives.md) | fixed | `TestAnAsideDeliversMoreThanTheSocketsHold` |
| [largest-limit-overflows](largest-limit-overflows.md) | fixed | `TestTheLargestIntegerIsNoLimit` |
| [late-duplicates-leave-no-relay](late-duplicates-leave-no-relay.md) | fixed | `TestLateDuplicatesDoNotMakeASoundPathLag` |
| [late-replica-vouched-still-splits](late-replica-vouched-still-splits.md) | fixed | `TestANewDiskIsNotVouchedForWhileTheOthersMayHaveGoneOn` |
| [late-restore-vouched-alone-splits-the-life](late-restore-vouched-alone-splits-the-life.md) | fixed | `TestANewDiskIsNotVouchedForWhileTheOthersMayHaveGoneOn` |
| [leader-cut-off-from-other-shard-stays](leader-cut-off-from-other-shard-stays.md) | fixed | `TestLeadersThatAreCutOffAreReachedThroughTheirFollowers` |
| [leader-with-few-or-slow-paths](leader-with-few-or-slow-paths.md) | fixed | `TestALeaderWithFewOrSlowPathsServesEveryDoor` |
| [listen-outlives-its-pipe](listen-outlives-its-pipe.md) | fixed | `TestAPaymentThatCommitsNeverExitsAsRefused` |
| [long-open-payment-unreadable](long-open-payment-unreadable.md) | fixed | `TestAnAuthorisationThatWasLongOpenCanBeReadFromTheArchive` |
| [long-settlement-pages-crash-a-server](long-settlement-pages-crash-a-server.md) | fixed | `TestABatchEndsByItsBytesWhateverItsRequestsWeighed` |
| [lost-lifes-disk-ignores-the-leader](lost-lifes-disk-ignores-the-leader.md) | fixed | `TestADiskOfAnEarlierLifeHearsALeaderOfALowerIncarnation` |
| [lost-site-during-a-move-stops-the-shard](lost-site-during-a-move-stops-the-shard.md) | open | [its script](../../internal/lab/bugs/testdata/lost-site-during-a-move-stops-the-shard/run) |
| [majority-needs-its-witnesses](majority-needs-its-witnesses.md) | open | `TestAMajorityGoesOnWithoutItsWitnesses` |
| [move-crashes-the-count-of-holders](move-crashes-the-count-of-holders.md) | fixed | `TestAMoveDuringTheCountOfThoseInReachIsLeftForTheNextCount` |
| [move-leaves-a-replica-short](move-leaves-a-replica-short.md) | partly fixed | `TestAShardOutlivesADiskThatIsLostDuringAMove` |
| [move-of-a-witness-stops-its-shard](move-of-a-witness-stops-its-shard.md) | fixed | `TestALostSiteIsReplacedAndNoMoveStopsAShardMeanwhile` |
| [moved-replica-meets-a-leftover](moved-replica-meets-a-leftover.md) | fixed | `TestAMovedReplicaNeverGetsAFolderThatWasLeftBehind` |
| [nested-lock-waits-after-a-move](nested-lock-waits-after-a-move.md) | fixed | `TestANestedLockIsRefusedThoughTheFirstServerHasMoved` |
| [no-generation-to-admit](no-generation-to-admit.md) | fixed | `TestTerminalsCanBeLetInAmongTheLastGenerations` |
| [node-calls-that-share-a-signal-lose-the-lease](node-calls-that-share-a-signal-lose-the-lease.md) | fixed | see the entry |
| [node-error-method-kills-the-voter](node-error-method-kills-the-voter.md) | fixed | see the entry |
| [node-waiter-that-closes-keeps-its-place](node-waiter-that-closes-keeps-its-place.md) | fixed | see the entry |
| [old-machine-returns-after-a-move](old-machine-returns-after-a-move.md) | fixed | `TestAMovedServerCountsThoughItsOldMachineHasReturned` |
| [old-machine-with-the-new-file](old-machine-with-the-new-file.md) | fixed | `TestAMovedServerCountsThoughItsOldMachineHasTheNewClusterFile` |
| [one-503-ends-a-recovery](one-503-ends-a-recovery.md) | fixed | `TestARequestThatFailsOnceIsRepeated` |
| [one-slow-sync-delays-election](one-slow-sync-delays-election.md) | fixed | `TestOneSlowSyncDoesNotHoldUpAnElection` |
| [openings-at-once-stall-a-shard](openings-at-once-stall-a-shard.md) | open | [its script](../../internal/lab/bugs/testdata/openings-at-once-stall-a-shard/run) |
| [payment-undecided-past-its-bound](payment-undecided-past-its-bound.md) | the promise and the rule lacked a wait that is by design | `TestAPaymentThatFallsDueWhileItsShardWaitsForThePlaceIsDecidedOnceThatIsBack` |
| [ping-merged-with-a-request](ping-merged-with-a-request.md) | fixed | `TestAPingHasABatchToItself` |
| [plain-wait-hangs-on-an-authorisation](plain-wait-hangs-on-an-authorisation.md) | fixed | `TestPlainPayWaitsOnlyForVoters` |
| [polling-till-never-recovers](polling-till-never-recovers.md) | fixed | See the entry |
| [pool-of-connections-waits-ten-seconds](pool-of-connections-waits-ten-seconds.md) | fixed | `TestACallerMayOpenAllItsConnectionsAtOnce` |
| [reboot-during-a-move-needs-a-vouch](reboot-during-a-move-needs-a-vouch.md) | fixed | `TestAShardOutlivesADiskThatIsLostDuringAMove` |
| [reboot-while-another-is-down](reboot-while-another-is-down.md) | partly fixed; the rest is [majority-needs-its-witnesses](majority-needs-its-witnesses.md) | `TestAShardGoesOnWhenOneRebootsWhileAnotherIsDown` |
| [recall-rejects-a-committed-debit](recall-rejects-a-committed-debit.md) | fixed | TestACommitWaitsUntilAForgottenDebitIsPreparedAgain (removed with `--accept-loss`) |
| [refilled-place-never-recognised](refilled-place-never-recognised.md) | fixed | `TestAPlaceThatIsRefilledFromAnotherIsUsedAgain` |
| [remove-of-a-lost-site-never-ends](remove-of-a-lost-site-never-ends.md) | fixed | `TestALostSiteIsReplacedAndNoMoveStopsAShardMeanwhile` |
| [repair-bounces-a-slow-replica](repair-bounces-a-slow-replica.md) | fixed | `TestAMovedReplicaIsGivenTimeToOpen` |
| [restore-during-a-rotation-shuts-terminals-out](restore-during-a-rotation-shuts-terminals-out.md) | fixed | `TestServersKeepToTheOldAuthorityUntilTheyAreRenewed` |
| [restored-door-hides-from-its-operators](restored-door-hides-from-its-operators.md) | fixed | `TestAnEarlierOperatorCanHelpARestoredServerThatWaits` |
| [resumed-leader-and-blank-witness-stop-a-shard](resumed-leader-and-blank-witness-stop-a-shard.md) | partly fixed | `TestAShardGoesOnAfterAResumedLeaderAndAWitnessesLostDisk` |
| [resumed-leader-outlasts-a-deadline](resumed-leader-outlasts-a-deadline.md) | open | `TestAShardWhoseLeaderWasResumedDecidesInTime` |
| [right-disk-comes-too-late](right-disk-comes-too-late.md) | fixed | `TestARestoreThatMissesOneDiskWaitsForIt` |
| [search-for-a-shard-gives-up-early](search-for-a-shard-gives-up-early.md) | fixed | `TestInRandomCutsTillsPayAndIdleVotersVoteWithinTenSeconds` |
| [search-walks-a-dead-shard](search-walks-a-dead-shard.md) | fixed | See the entry |
| [server-paused-during-a-grow-exits](server-paused-during-a-grow-exits.md) | fixed | `TestAServerWithOneReplicaOutlivesWordOfAShardThatItDoesNotList` |
| [settled-totals-outgrow-a-backup](settled-totals-outgrow-a-backup.md) | open | [its script](../../internal/lab/bugs/testdata/settled-totals-outgrow-a-backup/run) |
| [settling-many-positions-stalls-a-shard](settling-many-positions-stalls-a-shard.md) | open | [its script](../../internal/lab/bugs/testdata/settling-many-positions-stalls-a-shard/run) |
| [shared-slow-link-never-ships](shared-slow-link-never-ships.md) | fixed | `TestAnUploadThatTimedOutHasLongerTheNextTime` |
| [slow-answer-fails-every-upload](slow-answer-fails-every-upload.md) | fixed | `TestOnlyThePlacesTimeoutEndsAnUpload` |
| [slow-link-copy-collapses](slow-link-copy-collapses.md) | fixed | `TestACopyUsesMostOfAnyLinkAndSendsNothingTwice` |
| [slow-link-never-ships-after-an-outage](slow-link-never-ships-after-an-outage.md) | fixed | `TestASlowLinkEndsNoCall` |
| [slow-listing-is-taken-for-silence](slow-listing-is-taken-for-silence.md) | fixed | `TestAPageThatComesSlowlyIsNotSilence` |
| [slow-rotation](slow-rotation.md) | refuted | None |
| [slow-shard-never-answers-a-repeat](slow-shard-never-answers-a-repeat.md) | fixed | `TestAShardThatSyncsSlowlyAnswersReadsAndRepeats` |
| [slow-sync-shields-a-hung-leader](slow-sync-shields-a-hung-leader.md) | fixed | `TestOneSlowSyncDoesNotShieldAHungLeader` |
| [slow-syncs-begin-with-an-election](slow-syncs-begin-with-an-election.md) | fixed | `TestDisksThatTurnSlowOneAfterAnotherDoNotStopAShard` |
| [slow-syncs-endless-elections](slow-syncs-endless-elections.md) | partly fixed; the rest is [slow-election-misses-the-deadline](slow-election-misses-the-deadline.md) | `TestAShardWhoseMajoritySyncsSlowlyStillDecides` |
| [slowest-disk-keeps-the-lead](slowest-disk-keeps-the-lead.md) | fixed | `TestALeaderWhoseDiskIsFarTheSlowestHandsOver` |
| [snapshot-outlasts-a-deadline](snapshot-outlasts-a-deadline.md) | open | `TestAMajorityWhoseFollowerNeedsASnapshotDecidesInTime` |
| [stale-marker-stops-shard](stale-marker-stops-shard.md) | fixed | `TestStaleMarker…` |
| [stalled-listing-ends-backups](stalled-listing-ends-backups.md) | fixed | `TestAListingThatStallsGoesOnFromWhereItWasOrFails` |
| [stalled-log-stops-door-timers](stalled-log-stops-door-timers.md) | fixed | `TestADoorWhoseLogHasStalledStillAnswersInTime` |
| [stalled-shard-stops-a-tills-other-payments](stalled-shard-stops-a-tills-other-payments.md) | fixed | `TestRepeatsCostNoDepositWhileTheLogHasStalled` |
| [thawed-disk-floods-the-leader](thawed-disk-floods-the-leader.md) | fixed | `TestAReplicaThatWakesFromAHangIsNotSentTheLogForEachHeartbeat` |
| [true-disks-return-at-a-lower-term](true-disks-return-at-a-lower-term.md) | fixed | `TestTrueDisksAreFollowedThoughTheOldCopiesHadMoreElections` |
| [unborn-child-that-loses-its-disks-blocks-growth](unborn-child-that-loses-its-disks-blocks-growth.md) | fixed | `TestAnUnbornShardThatLosesAllItsDisksBeginsAgain` |
| [unit-makes-folders-read-only](unit-makes-folders-read-only.md) | fixed | `TestTheUnitLetsAServerWriteWhereThePagesSay` |
| [unreadable-segment-is-never-read-again](unreadable-segment-is-never-read-again.md) | fixed | `TestASegmentThatNobodyElseHasIsReadAgain` |
| [unreadable-witness-stops-its-server](unreadable-witness-stops-its-server.md) | fixed | `TestAServerStartsThoughItsWitnessCannotRead` |
| [up-killed-before-its-cluster-file](up-killed-before-its-cluster-file.md) | fixed | `TestAFirstRunThatWasKilledBeforeItsClusterFileCanBeRunAgain` |
| [up-stuck-after-failed-first-run](up-stuck-after-failed-first-run.md) | fixed | `TestUpCanBeRunAgainAfterItsRestoreFailed` |
| [up-stuck-on-a-backup-without-its-operator](up-stuck-on-a-backup-without-its-operator.md) | fixed | `TestABackupIsRestoredLocallyAlthoughItHasTheFirstOperatorRevoked` |
| [up-stuck-once-first-operator-is-revoked](up-stuck-once-first-operator-is-revoked.md) | fixed | `TestALocalClusterIsRestoredAlthoughItsFirstOperatorIsRevoked` |
| [voter-deaf-at-an-empty-restored-door](voter-deaf-at-an-empty-restored-door.md) | fixed | `TestAVoterLeavesADoorThatCannotLetItListen` |
| [voter-stays-at-a-door-that-missed-a-grow](voter-stays-at-a-door-that-missed-a-grow.md) | fixed | `TestADoorWhoseFileLacksAShardTellsEachNewListenerThatItIsCutOff` |
| [vouched-apart-begin-two-lives](vouched-apart-begin-two-lives.md) | fixed | `TestNoLifeBeginsUntilAllItsReplicasHaveMet` |
| [vouched-shard-ignored-by-others](vouched-shard-ignored-by-others.md) | fixed | TestOtherShardsFollowAShardThatAcceptedALoss (removed with `--accept-loss`) |
| [waiting-jobs-lock-their-terminal-out](waiting-jobs-lock-their-terminal-out.md) | open | [its script](../../internal/lab/bugs/testdata/waiting-jobs-lock-their-terminal-out/run) |
| [witness-stays-stopped](witness-stays-stopped.md) | fixed | `TestAWitnessWorksAgainOnceItsDiskDoes` |
| [witness-wait-keeps-a-grow-from-ending](witness-wait-keeps-a-grow-from-ending.md) | fixed | `TestABusyShardSplitsThoughItsServersAreFarApart` |
| [yield-outlasts-its-election](yield-outlasts-its-election.md) | fixed | `TestAnElectionThatWaitedForADiskDoesNotHoldUpTheNext` |

## Other promises, and the rest

| Bug | State | A test |
|---|---|---|
| [accepted-loss-needs-a-restore](accepted-loss-needs-a-restore.md) | partly fixed; the rest is [restore-forgets-answers](restore-forgets-answers.md) | `TestShardsWhoseLinksDisagreeGoBackTogetherAndWorkAgain` |
| [act-unrecorded-after-a-stop](act-unrecorded-after-a-stop.md) | fixed | `TestAnActIsRecordedThoughItsServerStopsFirst` |
| [acts-leaves-children-out](acts-leaves-children-out.md) | fixed | `TestGrowthOutlivesAServerThatIsLostBeforeItsChildIsFounded` |
| [acts-that-mislead](acts-that-mislead.md) | fixed | `TestAHandOverIsOnRecordWithItsShardUnlessItIsToItself` |
| [advertise-cannot-be-undone](advertise-cannot-be-undone.md) | fixed | `TestEmptyFlagsUndoWhatWasAdvertised` |
| [archive-keeps-a-draft](archive-keeps-a-draft.md) | refuted | `TestADraftThatACrashHasLeftHindersNoUploadOrExport` |
| [audit-fails-at-a-pile-up](audit-fails-at-a-pile-up.md) | fixed | `TestTheSummaryOfAPileUpCanBeRead` |
| [audit-finds-the-checkers-own-damage](audit-finds-the-checkers-own-damage.md) | fixed | `TestAnAuditMayFindOnlyTheDamageThatAFaultDidAndOnlyOnce` |
| [audit-gives-up-on-a-lagging-replica](audit-gives-up-on-a-lagging-replica.md) | fixed | `TestACutIsAwaitedForAsLongAsItsReplicaCatchesUp` |
| [audit-misses-a-server-that-is-back](audit-misses-a-server-that-is-back.md) | fixed | `TestAServerThatWasDownIsReadAsSoonAsItIsBack` |
| [audit-takes-half-a-core-for-each-replica](audit-takes-half-a-core-for-each-replica.md) | open | [its script](../../internal/lab/bugs/testdata/audit-takes-half-a-core-for-each-replica/run) |
| [authorisations-end-tracing](authorisations-end-tracing.md) | fixed | `TestOpenAuthorisationsDoNotStopPaymentsBeingTimed` |
| [backoff-outlasts-grace](backoff-outlasts-grace.md) | fixed | See the entry |
| [backup-before-finish-destroys-the-way-back](backup-before-finish-destroys-the-way-back.md) | fixed | `TestAManifestIsNeverCalledDamagedForItsVersion` |
| [backup-by-hand-blocks-recover](backup-by-hand-blocks-recover.md) | fixed | `TestABackupByHandWithAnotherKeyBlocksNoEarlierPoint` |
| [backup-by-hand-ends-a-young-cursor](backup-by-hand-ends-a-young-cursor.md) | fixed | `TestABackupByHandTakesThePlaceOfNoScheduledOne` |
| [backups-by-hand-stall-the-stream](backups-by-hand-stall-the-stream.md) | fixed | `TestABackupByHandTakesThePlaceOfNoScheduledOne` |
| [backups-by-hand-stop-all-expiry](backups-by-hand-stop-all-expiry.md) | fixed | `TestABackupByHandTakesThePlaceOfNoScheduledOne` |
| [bank-gateway-holds-up-a-rotation](bank-gateway-holds-up-a-rotation.md) | fixed | `TestABanksGatewayTakesUpItsRenewedCertificate` |
| [barred-waiter-still-ends-the-holders-job](barred-waiter-still-ends-the-holders-job.md) | open | [its script](../../internal/lab/bugs/testdata/barred-waiter-still-ends-the-holders-job/run) |
| [begun-payroll-is-refused-after-the-upgrade](begun-payroll-is-refused-after-the-upgrade.md) | fixed | `TestWhatTheThirdReleaseBeganIsReadAsItWasThen` |
| [blackout-drops-a-reconnecting-crowd](blackout-drops-a-reconnecting-crowd.md) | open | [its script](../../internal/lab/bugs/testdata/blackout-drops-a-reconnecting-crowd/run) |
| [bubbles-with-several-processors](bubbles-with-several-processors.md) | fixed | `TestEveryBubbleHasOneProcessor` |
| [bucket-to-folder-stops-backups](bucket-to-folder-stops-backups.md) | fixed | `TestAServerThatHasUsedABucketMayMoveToAnEmptyFolder` |
| [busy-client-stays-at-a-cut-off-door](busy-client-stays-at-a-cut-off-door.md) | fixed | `TestABusyClientLeavesADoorThatIsCutOffFromACallsShard` |
| [busy-inviter-holds-up-anothers-recall](busy-inviter-holds-up-anothers-recall.md) | fixed | `TestDropsThatNeverEndHoldNoRecallUp` |
| [busy-waiter-stays-at-a-cut-off-door](busy-waiter-stays-at-a-cut-off-door.md) | fixed | `TestAWaiterLeavesEveryDoorThatIsCutOffFromItsShard` |
| [capture-after-a-moved-fee-cannot-be-refunded](capture-after-a-moved-fee-cannot-be-refunded.md) | fixed | `TestACaptureAfterItsFeeHasMovedCanBeRefundedInFull` |
| [ceiling-holds-a-distant-terminal](ceiling-holds-a-distant-terminal.md) | fixed | See the entry |
| [ceiling-outlasts-a-short-pause](ceiling-outlasts-a-short-pause.md) | fixed | See the entry |
| [checker-misses-an-overtaking-withdrawal](checker-misses-an-overtaking-withdrawal.md) | fixed | `TestAWithdrawalExplainsNotWaitingOnlyIfItWasSentBeforeTheAnswer` |
| [clashing-line-opens-part-of-a-file](clashing-line-opens-part-of-a-file.md) | fixed | `TestALineThatClashesOpensNothingOfALongFile` |
| [clock-step-ends-short-leases](clock-step-ends-short-leases.md) | fixed | `TestAStepOfTheClocksExpiresNoCall` |
| [clock-step-kills-a-live-holder](clock-step-kills-a-live-holder.md) | open | [its script](../../internal/lab/bugs/testdata/clock-step-kills-a-live-holder/run) |
| [close-gap-not-recorded](close-gap-not-recorded.md) | fixed | `TestEachClosingOfAGapIsAnAct` |
| [closing-a-period-deposes-its-leader](closing-a-period-deposes-its-leader.md) | fixed | `TestAHeavyEntryDeposesNobodyUnlessItsLeaderIsStuckInIt` |
| [confined-gateway-strands-its-members-votes](confined-gateway-strands-its-members-votes.md) | fixed | `TestAnotherGatewayIsAskedIfOnesVoteIsRefused` |
| [confined-stand-in-aborts-the-payment](confined-stand-in-aborts-the-payment.md) | fixed | `TestAYesForTheProposerIsHeldOnlyToTheProposersDebits` |
| [confinement-aborts-an-earlier-yes](confinement-aborts-an-earlier-yes.md) | fixed | see the entry |
| [credit-to-a-lost-account-stops-the-shard](credit-to-a-lost-account-stops-the-shard.md) | fixed | TestACreditToALostAccountWaitsUntilItIsOpenedAgain (removed with `--accept-loss`) |
| [cut-off-shard-drops-waiters](cut-off-shard-drops-waiters.md) | fixed | `TestAWaiterIsNotBlamedForADoorThatIsCutOff` |
| [damaged-history-is-not-passed-over](damaged-history-is-not-passed-over.md) | fixed | `TestADamagedSegmentIsSealedAgainFromAnEarlierBackupOrRefused` |
| [damaged-mark-counts-as-absent](damaged-mark-counts-as-absent.md) | fixed | `TestADamagedMarkStillShowsThatAClusterWasReplaced` |
| [damaged-options-file-costs-a-replica](damaged-options-file-costs-a-replica.md) | fixed | `TestADamagedNoteOfPebblesOptionsCostsNothing` |
| [dead-crowd-costs-two-periods](dead-crowd-costs-two-periods.md) | fixed | `TestADeadCrowdCostsOneGracePeriodAfterAnElection` |
| [dead-waiter-costs-a-lease](dead-waiter-costs-a-lease.md) | fixed | `TestAWaiterThatDiedJustBeforeItsTurnCostsOnlyAGracePeriod` |
| [dead-waiters-never-dropped](dead-waiters-never-dropped.md) | fixed | `TestOneMembersSilentWaitersDoNotKeepAnothers` |
| [detour-leaves-the-sound-shards](detour-leaves-the-sound-shards.md) | fixed | `TestAWaiterDoesNotKeepItsClientsPaymentsAtACutOffDoor` |
| [distant-leader-is-handed-the-lead-back](distant-leader-is-handed-the-lead-back.md) | fixed | `TestADrainedLeaderDoesNotHandOverToADistantReplica` |
| [doors-blame-themselves](doors-blame-themselves.md) | fixed | `TestDoorsThatAllFareTheSameSendNobodyAway` |
| [draining-slot-shields-holders](draining-slot-shields-holders.md) | fixed | See the entry |
| [draws-misread-their-hold](draws-misread-their-hold.md) | fixed | `TestARepeatedDrawIsToldItsOwnOutcomeThoughItsHoldIsLost` |
| [drills-outlast-a-packages-time](drills-outlast-a-packages-time.md) | fixed | See the entry |
| [early-lull-takes-a-queue-for-a-pace](early-lull-takes-a-queue-for-a-pace.md) | fixed | `TestNothingTimesOutInASecondStormWheneverTheFirstBegins` |
| [edited-data-marks-a-live-folder](edited-data-marks-a-live-folder.md) | fixed | `TestAFolderThatIsInUseIsNeverMarkedAsMoved` |
| [empty-lull-takes-a-queue-for-a-pace](empty-lull-takes-a-queue-for-a-pace.md) | fixed | `TestNothingTimesOutInASecondStormWheneverTheFirstBegins` |
| [endless-wait-ends](endless-wait-ends.md) | fixed | `TestAWaitWithNoLimitOutlastsALongLivedLeader` |
| [enrol-named-twice-gives-a-wrong-key](enrol-named-twice-gives-a-wrong-key.md) | fixed | `TestATerminalThatIsNamedTwiceIsEnrolledOnce` |
| [example-banks-decline-fees](example-banks-decline-fees.md) | fixed | `TestABanksGatewayAllowsTheNetworksFeeAndNoMore` |
| [excels-plain-csv-is-refused](excels-plain-csv-is-refused.md) | fixed | `TestAColumnIsUsedForWhatItIsOrRefusedByName` |
| [export-lacks-postings-for-ever](export-lacks-postings-for-ever.md) | fixed, in the pages alone | `TestAQuietShardSealsItsPaymentsAndKeepsItsNewestPostings` |
| [export-of-a-place-that-is-behind](export-of-a-place-that-is-behind.md) | refuted | `TestAnExportDuringAnUploadEndsBeforeItAndTheNextGoesOn` |
| [export-refused-during-an-upload](export-refused-during-an-upload.md) | fixed | `TestAnExportDuringAnUploadEndsBeforeItAndTheNextGoesOn` |
| [failed-backup-spoils-its-folder](failed-backup-spoils-its-folder.md) | fixed | `TestABackupThatFailsLeavesItsFolderFitForTheNext` |
| [far-voter-swaps-for-nothing](far-voter-swaps-for-nothing.md) | refuted | `TestAFarVoterThatThinksKeepsItsStreams` |
| [fee-bars-a-raise-after-a-capture](fee-bars-a-raise-after-a-capture.md) | fixed | `TestARaiseAfterACaptureOwesARequiredFeeOnlyOnWhatItAdds` |
| [fenced-batch-loses-its-own-lease](fenced-batch-loses-its-own-lease.md) | open | [its script](../../internal/lab/bugs/testdata/fenced-batch-loses-its-own-lease/run) |
| [follower-of-a-hot-account-falls-behind](follower-of-a-hot-account-falls-behind.md) | open | [its script](../../internal/lab/bugs/testdata/follower-of-a-hot-account-falls-behind/run) |
| [following-a-period-spins](following-a-period-spins.md) | fixed | `TestAFollowerAtTheEndOfAPeriodIsKeptWaiting` |
| [format-refused-after-an-early-start](format-refused-after-an-early-start.md) | fixed | `TestServersThatWereStartedTooEarlyCanBeFormatted` |
| [four-doors-stall-a-leader](four-doors-stall-a-leader.md) | fixed | `TestADoorsReportSpendsNothingOnTerminalsThatHaveNoInvitation` |
| [from-files-blocks-the-way-back](from-files-blocks-the-way-back.md) | fixed | see the entry |
| [full-disk-start-panics](full-disk-start-panics.md) | fixed | `TestAStartThatFailsLeavesNoCompactionRunning` |
| [full-door-evicts-long-leases](full-door-evicts-long-leases.md) | fixed | `TestAConnectionKeepsALongLeaseUntilItEnds` |
| [full-door-evicts-waiters-and-holders](full-door-evicts-waiters-and-holders.md) | fixed | `TestAFullDoorSparesConnectionsThatKeepALeaseOrAPlace` |
| [further-standby-never-takes-over](further-standby-never-takes-over.md) | fixed | See the entry |
| [grant-longer-than-max-lease](grant-longer-than-max-lease.md) | fixed | see the entry |
| [grant-longer-than-the-hold](grant-longer-than-the-hold.md) | refuted | None |
| [grow-during-an-unfinished-upgrade](grow-during-an-unfinished-upgrade.md) | fixed | `TestNoShardIsListedDuringAnUpgradeOrARestore` |
| [grow-finds-payments-aborted](grow-finds-payments-aborted.md) | fixed | see the entry |
| [guard-waits-for-a-closing](guard-waits-for-a-closing.md) | fixed | `TestAClosingAccountsSettingsChangeWhileAShardIsCutOff` |
| [half-closed-stream-gets-no-outcome](half-closed-stream-gets-no-outcome.md) | fixed | `TestAHalfClosedStreamGetsTheOutcomeThatItWasPromised` |
| [half-moved-fee-cannot-be-paid](half-moved-fee-cannot-be-paid.md) | fixed | `TestACoordinatorThatMissedTheMoveOfAFeeTakesTheNewAmountForTheOldAccount` |
| [half-sent-header-never-times-out](half-sent-header-never-times-out.md) | fixed | `TestAHalfSentMessageLosesItsConnectionAndAnIdleStreamDoesNot` |
| [hung-gateway-keeps-an-invitation](hung-gateway-keeps-an-invitation.md) | fixed | `TestAGatewayThatReconnectsIsAskedInPlaceOfOneThatHangs` |
| [id-clock-falls-at-restart](id-clock-falls-at-restart.md) | fixed | `TestDoorsGiveTheRightIDTimeFromTheMomentThatTheyRestart` |
| [id-with-no-proposer-cannot-be-read](id-with-no-proposer-cannot-be-read.md) | fixed | `TestAnIDWithNoProposerCanBeReadBack` |
| [idle-terminals-fill-the-account](idle-terminals-fill-the-account.md) | fixed | `TestThousandsOfOneMembersIdleGRPCTerminalsKeepTheirConnections` |
| [init-on-a-copy-stops-the-live-cluster](init-on-a-copy-stops-the-live-cluster.md) | fixed | `TestThePlaceShowsAnOldClusterRunningAndThenStopsIt` |
| [interrupted-recover-cannot-go-on](interrupted-recover-cannot-go-on.md) | fixed | `TestAnInterruptedRecoveryGoesOnAndNoFlagIsDropped` |
| [invitation-overstates-its-time](invitation-overstates-its-time.md) | fixed | `TestAnInvitationsTimeRunsWhileItWaitsForAPoll` |
| [kept-out-terminal-not-told-why](kept-out-terminal-not-told-why.md) | fixed | `TestATerminalThatIsKeptOutIsToldWhyAndHearsNothingUntilItIsLetIn` |
| [late-answers-after-a-blackout](late-answers-after-a-blackout.md) | fixed in the simulation | `TestAfterABlackoutOnAStarvedHostNoAnswerIsLate` |
| [leader-behind-a-narrow-link-stays](leader-behind-a-narrow-link-stays.md) | fixed | `TestALeaderThatHearsEverLaterIsReplaced` |
| [limited-till-cannot-capture](limited-till-cannot-capture.md) | fixed | `TestATillCapturesItsHoldWhateverItsDailyLimitIsByThen` |
| [list-during-a-split-leaves-out-the-child](list-during-a-split-leaves-out-the-child.md) | fixed | `TestAListThatMeetsASplitBeginsAgain` |
| [listener-stays-at-a-cut-off-door](listener-stays-at-a-cut-off-door.md) | fixed | `TestAListenerAtADoorThatIsCutOffFromAShardIsStillInvited` |
| [lock-error-joins-a-jobs-line](lock-error-joins-a-jobs-line.md) | fixed | `TestALocksErrorBeginsALine` |
| [lock-hangs-up-stopped-bystanders](lock-hangs-up-stopped-bystanders.md) | fixed | `TestTheEndOfALocksCommandHangsUpOnNobody` |
| [lock-slips-and-negative-times](lock-slips-and-negative-times.md) | fixed | `TestNoTimeInAFlagIsNegative` |
| [locks-of-one-terminal-evict-each-other](locks-of-one-terminal-evict-each-other.md) | fixed | `TestATerminalsWaitersDoNotEvictEachOther` |
| [long-backup-loses-its-cut](long-backup-loses-its-cut.md) | fixed | `TestReplicasThatAreNotBeingReadKeepACutThatIsOpen` |
| [long-grpc-message-gets-no-problem](long-grpc-message-gets-no-problem.md) | fixed | `TestALongOrCompressedMessageGetsAProblem` |
| [long-pay-all-loses-its-lease](long-pay-all-loses-its-lease.md) | fixed | see the entry |
| [lost-payment-to-a-lost-account](lost-payment-to-a-lost-account.md) | fixed | None |
| [lowered-limit-stops-counted-draws](lowered-limit-stops-counted-draws.md) | fixed | `TestALoweredLimitLetsATillDrawThatMuchOfItsReservation` |
| [lowered-vote-timeout-stops-further-captures](lowered-vote-timeout-stops-further-captures.md) | fixed | `TestARaiseFallsBackToTheDefaultTimeout` |
| [lull-refuses-after-the-storm](lull-refuses-after-the-storm.md) | fixed | `TestAVoterRecoversInFiveSecondsWheneverItsStormEnds` |
| [mirror-removes-a-takeovers-point](mirror-removes-a-takeovers-point.md) | fixed | `TestARunningMirrorEndsWithATakeoverByHand` |
| [mirror-runs-on-after-a-takeover](mirror-runs-on-after-a-takeover.md) | fixed | `TestARunningMirrorEndsWithATakeoverByHand` |
| [mixed-age-keys-stop-all-backups](mixed-age-keys-stop-all-backups.md) | fixed | `TestKeysThatCannotBeUsedTogetherAreAMistake` |
| [moved-fee-makes-a-raise-pay-again](moved-fee-makes-a-raise-pay-again.md) | fixed | `TestARaiseDoesNotPayAgainAFeeThatHasMoved` |
| [moved-fee-stops-a-full-refund](moved-fee-stops-a-full-refund.md) | fixed | `TestAFeeThatMovedInVersion2CanBeRefunded` |
| [moved-servers-old-machine-rejoins](moved-servers-old-machine-rejoins.md) | open | [its script](../../internal/lab/bugs/testdata/moved-servers-old-machine-rejoins/run) |
| [near-process-starves-a-far-ones-acquire](near-process-starves-a-far-ones-acquire.md) | open | [its script](../../internal/lab/bugs/testdata/near-process-starves-a-far-ones-acquire/run) |
| [new-voter-makes-a-raise-pay-its-fee-again](new-voter-makes-a-raise-pay-its-fee-again.md) | fixed | `TestANewVoterDoesNotMakeARaisePayItsFeeAgain` |
| [newborn-shard-is-malformed](newborn-shard-is-malformed.md) | fixed | `TestAShardThatIsListedAndUnbornIsUnavailable` |
| [newer-cuts-evict-a-backup](newer-cuts-evict-a-backup.md) | fixed | `TestNewerCutsDoNotEvictOneThatIsBeingRead` |
| [no-client-tops-up-a-hold-under-a-percentage-fee](no-client-tops-up-a-hold-under-a-percentage-fee.md) | fixed | see the entry |
| [no-receipt-after-clock-jump](no-receipt-after-clock-jump.md) | fixed | `TestADecisionThatIsDatedBeyondTheCertificateIsDatedAtTheSigning` |
| [node-acquire-refuses-a-class-with-private-fields](node-acquire-refuses-a-class-with-private-fields.md) | fixed | see the entry |
| [node-capture-more-fails-as-not-found](node-capture-more-fails-as-not-found.md) | fixed | see the entry |
| [node-ignores-a-repeated-invitation](node-ignores-a-repeated-invitation.md) | fixed | See the entry |
| [node-slip-lifts-a-restriction](node-slip-lifts-a-restriction.md) | fixed | see the entry |
| [null-time-pays-a-hold-outright](null-time-pays-a-hold-outright.md) | fixed | `TestANullTimeDoesNotPayOutrightOrAgain` |
| [offered-snapshot-loses-its-log](offered-snapshot-loses-its-log.md) | fixed | `TestACopyStartsAgainIfItsDonorIsLost` |
| [old-command-line-refuses-first-witnesses](old-command-line-refuses-first-witnesses.md) | fixed | `TestASpreadGivesWitnessesThoughAReplicaDiesMeanwhile` |
| [old-payroll-cannot-go-on](old-payroll-cannot-go-on.md) | fixed | `TestAPayrollOfTheSecondReleaseIsNeitherJoinedNorRefused` |
| [older-hold-cannot-be-raised-after-a-capture](older-hold-cannot-be-raised-after-a-capture.md) | fixed | `TestARaiseOfAHoldFromVersion2IsRefusedIfItRepeatsACreditThatNobodyOwes` |
| [one-hasty-till-shuts-its-members-windows](one-hasty-till-shuts-its-members-windows.md) | fixed | `TestATillThatIsOverItsRateNarrowsNoOtherWindow` |
| [one-mark-shuts-a-light-gateways-window](one-mark-shuts-a-light-gateways-window.md) | fixed for gateways | `TestMarksLeaveALightGatewayRoomForItsNextCalls` |
| [open-console-holds-up-a-rotation](open-console-holds-up-a-rotation.md) | fixed | `TestAnOpenConsoleTakesUpItsRenewedCertificate` |
| [operator-that-writes-first-keeps-the-place](operator-that-writes-first-keeps-the-place.md) | fixed | `TestServersCanUseWhatAnyoneWritesFirstInAGroupsPlace` |
| [oracle-misplaces-a-waiter-queued-afresh](oracle-misplaces-a-waiter-queued-afresh.md) | fixed | `TestAWaiterThatIsQueuedAfreshIsJudgedAtItsNewPlace` |
| [order-outlasts-its-time-after-an-outage](order-outlasts-its-time-after-an-outage.md) | partly fixed | `TestAnOrdersTimeIncludesAMeasuredOutage` |
| [owners-fee-bars-an-equal-raise](owners-fee-bars-an-equal-raise.md) | fixed | `TestADelegatesRaisePaysAnEqualFeeOnlyIfTheOwnerOwesIt` |
| [partial-partitions-of-five-drained](partial-partitions-of-five-drained.md) | fixed | `TestALeaderThatMostDoNotHearStepsDown` |
| [pause-forgets-a-vote](pause-forgets-a-vote.md) | fixed | `TestTheHandlerIsNotAskedAgainHoweverLateARepeatComes` |
| [paused-leader-drops-waiters](paused-leader-drops-waiters.md) | fixed | `TestAnOutageIsNotAWaitersSilence` |
| [paused-voter-commits-nothing-in-a-storm](paused-voter-commits-nothing-in-a-storm.md) | fixed | `TestAVoterThatPausesAsItsStormBeginsComesToKeepItsRate` |
| [paused-voter-on-many-shards-commits-nothing](paused-voter-on-many-shards-commits-nothing.md) | open | [its script](../../internal/lab/bugs/testdata/paused-voter-on-many-shards-commits-nothing/run) |
| [pay-exits-141-on-closed-pipe](pay-exits-141-on-closed-pipe.md) | fixed | `TestAPaymentThatCommitsNeverExitsAsRefused` |
| [paying-once-runs-out-of-deposits](paying-once-runs-out-of-deposits.md) | fixed | `TestATillWhoseOrdersAllCommitNeverLacksADeposit` |
| [payroll-does-not-say-why](payroll-does-not-say-why.md) | fixed | `TestAPayrollThatCannotBeginSaysWhy` |
| [payroll-refuses-ordinary-headings](payroll-refuses-ordinary-headings.md) | fixed | `TestAPayrollAsPeopleWriteItIsPaidAsACleanOne` |
| [payroll-refuses-ordinary-names-and-dates](payroll-refuses-ordinary-names-and-dates.md) | fixed | `TestOneLineAmongOthersCanNameACurrency` |
| [place-called-replicated-later-never-drops](place-called-replicated-later-never-drops.md) | fixed | `TestFilesAreDroppedForAPlaceThatIsCalledReplicatedLater` |
| [plain-await-keeps-dead-waiters](plain-await-keeps-dead-waiters.md) | fixed | `TestAPlainAwaitIsAskedOnce` |
| [plain-calls-lose-their-wait-for-credit](plain-calls-lose-their-wait-for-credit.md) | partly fixed | `TestTheTimeThatAPlainCallWasLeftUnreadCountsTowardsItsDeadline` |
| [practice-ends-the-live-mirror](practice-ends-the-live-mirror.md) | fixed | `TestAPracticeDoesNotEndTheMirrorOfARunningCluster` |
| [printed-id-hides-a-repeated-field](printed-id-hides-a-repeated-field.md) | fixed | `TestAFieldThatIsGivenTwiceIsRefusedBesideAPrintedID` |
| [pushes-keep-a-ceiling](pushes-keep-a-ceiling.md) | fixed | `TestACeilingGoesThoughOnlyPushesAndPendingAreHeard` |
| [quiet-shard-floor](quiet-shard-floor.md) | fixed | `TestTheFloorOfAQuietShardRises` |
| [raise-forgets-a-paid-fee](raise-forgets-a-paid-fee.md) | fixed | `TestAPaidFeeIsRememberedHoweverManyAccountsArePaid` |
| [raise-pending-at-finish-forgets-its-fee](raise-pending-at-finish-forgets-its-fee.md) | fixed, and never released | `TestARaiseThatIsPendingAtTheUpgradeKeepsThePaidFee` |
| [reads-stop-when-disks-stall](reads-stop-when-disks-stall.md) | fixed | `TestReadsAreAnsweredHoweverLongTheLogStalls` |
| [reads-wait-for-slow-witnesses](reads-wait-for-slow-witnesses.md) | open | [its script](../../internal/lab/bugs/testdata/reads-wait-for-slow-witnesses/run) |
| [rebuilt-leader-leaves-a-hole](rebuilt-leader-leaves-a-hole.md) | fixed | `TestAShortOutageOfThePlaceLeavesNoHoleThoughAReplicaIsRebuilt` |
| [recalled-invitations-crowd-out-new-ones](recalled-invitations-crowd-out-new-ones.md) | fixed | `TestAVoterWhoseInvitationsWereDroppedArrivesAgain` |
| [recover-from-disks-cannot-copy-history](recover-from-disks-cannot-copy-history.md) | fixed | `TestRecoverFromDisksCopiesArchivedHistoryOnRequest` |
| [recover-stops-at-a-lost-place](recover-stops-at-a-lost-place.md) | fixed | `TestRecoverSaysHowToGoOnWithOnlyTheDisks` |
| [recovery-drops-advertised-addresses](recovery-drops-advertised-addresses.md) | fixed | `TestASuccessorOnOtherMachinesKeepsTheAdvertisedAddresses` |
| [refused-beside-a-direct-attempt](refused-beside-a-direct-attempt.md) | refuted | `TestAClientThatSaysRefusedAnswersForEachOfItsOwnAttempts` |
| [refused-move-blames-a-live-server](refused-move-blames-a-live-server.md) | fixed | `TestARefusalNamesFirstTheServerThatIsDown` |
| [relays-skip-far-followers](relays-skip-far-followers.md) | fixed | `TestALeaderCutOffFromOtherShardsIsReachedThroughItsFollowers` |
| [remove-cannot-be-run-again-at-its-end](remove-cannot-be-run-again-at-its-end.md) | fixed | `TestARemovalThatWasCutShortEndsOnlyWhenTheServersShowIt` |
| [remove-puts-two-replicas-on-one-host](remove-puts-two-replicas-on-one-host.md) | fixed | `TestOneWeaknessExcusesNoOther` |
| [remove-refuses-to-finish-its-own-plan](remove-refuses-to-finish-its-own-plan.md) | fixed | `TestEveryRouteIsSafeAtEachStepAndEndsFromAnyOfThem` |
| [renewing-a-gateway-makes-it-a-till](renewing-a-gateway-makes-it-a-till.md) | fixed | `TestEnrollingAGatewayAgainDoesNotMakeItATill` |
| [repair-needs-the-offline-key](repair-needs-the-offline-key.md) | fixed | `TestASpareTakesADeadServersPlaceWithTheAuthorityOffline` |
| [repeated-acquire-is-told-a-place-and-dropped](repeated-acquire-is-told-a-place-and-dropped.md) | fixed | `TestARepeatedAcquireKeepsThePlaceThatItIsTold` |
| [replaced-raise-spends-a-fee](replaced-raise-spends-a-fee.md) | fixed, and never released | `TestARaiseThatIsReplacedBeforeAnyCaptureSpendsNoFee` |
| [resends-fill-a-stalled-leader](resends-fill-a-stalled-leader.md) | fixed | `TestResendsToAStalledReplicaAreBoundedInBytes` |
| [restarted-server-hangs-up](restarted-server-hangs-up.md) | partly fixed | `TestACallerFromBeforeAResumptionReturnsWithoutWaitingForASweep` |
| [restarted-doors-drop-waiters](restarted-doors-drop-waiters.md) | fixed | `TestAWaiterHasAWholePeriodFromItsDoorsQuickRestart` |
| [restored-ledger-is-in-1970](restored-ledger-is-in-1970.md) | fixed | `TestTheRulesHoldBetweenARestoreAndItsActivation` |
| [returning-voter-misses-open-invitations](returning-voter-misses-open-invitations.md) | fixed | `TestAVoterWhoseInvitationsWereDroppedArrivesAgain` |
| [revoked-listener-stays-silent](revoked-listener-stays-silent.md) | fixed | `TestAListenerEndsOnceItsTerminalIsRevoked` |
| [revoked-stand-in-unexplained](revoked-stand-in-unexplained.md) | fixed | `TestARevocationExplainsAnAbortOnlyOfWhatThatTerminalAgreedTo` |
| [revoked-stand-ins-yes-stands](revoked-stand-ins-yes-stands.md) | fixed | See the entry |
| [rotation-after-a-restore-locks-the-operator-out](rotation-after-a-restore-locks-the-operator-out.md) | fixed | `TestARestoreKeepsTheFirstOperatorsKey` |
| [route-puts-a-witness-beside-a-replica](route-puts-a-witness-beside-a-replica.md) | fixed | `TestEveryRouteIsSafeAtEachStepAndEndsFromAnyOfThem` |
| [same-point-cannot-be-restored-after-a-grow](same-point-cannot-be-restored-after-a-grow.md) | fixed | `TestAGrownClusterGoesBackToItsRestoredPointAsANewOne` |
| [saved-up-deadlines](saved-up-deadlines.md) | fixed | `TestMembersTakeTurnsAtExpiring` |
| [second-raise-pays-a-moved-fee-again](second-raise-pays-a-moved-fee-again.md) | fixed | `TestEveryRaiseCountsAFeeThatHasMoved` |
| [seeds-miss-four-planted-bugs](seeds-miss-four-planted-bugs.md) | fixed | `TestALookUpAmongUnindexedPostingsGivesOnlyTheCallers` |
| [settlement-of-many-members-times-out](settlement-of-many-members-times-out.md) | open | [its script](../../internal/lab/bugs/testdata/settlement-of-many-members-times-out/run) |
| [shell-under-a-lock-keeps-the-terminal](shell-under-a-lock-keeps-the-terminal.md) | fixed | `TestAShellUnderALockGivesTheTerminalBack` |
| [short-lease-crowd-costs-two-leases](short-lease-crowd-costs-two-leases.md) | fixed | `TestADeadCrowdCostsOneGracePeriodWhateverLeasesItAskedFor` |
| [short-lease-ends-at-a-handover](short-lease-ends-at-a-handover.md) | fixed | `TestALeaseOfASecondOutlastsAHandoverBetweenDistantSites` |
| [short-lease-turn-told-not-waiting](short-lease-turn-told-not-waiting.md) | fixed | `TestABriefLeaseNeedsNoAcceptingOnceTheFirmTimeIsSpent` |
| [side-streams-meet-at-one-server](side-streams-meet-at-one-server.md) | refuted | `TestConnectionsAndStreamsAreBounded` |
| [simulator-cuts-a-missing-leader](simulator-cuts-a-missing-leader.md) | fixed | See the entry |
| [simulator-hides-a-wait-for-the-manifest](simulator-hides-a-wait-for-the-manifest.md) | fixed | See the entry |
| [simulator-overlooks-recorded-rows](simulator-overlooks-recorded-rows.md) | fixed | `TestAReplicasRecordedAnswersAreComparedWithTheLogs` |
| [slip-lifts-a-required-fee](slip-lifts-a-required-fee.md) | fixed | see the entry |
| [slow-disks-shut-a-readers-window](slow-disks-shut-a-readers-window.md) | open | [its script](../../internal/lab/bugs/testdata/slow-disks-shut-a-readers-window/run) |
| [slow-door-reconnect-storm](slow-door-reconnect-storm.md) | partly fixed | `TestABurstAtSlowDoorsFailsNoPaymentAndCausesNoHandshake` |
| [slow-election-misses-the-deadline](slow-election-misses-the-deadline.md) | fixed | `TestAShardThatHasJustTurnedSlowDoesNotSplitItsVotes` |
| [slow-rounds-hold-expiry-up](slow-rounds-hold-expiry-up.md) | fixed | `TestSlowRoundsHaveMoreOverdueEntriesInFlight` |
| [slow-supervisor-drops-the-job](slow-supervisor-drops-the-job.md) | fixed | `TestASupervisorThatStartsLateGoesByTheNewestOrder` |
| [slow-voter-holds-up-a-whole-batch](slow-voter-holds-up-a-whole-batch.md) | open | [its script](../../internal/lab/bugs/testdata/slow-voter-holds-up-a-whole-batch/run) |
| [slower-voter-stays-behind](slower-voter-stays-behind.md) | fixed | `TestAVoterThatHasLostItsQueueIsBehindNoLonger` |
| [slowness-never-ends-on-a-long-path](slowness-never-ends-on-a-long-path.md) | fixed | See the entry |
| [small-client-slips](small-client-slips.md) | fixed | `TestScriptsGetJSONAndTheDocumentedExitCodes` |
| [small-doubt-excuses-a-long-outage](small-doubt-excuses-a-long-outage.md) | fixed | `TestAPaymentIsGivenBackNoMoreThanWasInDoubtWhenItBegan` |
| [small-skew-shortens-a-deadline](small-skew-shortens-a-deadline.md) | fixed | `TestAClockThatIsALittleAheadShortensNoDeadline` |
| [spread-then-remove-is-refused](spread-then-remove-is-refused.md) | fixed | `TestASpreadGivesWitnessesThoughAReplicaDiesMeanwhile` |
| [stalled-leader-queues-operators-without-end](stalled-leader-queues-operators-without-end.md) | fixed | `TestAStalledLeaderStopsQueueingOperatorsChanges` |
| [stalls-keep-dead-waiters](stalls-keep-dead-waiters.md) | fixed | `TestALeaderThatKeepsStallingStillDropsTheSilent` |
| [standby-late-after-slowness](standby-late-after-slowness.md) | fixed | `TestAStandbyTakesOverInTimeAfterBothStreamsWereSlow` |
| [start-clears-a-gibibyte](start-clears-a-gibibyte.md) | fixed | `TestAskingForHugePagesTouchesNone` |
| [statement-between-comment](statement-between-comment.md) | fixed | `TestARangeOfDatesHasExactlyItsPostingsWhateverClocksDid` |
| [status-misses-a-servers-move](status-misses-a-servers-move.md) | fixed | `TestStatusNamesTheServersThatHaveNotHeardOfAnothersNewHost` |
| [status-passes-a-move-that-nobody-has-read](status-passes-a-move-that-nobody-has-read.md) | fixed | `TestStatusNamesTheServersThatHaveNotFollowedAMove` |
| [stopped-link-takes-closings](stopped-link-takes-closings.md) | fixed | `TestNoClosingAndNoCloseOfAPeriodBeginsWhileALinkIsStopped` |
| [storm-waits-under-overload](storm-waits-under-overload.md) | fixed | See the entry |
| [suspended-hides-id-ahead](suspended-hides-id-ahead.md) | fixed | `TestAnIDThatIsAheadIsRefusedAsSuchWhoeverSendsIt` |
| [suspended-shard-stretches-deadlines](suspended-shard-stretches-deadlines.md) | partly fixed; the rest is [one-clock-behind-moves-deadlines](one-clock-behind-moves-deadlines.md) | `TestASuspensionCountsTowardsDeadlines` |
| [takeover-refused-for-leader-sites](takeover-refused-for-leader-sites.md) | fixed | `TestAnInterruptedRecoveryGoesOnAndNoFlagIsDropped` |
| [terminal-with-a-wrong-date-cannot-connect](terminal-with-a-wrong-date-cannot-connect.md) | a limit | `TestAServerIsTrustedFromAYearBeforeItsCertificateUntilItsEnd` |
| [test-of-rows-injects-no-fault](test-of-rows-injects-no-fault.md) | fixed | `TestRowsWhoseSyncFailedAreNeverBelieved` |
| [tests-that-depend-on-their-start](tests-that-depend-on-their-start.md) | fixed | see the entry |
| [tests-that-race-at-the-clients](tests-that-race-at-the-clients.md) | fixed | See the entry |
| [tests-that-race-at-the-server](tests-that-race-at-the-server.md) | fixed | `TestAFailedSyncIsNotBelievedAfterARestart` |
| [tests-that-race-in-the-drills](tests-that-race-in-the-drills.md) | fixed | `TestTheReaderDoesNotGiveUpOnAClusterThatKeepsAnswering` |
| [thinking-voter-is-refused-after-aborts](thinking-voter-is-refused-after-aborts.md) | fixed | `TestVotesThatAreInTimeForEndedPaymentsGetNothingRefused` |
| [true-disk-is-called-an-old-copy](true-disk-is-called-an-old-copy.md) | fixed | `TestEverySetOfDisksHasAllThatPrecedesItsReportedTime` |
| [turn-runs-out-during-a-cut](turn-runs-out-during-a-cut.md) | **partly fixed** | `TestATurnDoesNotRunOutWhileItsWaiterCannotBeHeard` |
| [turn-runs-out-during-a-pause](turn-runs-out-during-a-pause.md) | fixed | `TestATurnDoesNotRunOutWhileItsShardIsPaused` |
| [turn-runs-out-while-disks-stall](turn-runs-out-while-disks-stall.md) | fixed | `TestATurnDoesNotRunOutWhileDisksStall` |
| [unaccepted-lease-outlasts-max-lease](unaccepted-lease-outlasts-max-lease.md) | fixed | `TestRefusedCallsDoNotKeepALeaseThatIsNotAccepted` |
| [unchecked-refund-needs-its-sale](unchecked-refund-needs-its-sale.md) | fixed | `TestARefundNeedsItsSaleOnlyFromVersion2` |
| [unlabelled-copy-is-trusted](unlabelled-copy-is-trusted.md) | refuted | `TestAWrongNumberForAnUnlabelledCopyStopsTheNextExport` |
| [unlisted-door-is-believed](unlisted-door-is-believed.md) | fixed | `TestADoorThatIsNotListedCannotRaiseTheVersion` |
| [unread-call-gets-a-second-deadline](unread-call-gets-a-second-deadline.md) | fixed | `TestTheTimeThatACallWaitedAtItsDoorCounts` |
| [unread-call-is-not-refunded](unread-call-is-not-refunded.md) | refuted | `TestACallThatIsGivenUpForHavingLainUnreadCostsCredit` |
| [unread-settings-pass-for-a-change](unread-settings-pass-for-a-change.md) | fixed | see the entry |
| [up-forgets-an-unfinished-restore](up-forgets-an-unfinished-restore.md) | fixed | `TestARestoreThatWasCutShortIsNotTakenForANewCluster` |
| [vanished-folder-still-acknowledges](vanished-folder-still-acknowledges.md) | fixed | `TestAReplicaWhoseLogVanishesIsCopiedAgain` |
| [void-lets-a-pending-raise-through](void-lets-a-pending-raise-through.md) | fixed | `TestARaiseThatIsPendingAtTheUpgradeBreaksNoObligation` |
| [vote-advises-asking-by-the-id](vote-advises-asking-by-the-id.md) | fixed | `TestAVoteThatGivesUpDoesNotAdviseAskingByTheIDAlone` |
| [voter-that-slows-is-refused](voter-that-slows-is-refused.md) | open | `TestAVoterThatComesToThinkSixSecondsLongerIsRefusedNothing` |
| [waiter-dropped-when-its-door-returns-in-a-cut](waiter-dropped-when-its-door-returns-in-a-cut.md) | fixed | `TestAWaiterIsNotBlamedInACutOnceItsDoorHasBeenAway` |
| [waiters-dropped-while-all-doors-are-down](waiters-dropped-while-all-doors-are-down.md) | open | [its script](../../internal/lab/bugs/testdata/waiters-dropped-while-all-doors-are-down/run) |
| [waits-outside-the-deadline](waits-outside-the-deadline.md) | fixed | `TestAPlainCallsWaitForItsTurnCountsTowardsItsDeadline` |
| [watched-replica-never-catches-up](watched-replica-never-catches-up.md) | fixed | `TestWatchingAReplicaThatIsBehindDoesNotHoldItBack` |
| [watchers-beyond-the-window-are-never-told](watchers-beyond-the-window-are-never-told.md) | fixed | see the entry |
| [witness-wait-ends-short-leases](witness-wait-ends-short-leases.md) | fixed | `TestALeaseIsKeptThoughItsAnswersAreSlow` |
| [yes-by-hand-waits-for-the-window](yes-by-hand-waits-for-the-window.md) | fixed | see the entry |
| [young-backup-loses-its-stand-ins](young-backup-loses-its-stand-ins.md) | fixed | `TestCutsThatWereReleasedGoBeforeOneThatHasYetToBeRead` |

## The leads

The first search also left forty suspicions that had no test.

| Lead | Verdict |
|---|---|
| L1 | [failed-fsync-believed-after-restart](failed-fsync-believed-after-restart.md): fixed |
| L2 | [backup-harms-the-earlier-one](backup-harms-the-earlier-one.md): fixed |
| L3 | [backup-folder-not-synced](backup-folder-not-synced.md): fixed |
| L4 | [machine-restored-with-its-memory](machine-restored-with-its-memory.md): partly fixed |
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

The second search, of `62de3b6`, left 47 more. [One table](known.md) settles those, and every fault that the journal and the manual admitted then.

## Fixes that no tester has tried

Each has its own test. Nobody else has tried to break it on real processes.

- **The node:** move-crashes-the-count-of-holders, unlisted-door-is-believed, audit-races-a-closing-replica, thinking-voter-is-refused-after-aborts, one-mark-shuts-a-light-gateways-window.
- **Refunds, raises and tills:** told-sale-is-not-refundable, suspended-till-loses-its-bounds, raise-pending-at-finish-forgets-its-fee.
- **Restores:** second-restore-voids-an-open-hold, third-restore-revives-a-lost-payment, second-restore-shuts-out-a-listed-order, refused-doors-hide-slow-uploads, short-outage-hides-the-first-place, activate-advises-a-choice-in-one-backup, and the second parts of raised-order-shuts-out-its-successor and verify-overlooks-a-missing-log.
- **Backups:** operator-that-writes-first-keeps-the-place, new-keys-ask-for-a-restart.
- **Payrolls:** payroll-cuts-an-amount-before-a-dash, payroll-pays-one-foreign-line, payroll-refuses-ordinary-names-and-dates.

## Leads that nobody has followed

Testers and developers suspected these, mostly from reading, and had no time to try them.

- A voided payroll of 9,000 lines, run again, paid none of the 6,800 that were left in 190 s. That was seen, and may be the budget of aborts. A heading `Reference` with a no-break space in Latin-1 stopped a begun payroll from going on, once.
- `neverDrew` may call a listed draw `not_held` if a second restore keeps its hold's end from the other history. Repeating a half-finished activation may reset a kept hold's count of draws.
- A recorded raise is spared version 4's rules even if that version confirmed it. So after a restore, a confined till might send another terminal's raise, and void it.
- A reservation's draw whose vote has its proposal's time would show its voter as not asked.
- A replica follows its seats before it takes its inbox, so a stall between the two might count a late answer from an old witness.
- A `machine remove` that began while the servers were down waited for a copied file. `grow` prints its first split before it refuses an unfinished upgrade. Deleting a log that a reader of the stream had passed stops that reader, with no `gap`. A new leader forgets a failed expiry until the next backup.
- `backup verify` named five of six logs that a tester had deleted. With one replica and syncs of 1.5 s, an `Acquire` was not confirmed in 30 s.
- A server that missed a new `backups.address` needs a second restart.
- Moving a whole site that `leader_sites` names keeps its last server out until `publish`.
- An operator's act is synced on the replica's goroutine, so a slow disk may cost the leader an election. A gRPC batch that is full of details may pass 4 MiB.
- Once, a rotation waited 100 s for an operator's connection that injected resets had probably left half open.
- Payrolls with the title "Sterling Ltd" or "PHP team", or with a department "CAD", are refused as if they named a currency.
- Repeated elections restart the grace of dead waiters, as leases.md says. The simulator's leases are too short to reach the acceptance of a grant.
- On overloaded cores, waiters were dropped during a cut in three runs, and not when those were repeated. That may be [a waiter that leaves a sound door](dead-waiter-keeps-a-lock-for-an-outage.md).
- Two operators can share one cut. Once one has released it, it may be evicted first, and the other's audit then exits with 4.
- A long run of leases of 0.5 s or less that run out unreleased may use up the shared bound on prolonging, although no waiter is dead.
- A replica that fails to read a segment which it has only just archived may not mend it until another read fails.
- A batch of over 16 KiB is not counted as waiting while it is decoded, which may add to [late answers](late-answers-after-a-blackout.md).
- Renewing a server during step 2 of a rotation would issue from the new authority, which terminals that are not yet renewed refuse. Once, `drain` just after a move used the old address.
- With syncs of 1.6 s, a hold was freed 5.8 s late.
- `TestPowerCuts`, which runs only on request, needed a vouch after its blackout with lost disks while its servers shared one host. On six hosts that round has not been drawn.
- A new `lock` inside one of the second release waits for itself, since `TOLLGATE_ENCLOSING` has changed its form. That was seen once.
- Twice, on starved cores, a shard stayed down after two of its three disks were emptied. The third may have been behind its witnesses, which would make that right.
- A practice restore that shares the live place may block the next `activate`, and a salvage's backup there may stop a shard.
- If only a log's files are deleted, and not its folder, that is noticed at the next start.
- The console lists a partly captured hold at its full amount. A caller that keeps reconnecting to a full door may displace two tills each time. The example merchant keeps a refused price if it crashes just after the commit.

These were refuted. The empty lists of a cluster that was wholly wiped let nobody in. A debit without a fence needs no holding back after a restore, which ends every lease.
An id clock that gains expires no id early, as `TestAnIDClockThatGainsExpiresNoIDEarly` shows.
