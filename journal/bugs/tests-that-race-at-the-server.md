# Tests of the server that failed by chance

**Kind:** tests that were wrong. **State:** fixed. **Found by:** CI, and a tester of the tests.

**How it showed.** CI failed once in `TestExpiredCertificateLosesItsConnection`. The tests of `internal/server`, `node`, `shard` and `lab/attack` were then read, and run on four cores
with ten to thirty of them at once, with and without the race detector, and with their processes stopped for 50 to 300 ms at random.

**Cause.** Each test had its own. None was a wrong answer of the server's.

| Test | Failed | Cause | Fix |
|---|---|---|---|
| `TestExpiredCertificateLosesItsConnection` | 3 of 59 | It swept a year ahead while the write of a batch that it had read had not returned, and so counted as stuck | It waits for that write, and runs over both carriers |
| `TestATerminalThatIsKeptOutIsToldWhyAndHearsNothingUntilItIsLetIn` | 5 of 249 | The client asks again after that refusal. If the deadline finds an attempt on its way, the error is rightly "no answer" | It asks three times, one attempt each, and each must be refused |
| `TestANearlyFullDiskRefusesOnlyNewPayments` | never | The same | The same |
| `TestTerminalThatNeverReadsIsBoundedAndDropped` | 2 of 5 | Filling megabytes of the kernel's buffer took over 30 s under the race detector | The buffer is small |
| `TestUnfinishedFramesCostTheirMemberItsConnections` | 1 of 6 | It took over 10 s, so the door's own sweep rightly cut the honest half-sent frame | The door of these tests does not sweep by itself. Those that need a sweep call it, and none can now pass by one. `TestTheDoorSweepsByItself` sweeps every 10 ms, and sees a drop |
| `TestAMemberThatIsOutOfCreditHasOnlyItsQuietCallersRead` | once | The connection that ran up the debt could meet it too, and slept for hours | It is closed first |
| `TestStrangersUseUpNeitherFilesNorPorts` | 1 of 2 | With so few files a port's patience is some milliseconds, which a starved honest caller misses | It is unchanged, and `heavy`: it has four cores, and no race detector. `TestAServerOutlastsAFloodOfStrangers` runs a smaller flood under the detector: files stay bounded, nothing crashes, and a newcomer is served afterwards |
| `TestAClosedConnectionDoesNotSleepOffItsDebt` | never | It counted from the sleepers of earlier tests, which wake. It could hang up before its last connection was filed | It begins and ends with none, and waits for the filing |
| `TestBytesThatAreDearToDecodeAreCharged` | never | The charge was paid off while the test waited | It measures the charge of decoding alone, under a debt |
| `TestWhatIsHeldLeavesInOneBatch` | never | A pass of the poller could end between the two pushes, and release the first | It pushes on the poller's goroutine |
| `TestAStandbyIsToldOnceAndIsPresentOnlyWhenItListens` | never | The count of standbys falls just before one is taken off the list | It waits for the sessions to end |
| `TestAPaymentFromBeforeTheFirstActivationIsLostAndNotExpired` | never | It gave its ports up, and used them again | It stops the server, and keeps the ports |
| Those that call `exported`, and `TestExportAndRotateSyncTheirLastStep` | never | An export of a running cluster's folder refuses a segment that is half uploaded | They go on only after that refusal, for a segment that was not yet archived. The last exports a copy |

**Fix.** As in the table. The server's only change is that the time between a door's sweeps is a field.

**Test.** Those in the table. Two others proved too little. `TestAFailedSyncIsNotBelievedAfterARestart` skipped if its payment did not commit: it now fails then, and if no sync failed.
`TestAReplicaOfFiveThatHearsOnlyTwoWaitsAndSaysForWhom` brings back a check that was lost with [the rejoin of five](five-replicas-reboot.md).

**Tried and dropped.** Shrinking the buffer of the accepted socket. The poller has taken its file by then, so it is set on the listener.
On paper: a floor under a port's patience. A port gets through places/patience stallers a second, and the two shrink together to keep that rate. With a floor, a server
with 512 files would take many times longer to empty the kernel's backlog, and the honest caller would be shut out there instead.

**Cost.** That a newcomer is served *during* a flood is no longer checked under the race detector. The failure was real: on a server that is both flooded and short of files,
an honest caller that is slow by some milliseconds is taken for a staller, and must try again. That is not changed. With 8,192 files to spare, it has the port's whole patience.
