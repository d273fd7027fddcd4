# The history checker

**The problem.** Every run ends with a check of what clients saw, up to 25 million payments, while the clients are being
killed and frozen. A false alarm teaches people to ignore it, and a blind spot hides a lost payment.

## Getting a request on file before it is sent

If a killed client's last requests are missing, the checker finds a commit with no yes, or money from nowhere.

| Option | Why, or why not |
|---|---|
| A buffer, flushed now and then | The checker would have to excuse whatever a killed process might have done. Liars are killed all the time, so most rules would go blind. Not built. |
| A `write` before each batch is sent | Sound. But a terminal's batch is one request, so it is a system call for each, and the client would need a hook for batches. Not built. |
| Append to a mapped file | Sound, since the pages outlive the process. A request and its answer take 1.06 µs with no allocation (`BenchmarkAttempt`). **Chosen.** |

A record's first byte is written last, so half a record is none. The file grows by writing zeros and not by truncation,
since a full disk under a sparse mapping is a signal and not an error.

## Checking 25 million payments

Holding decoded events would take well over 1 KB a payment. A fixed-size digest of each event would be small, but then
every new rule changes the digest, and a breach cannot show its events. Instead the first pass keeps 24 bytes an event:
its subject's hash and where it is on file. The second decodes one subject's events again, so rules are plain code over
the API's own messages. Decoding twice is the price, and was two thirds of the checker's time.

Three changes followed, together, and no rule changed:

- The common messages are decoded by hand into reused memory, and any other by the generated code. The doors have such a decoder, but a checker that shared it would share its mistakes.
- The index goes to a temporary file, 128 items at a time.
- Payments are dealt into parts by their ids' time, and not by a hash, so that a part's events lie together on file.

| One run each, with the same verdict | Processor time | Elapsed | Memory beside the mapped history |
|---|---|---|---|
| 0.35 million payments on 4 crowded cores: before; after | 8.7 s; 4.0 s | 2.3 s; 1.1 s | |
| 2.6 million of an overloaded run, on 32 quiet cores: before; after | 170 s; 77 s | 8.5 s; 3.6 s | 1.3 GB; 0.6 GB |

I expected a fifth of the time, and got under half. Memory still grows with the busiest account's legs and the payments under leases, by some tens of bytes a payment.
The final reads now take longer than the check: 12 s for that run's 2.6 million balances and about 2 million statuses.

## Balances without a search

Linearizability of a ledger is too large a question for Porcupine: one fee account has millions of overlapping credits.
But each leg has a time from which it is possible, and one by which it is certain. Those give every read a least and a
most balance, by prefix sums over the account's reads. For the final read the two are equal, so "opening balance plus
committed legs" needs no rule of its own. Nor does "no write lands after a newer grant": the newer grant only brings
forward the time by which a fenced payment's legs are certain. What is lost is exactness while payments overlap a read.

## Porcupine for values

A Put of unknown fate stays open for ever, and each doubles the search. Porcupine also keeps a bit set for each step, so
its memory is quadratic. Versions solve both. They say which Puts took effect, so the others are dropped. And a write
was done by the first sight of any later version, which lets a history be cut into pieces of 1,000 operations without
losing a stale read that spans them. A test plants one three pieces back.

## Time that stands still

My first thought was that a token used 30 s into a 10 s lease is stale. That is not sound: lease time stops while a shard
has no leader, and a renewal of unknown fate may have landed. Yet "accepts an expired token" must be caught with no
successor to prove it. So the caller may state the longest stall that its faults can have caused, and only then is
anything called late.

## What the tests corrected

- Falling tokens broke three rules at once, two with misleading messages, since the others take the order of grants from
  the tokens. Tokens are now checked first, and nothing else is said of a resource on which they fall.
- A script for the final reader showed a credit and then answered "pending". I had meant it as a correct cluster. The checker
  was right to object.

## What real servers corrected

The five lease drills passed at once, which proved little: the reference mix seldom reads an account that was just paid.
So I wrote the melee drill. It found one bug in the server and two false alarms in the checker.

- **Server.** A proposer's yes with a digest of 32 zeros passed for a digest left out, and captured the payment. The
  door's hand-written decoder had the same hole, and the drill found that too.
- **Checker.** I took "prepared only once its signer has said yes" to cover a proposer that votes later. Authorising is
  meant to hold the money, so that hold can be older than a lease and be captured during it.
- **Checker.** A waiter can be granted unseen, find its own token by Inspect, and release it. It is then rightly told that it
  does not wait. I had thought of this and dismissed it as too rare. It came up twice in the first run that tried it.

The first melee missed three of six planted bugs in one run, because faults left it only 300 to 400 leases. With more locks, three
loops for each terminal and five calm seconds it has about 1,800. internal/lab/check/README.md says what it catches now.

## Planted bugs

Each had one small run of `tollgate drill melee`.

| Planted bug | Caught as |
|---|---|
| "Committed" is said before every shard has it | `balance`, 5 times |
| A lease is handed over before its payments have landed | `balance`, 10 times |
| Anyone may use a current token | `fenced` 88, `one-holder` 22, and others |
| A renewal can shorten a lease | `one-holder` 49, `full-term` 7, and others |
| The last waiter is served first | `first-come`, 6 times; in two more runs the drill ended without a verdict |
| A leader reads balances without proving that it still leads | **Not caught**, in three runs. A deposed leader is seldom asked in time. The simulator catches it. |
