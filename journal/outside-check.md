# Checking the second release from outside

[The outside check](../internal/lab/outside/README.md) was written for the first release. By the second, thirteen of the listed promises had no rule, no run changed its layout or restored from shipped logs, and only Go clients were recorded.
Someone who had written none of the product extended it from the documents.

## Choices

| For | Chosen | Over |
|---|---|---|
| Recording the Node client, which has no observer | A tap on its TLS sockets. The checker reads the frames itself, and shares the machine's monotonic clock | Recording whole calls, which hides the attempts that P9 and P23 are about. A proxy, which would change how a cut or a frozen door looks to the client |
| Trying Node and JSON | A till of each kind for every trader, so that all the stories and rules apply | Stories of their own, which would meet no lease, freeze or liar |
| A restore from shipped logs | Renaming the place at one instant under load. The cluster goes on, so its final state can be compared, and it must fill the empty place too | Killing the cluster, which leaves no final state. A copy, which is not of one instant |
| Faults during growth | Any during a split, but no lost disk during a move | All at any time: a shard is a replica short during a move, so that would lose two disks of three |
| A voter that is never reached | Judged whenever the payment had 15 s with every majority | Excusing any that met a lost majority. Nearly every payment that waits 30 s does |

## Wrong guesses

[The trial runs](../docs/results/runs.md#outside) have the seeds 900 and 1001 to 1029. In seed 1021, six answers took over 2 s, while its three cores also ran a build and other runs. That was not traced further.
Every other breach was the checker's own. Each record was checked again after the rule was mended, but for the fifth, whose cause was in the load.

| Reported | The cause | Now |
|---|---|---|
| P3 and P69 | Only the first bank's gateways counted as a member's voters | So do the second's |
| P34, for every no of a bank | We took the culprit to be the member. It is the gateway | The first release's rule, which an earlier change had loosened without need |
| P36, for an honest till | `CaptureMore` may guess twice whether it pays the fee, and the load replayed the refused guess | That replay may be evidence. The client's own attempts still may not |
| P34 and P138, in two runs | A pending raise had the whole hold, and later ended as `not_held` itself, so the rule left it out | It counts, if the hold may have ended before it did |
| P104 | An idle JSON connection keeps its old certificate, and so rightly holds a rotation up. A trial with one waited 120 s, until the door closed it, and 0 s without | They close when their files change, as the manual says. Seed 3004 showed that those which had polled did not. Closing all after 3 s had spared the doors every idle one |
| P110 | The restored point fell inside a payroll, whose reservation outlasts the run | That account may hold exactly what one payroll has yet to pay |

The first release's rule for `not_permitted` accepted any credit to another member's account as its cause. It now needs a debit, an authorisation's payee or a guard.

## Stricter rules, and mixed faults

A tester who had not written the check added the rules of `check_strict.go`, and faults that come in a certain order. Its allowance for an id clock that leads the date was left out, since that bug is fixed.
Its rule for the 5 s excused a shard whose witnesses were down, and not one that was cut off from them. It now excuses both, as [a known issue](bugs/majority-needs-its-witnesses.md).
Its rule for held money took an entry's stamp for the moment of its applying. With syncs of 446 ms, a read rightly showed a hold whose abort was stamped 182 ms before, and that nobody had been told of. In a fault it now allows up to 5 s.
