# The worst ten seconds

**Problem.** Over 10 minutes at the peak the p99 was 42 ms, but 386 ms in the worst 10 s. About 4% of payments stalled at a time, for up to a second, with no election.

**Wrong guesses.** A busy host; then a collection, a page fault or a flush in one server; then the growth of log files, which all replicas reach together. We timed them all.
In 4 minutes no server, and no machine, paused for 100 ms. A sync took 0.4 ms at the median and about 1 ms at the p99, one that grew a file about 1.5 ms, and a checkpoint 1 ms.

**What it was.** A small program on each machine, which was not kept, logged its own lateness, the time stolen from it, and TCP's counters each second, and we set those beside the slow payments' doors.

1. **One path between two machines goes dark**, for a fifth of a second to over a second. In second 35 a load machine counted 446 TCP timeouts and one door 254, and nobody else more than one. Every slow payment was that door's.
   The share was as high as 4% because the generator dealt terminals to processes by one remainder and to doors by another that shared its factors. A whole door's terminals were on one machine.
   Real ones are not, so `1ef89cc` deals them evenly. That is a change to the measurement, and not to the system.
2. **One machine loses CPU to its host.** In the next run a door lost 1.7 of its 4 cores in its worst second, and the p99 stood at 60 to 70 ms for 15 s. A door has a twentieth of the payments, so nothing else need be wrong.

**What we did.** [Fewer wake-ups](poll-interval.md) give a busy host fewer chances to be late. A server now logs `paused` when either of its sides stands still for 100 ms, which is the first thing to rule out.

The code as it then stood ran for 10 minutes on hosts that were busy throughout. There was no stall, and its worst 10 s was 124 ms, but its p99 was over 50 ms in every second.

Now [what is late goes a second way](second-paths.md), and [leadership and terminals leave a server that keeps others waiting](fitness.md).

**A trap.** Two runs reported 32 and 168 violations, such as votes sent after the commit that counted them, and leases that overlapped by a few milliseconds. The load machines' clocks had drifted 62 ms apart, and the check allows 50 unless told otherwise.
Their histories were not kept, so we could not check them again. With the clocks held together the same code had none, even at `--clock-error 10ms`. `bench` now measures the clocks itself.
