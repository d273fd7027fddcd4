# Clients that shared a host filled its cores while every server was down

**Kind:** hang. **State:** partly fixed; the rest is [late-answers-after-a-blackout](late-answers-after-a-blackout.md). **Found by:** a run of 40,000 real Go clients through a blackout.

**How it showed.** The clients' eight cores were full before any server was back, and recovery took 43 s. We rebuilt it with 8,000 clients on two cores, and 2,000 payments a second.

**Cause.** A profile showed little but dialling. Within seconds every client has a call waiting, and such a client dialled three times a second, at about 130 µs for each refusal.

**Fix.** Once it has made an attempt for each server, a client dials about once a second, unless a lease or a place in a queue is at stake. Both clients do so.
In the last 5 s of the outage, dials fell from 14,893 a second to 7,736, and the clients' cores from 1.85 to 1.08. That is one run each, on a very crowded machine.

**What is left.** Recovery was no better: 9 s against 8, with 7,666 answers over 2 s against 4,250, as the clients timed them. Their handshakes and their backlog then take most of those cores. In a second pair, other programs starved both runs, and neither recovered within 13 s. That part is [late-answers-after-a-blackout](late-answers-after-a-blackout.md). With 48 servers, the slower pace begins only after about 14 s.

**Test.** The last script of `search.txt`, which both clients run.

**Cost.** After an outage, a call may wait up to a second longer for its connection.
