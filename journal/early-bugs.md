# Bugs found while the first release was built

These were in the servers and the client, and all are fixed. Later bugs have [a file each](bugs/README.md).

| Bug | Harm | Found by | Regression test |
|---|---|---|---|
| A rejoiner's answer hid the number that it was asking for | One replica ignores another for ever | Model, in the design | `ANSWER_WITH_OLD_NUMBER` in `spec/` |
| A late request from a dead attempt to rejoin outnumbered the live one | The same | Model, in the design | `STAY_OUTNUMBERED`; `TestALateRequestToRejoinShutsNobodyOut` |
| A rejoiner could answer before "rejoining" was on disk, report an unsynced log end, or be sent a message made for its earlier incarnation | Confirmed entries lost | Reasoning, while modelling the design | The simulator's seeds |
| A replica killed just after rejoining never looked at its recovery point again | A shard with no leader, for ever | Simulator | `TestACrashAtEveryStepOfRejoining` |
| A replica below its recovery point never forgot a dead leader | It reported no health problem and ignored a forced rejoin, so nothing could bring the shard back | Simulator | `TestReplicasThatWaitForALostLeaderGoOn` |
| A deposed leader that had installed a snapshot answered a late request for a chunk of its own | A sound replica stops | Simulator | `TestALateRequestForAChunkIsIgnored` |
| A flipped bit in the label made a folder look like another server's | A replica that never starts again | Simulator | `TestDamageIsSetAside` |
| A failed write to Pebble's manifest panicked on one of Pebble's goroutines | A server on a full disk crashed without saying why | Outside testing | `TestAFullDiskLosesNothing`, `TestAServerOnAFullDiskSaysSoAndRecovers` |
| A power loss while Pebble opened could keep a manifest's marker without the manifest | A good folder set aside | Crashing the store at every write | `TestInstallingASnapshotIsAtomic` |
| A folder marked as damaged skipped the check of its label | Another server's folder set aside | Review | `TestAnotherServersFolderIsLeftAlone` |
| A reply that an account exists carried no cut number | A backup that owes a credit to an account that it lacks | Review | `TestNewsFromAnotherShardBringsItsCut` |
| Cut numbers and restored tokens came from the clock | After one cut under a fast clock no backup would restore, and a second restore could repeat tokens | Outside testing | `TestNoSeriesOfRestoresRepeatsAToken`, `TestACutIsNewToEveryShard` |
| Restoring the same servers again | The tokens of their generation were issued twice | Outside testing | `TestNoSeriesOfRestoresRepeatsAToken`, `TestAuditBackupAndRestore` |
| One `Release` with the last serial | Its terminal could never lease again | Outside testing | `TestNoSerialStopsATerminalLeasing` |
| A proposer's yes with a digest of zeros counted as one with none, in both decoders | A payment captured by a vote for other terms | Checker, in the `melee` drill | `TestBadRequestsAreRefusedAndTheStreamGoesOn`, `FuzzBatch` |
| A proposer that votes later had nothing held | A capture could fail for want of funds | The demo | `TestDemo` |
| An accomplice could finish a revoked terminal's open payment | A revoked terminal's money moves | Review | `TestAnAccompliceCannotFinishARevokedTerminalsPayment` |
| A coordinator that had missed a revocation could debit other shards | The same | Review | `TestAShardThatMissedARevocationCannotDebitOneThatDidNot` |
| One gateway's reads of the feed forced elections | Honest payments nearly stopped | Review, then a flood | `TestFloodsTakeOnlyTheirMembersBudget` |
| Calls held for one payment took quadratic time | A stalled leader | Review, then a flood | `TestCallsHeldForOnePaymentAreEachAnsweredOnce` |
| A voter that kept reconnecting was invited to everything each time | The same | Review, then a flood | `TestArrivingAgainAndAgainBringsFewInvitationsAndLosesNone` |
| Pins, blocked debits, ids dated in the future and a pool's listing had no bound | One member could make an entry take very long | Review | `TestAMemberCanTieOnlyItsShareOfPaymentsToLeases`, `TestARangeOfKeysFilledInAdvanceIsNotReadToItsEnd`, `TestDeclaringAFullPoolAgainListsFew` |
| A batch that seemed to be followed by a TLS alert made its connection rest twice at once | Any terminal could crash a server | Review | `TestABatchThatComesWithAPauseEndsItsSessionOnce` |
| A MiB of empty legs took 140 ms to decode, on the poller and at no charge | One terminal held up every connection | Review | `TestALongBatchHoldsUpNobody`, `TestBytesThatAreDearToDecodeAreCharged` |
| A closed connection slept off its caller's whole debt, which each new one added to | A terminal that kept reconnecting could fill a server's memory | Review | `TestAClosedConnectionDoesNotSleepOffItsDebt` |
| A plain `Await` could spin outside the quotas | A door's time wasted | Review | `TestAPlainAwaitIsAskedOnce` |
| A survey's order depended on a heap's history | Replicas list open payments differently | The shard's stories, on a twin that restarts | `TestStories` |
| Decoding an absent value kept the old one | None seen | Review | `TestReadingUndoesWriting` |
| A hostile gateway filled a window with invented votes | Goodput collapsed | `storm` drill | `TestFloodsTakeOnlyTheirMembersBudget` |
| Refusals and retries took an overloaded server's time | Goodput was 0.56 of the best | `storm` drill | `TestTheWindowHoldsBackProposalsButNotWhatFinishesThem` |
| A terminal over its door's budget had its calls wait in the socket until it had given them up | It retried for ever | `impatient` drill | `TestACallerThatOutrunsItsBudgetIsToldANarrowWindow` |
| One late vote, or one refused deposit, narrowed a window to one call | Waiters' calls and acquisitions were refused | Review, and `TestTurmoil` | `TestOneLateFinishingCallLeavesRoomForMany`, `TestOneRefusalForABudgetLeavesRoomForOtherCalls` |
| A door that was cut off from a shard went on waiting for its outcomes | `Pay` hung | Review | `TestAWatchOutlastsAnElectionButNotBeingCutOff` |
| Every door told a new leader of all its watches at once | One member could stall each new leader, by 0.2 s for each door | Review | `TestANewLeaderIsToldOfWatchesAFewAtATimeAndOfEveryMembersSoon` |
| A payment with any fence had no rate, and was never dropped | A way round a member's budget, and round the queue's bound | Review | `TestFencesAreNoWayRoundABudgetOrTheQueuesBound` |
| Each voter's invitations took a place of their own in its member's queue | A stranger could hold up that member's calls | Review | `TestInvitingAMembersTerminalsHoldsUpNoneOfItsCalls` |
| A feed was charged by its page, however far it looked | Costly reads of history for almost nothing | Review | `TestAFeedCostsByWhatItMayReturn` |
| A repeat of a payment lost its deposit | A terminal that had retried through an outage was refused for 17 s | `impatient` drill | `TestRepeatsCostNoDepositUnlessTheirPaymentHasAborted` |
| A gateway's window started at its limit, and the first marks came back behind four long entries | A storm's goodput was 0.01 of the best, with elections | `storm` drill, and the simulation of overload | `TestStorms`, `TestAWindowGrowsBeyondItsStartOnlyWhileItIsUsed` |
| A voter that only listens stayed on a server that was isolated | It got no invitations | `failover` drill | `TestWithoutAMajorityEveryRequestIsAnswered` |
| A stopping door reported a voter after its new door had, and then took its invitations with it | Clean payments timed out in a rolling restart | `failover` drill | `TestWhatWasSentToADoorThatWentIsSentToTheVotersOther` |
| A leader forgot the voters at a door that was only slow, if they also seemed to be at a door that was stopping | The same, [on an overloaded machine](drills.md#a-rolling-restart-on-an-overloaded-machine) | `failover` drill | `TestAVoterAtADoorThatWasOnlySlowIsNotForgotten` |
| A feed's page was shared evenly among all shards, even those with nothing | On 16 shards, a member with one busy account read 12 postings a page | `business-day --full` | `TestAFeedsPagesAreFullWhenOnlyOneShardHasMore` |
| A renewal replaced a server's key and then its certificate | A server that started between the two exited | `business-day --full` | `TestAServerStartsInTheMiddleOfARenewal` |
| `tollgate status` tried servers in turn, and a silent one used up a short timeout | It showed no server at all | The loss of a site | `TestStatusIsNotHeldUpBySilentServers` |
| A jump of the wall clock counted as a late decision | A false alert, and a wrong metric | A clock jump on separate machines | `TestAJumpOfTheWallClockAbortsNothingAndHidesNoOverrun` |
| The batch interval held a batch though every answer was ready | Slower answers | A benchmark | `TestTheLastAnswersDoNotWaitForThePace` |
| The client's error took its fate from its context's cause | An unknown payment could look refused | The client's tests | `TestAnotherCallsRefusalDoesNotRubOff` |
| A wait that ran out was queued afresh if the cluster noticed before the client | `Acquire` said "unavailable" for "busy" | Repeating the command line's tests on a busy machine | `TestAWaitThatTheClusterEndsFirstIsBusyToo` |
| A door that had been isolated came back reporting terminals that had left, and took their invitations | 1% of clean payments timed out after a site came back | The loss of a site, on separate machines | `TestADoorThatComesBackDoesNotTakeAVoterThatHasLeftIt`, `TestADoorThatIsCutOffForgetsOnlyThoseItSentAway` |
| A restarted replica said "follower" while it was far behind | A rolling restart could go on too soon | Reading, after a failed drill | `TestAReplicaThatIsFarBehindSaysSo` |
| Doors shed on a machine that was only nearly full | Waits of 20 s after a failover | `failover --full`, beside the older code | None but that drill |
| Refusals for a dead shard were retried at a steady rate, and terminals left healthy doors | Late answers, and bystanders' waits of 2 s | `no-majority --full` | `TestALongOutageKeepsNewWorkAwayButNotWhatFinishesIt`, `TestServerThatPassesOnAShardsRefusalsIsKept` |
| A new leader filed every terminal before it served | 190 ms more after each election | Handing over under load | `TestAMachineThatBeginsToLeadIsToldOnlyWhatItHasMissed` |
| Each of a new leader's account lookups made another look through 4,096 accounts | Stalls of a second, and further elections | `blackout` drill | `TestABlockIsLookedThroughOnlyUntilItIsFoundWhole` |
| Unfiled reports lifted the limit of three doors for a voter | One terminal multiplied a new leader's work | Review | `TestAVoterAtEveryDoorIsInvitedAtFew` |
| A client obeyed an isolated server's retry hint after leaving it | 3 s more wait | Review | `TestServerThatIsCutOffCannotKeepACallWaitingElsewhere` |
| A client with a standby took 30 s to notice that every server had lost power | Its payments timed out meanwhile | The loss of every server, on separate machines | `TestKeepAlivesBesideAStandbyComeWithinAVoteTimeout` |
| A door evicted half-done handshakes for its own slowness, and clients gave theirs up after 1 s | After an outage, most handshakes were wasted for 10 s or more | `blackout --full` | `TestStallersMakeRoomAndTheBusyDoNot`, the client's [scripts](../internal/clientcore/testdata/search.txt) |
| TLS followed an outsider's own chain of certificates; the peer and monitor ports had no rule for silent connections | No new connections at a door; no files left; no metrics | Outside testing | `TestOnlyTheFirstCertificateIsLookedAt`, `TestStrangersUseUpNeitherFilesNorPorts` |
| Reflection and health knew nothing of revocation or quotas | A revoked terminal pulled gigabytes | Outside testing | `TestARevokedCallerIsServedNothing`, `TestReflectionIsChargedForItsAnswers` |
| gRPC skipped the interceptor that counted plain calls | Their number had no limit but gRPC's own | The test above, which tries every call | `TestOpenPlainCallsAreBounded` |
| A replica applied a second's worth of its log without a break | Further elections after a restart | `blackout --full` | `TestALongLogIsAppliedInSlices` |
| With that mended, a replica said "follower" while it had much to apply | A rolling restart could go on too soon | Review | `TestAReplicaWithMuchToApplySaysSo` |
| An idle listener has no standby for 10 to 60 s after an outage | If its server freezes then, payments that need its vote time out | Real clients, in an independent check | `TestAnIdleClientThatWaitsForAStandbyLeavesAFrozenServer` |
| The first cure for that pinged all together, and left a slow server after 1 s | More payments failed after an outage | The independent check, then `blackout` in turn | `TestAnIdleClientThatWaitsForAStandbyBearsASlowServer` |
| A waiter stayed for 3 s or more with a door that was cut off, and if it lost its place `Acquire` queued again without a word | Live waiters lost their places | A review; no drill cut a site off and left it reachable | `TestWaiterLeavesASiteThatIsCutOffAtItsFirstFailure`, `TestDroppedWaiterIsTold` |
| A client sent a new attempt for each one that its caller had abandoned | A busy terminal went over its quota in an outage, and stayed there | A review | `TestABusyTerminalIsRefusedThroughAnOutageAndRecovers` |
| Overdue payments waited for the leader's batch interval, and for one cache miss after another | 300,000 took over 5 s on a slow machine | `pile-up --full` | `TestABacklogOfOverduePaymentsSkipsThePace` |
| A leader with long rounds logged at most 1,024 calls in 20 ms | A cap on a hot shard | Counters, in the `storm` drill | `TestOnlyFullEntriesOfCallsSkipThePace` |
| A leader's refusals of one member narrowed everyone's window | One member's flood stopped honest payments | Review, then a flood | `TestHeavyMembersShareByCostAndALightOneIsNeverMarked` |
| Operators' acts left no trace, and the audit believed each account's opening balance | Money created, or an account lent out, unseen | Outside testing | `TestActsShowWhoDidWhat`, `TestPlantedDifferences` |
| Calls to one server were checked only against its own replica | A revoked operator vouched for a disk, or read a cut | Outside testing. The simulator has no door, so no caller to check | `TestARevokedOperatorCannotUseAServerThatMissedIt` |
| A drain, hand-over or vouch named no version | An abandoned one took effect late | Review | `TestALateCallToAServerIsRefused` |
| A replica sealed a segment itself after it had verified its copy for a snapshot, and never verified it again | It never caught up | Simulator, 5 of 1,392 sealing seeds | `TestASegmentThatIsSealedHereAfterItWasGatheredIsGatheredAgain` |
| A look-up tried every segment that had an older authorisation | With long vote timeouts, too many for an archive to answer in time | Review | `TestALookUpReadsFewSegmentsHoweverLongPaymentsStayOpen` |
| A statement for a range of dates ended at the first posting that was too old | Postings were left out after a clock was set back. The simulator's rule assumed the same | Review | `TestARangeOfDatesHasExactlyItsPostingsWhateverClocksDid` |
| A statement for a range of dates looked in memory for a posting that only a newer segment had | A replica that is catching up could crash | Review | `TestASegmentMayBeNewerThanTheRecentPostings` |
