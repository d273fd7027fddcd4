# Protobuf by hand

**The problem.** A door reads three kinds of request, and writes payments, problems and invitations, with about 350 lines of hand-written protobuf code
(`internal/server/wire/decode.go` and `encode.go`). That is a second description of those messages, which must follow the proto files, and it has had a bug:
it took a digest of zeros for none ([the history checker](history-checker.md)). It had been compared only with the standard generated code, which works from tables.
vtprotobuf generates plain Go for each message, and might be as fast with nothing to maintain. We meant to switch unless it clearly lost.

**Built** (`5eba7f4`). vtprotobuf v0.6.0 for the whole API, with pools for the nine messages on the way in, and benchmarks of all that a door must do: from bytes to calls,
and from answers to bytes in a reused buffer. Each benchmark checks that its way gives the same calls, or the same message, as the others.
A batch of 1 is a terminal's payment, with three legs and a signer. A batch of 64 is a busy gateway's: 32 payments, 24 votes, 4 status reads and 4 balance reads,
answered together with 24 invitations and 24 outcomes. Every way ran once, and then all again, seven times over:

    go test ./internal/server/wire -run '^$' -bench . -cpu 1 -benchtime 400ms

Each cell is the median µs for a batch, the range, and the allocations. The machine was shared, with a load average of about 60 on 32 cores, which is why the ranges are wide.
[other.jsonl](../docs/results/other.jsonl) has every run.

| | Decode 1 | Encode 1 | Decode 64 | Encode 64 |
|---|---|---|---|---|
| By hand | 0.69 (0.51 to 0.88); 3 | 0.06 (0.05 to 0.07); 0 | 26.5 (25.5 to 64.5); 110 | 13.5 (12.6 to 18.4); 32 |
| vtprotobuf, with pools | 0.91 (0.89 to 1.94); 7 |  | 38.4 (37.0 to 58.3); 245 |  |
| vtprotobuf | 1.24 (1.22 to 2.01); 21 | 0.38 (0.37 to 0.63); 7 | 51.3 (49.9 to 80.2); 794 | 40.6 (37.7 to 60.7); 664 |
| The standard generated code | 2.33 (1.80 to 3.23); 22 | 0.83 (0.81 to 1.42); 7 | 76.5 (71.8 to 204); 795 | 72.3 (71.0 to 109); 664 |

**Chosen: by hand.** For a gateway's batch, in and out, vtprotobuf at its best took 79 µs against 40, and made 909 allocations against 142. It loses most in encoding,
where its fastest run took twice as long as the slowest by hand. It must first build a tree of messages from our own types, and the hand-written code builds none.
It also has two costs that are not speed:

- It does not check that strings are UTF-8. It accepted a memo of the byte `0xff`, which the standard code refuses. A door relies on that check, since it copies one terminal's memo into another's invitation, and that terminal's library would refuse the whole batch. We would have had to check every string ourselves.
- It added 20,310 generated lines, and a dependency, to the package that every Go client imports.

So we removed it. The benchmarks stay, with the other two ways. `FuzzBatch` and `TestEncodingMatchesTheGeneratedCode` hold the hand-written code to the standard code,
which also handles every message that is not common.

**What we guessed wrong.** That generated code would be about as fast. In decoding, with pools, it is near: 1.3 to 1.5 times as long, and for a batch of 64 the ranges overlap.
Without pools it allocates as often as the standard code.

**What this does not show.** We did not run a cluster with it. The difference is about 0.6 µs a request, and a commit costs the servers well over 100 µs, so by arithmetic
it is about 1% of a commit. It should count for more in an overload, when a door does little for a request but read it and refuse it. We did not try pools for the messages on the way out.
