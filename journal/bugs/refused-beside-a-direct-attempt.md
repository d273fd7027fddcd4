# A client seemed to say "refused" while its attempt was unanswered

**Kind:** suspected wrong answer (P23). **State:** refuted. **Found by:** a tester of the promises.

**How it showed.** The first edition of the outside checker, with seed 255, called P23 broken once in 16,220. The `Pay` of revoked terminal 1.12 ran from 52.467 to 52.961 s and was refused as `revoked`.
An attempt with that id went to frozen server 5 at 52.467 s, and was answered at 53.954 s with its fate unknown.

**Cause.** The attempt was not the client's. The story `twins` pays through a client, and sends the same id once more on a `Conn` of its own, at times as the same terminal and at the same moment. The record shows which this was:

- It has tag 6 on a stream whose tags 2 to 5 were sent from 45.660 s on, and all five were answered together. They are a status with detail, a pay under another terminal's number, and two cancels, as the load sends them directly.
  That stream bore 8 s of silence, as the load's own are set to.
- The client's stream, to server 9, had ended at 46.182 s, and it had no other until 53.958 s. Fourteen of its calls ended together at 52.961 s, in the words with which a door refuses a handshake.

So the call made no attempt, and "refused" was true of it. That edition could not tell the two kinds of attempt apart.

Both clients were read too. A call has at most one open attempt. It leaves the state *sent* only by that attempt's answer, by its loss, or by being cancelled, and the last two set `Unknown`, which is never cleared.
That is so on main, retired and side streams, in a swap, and at `Close`. A refused handshake ends only the calls that are held.

**Fix.** None in the clients. [The checker here](../../internal/lab/outside/README.md) marks direct attempts, and holds a client to every one of its own. By it, P23 held in 15,713 cases with seed 255, and in 15,258 more with only cuts, pauses and flapping.

**Test.** `TestAClientThatSaysRefusedAnswersForEachOfItsOwnAttempts`. A script in `internal/clientcore/testdata/search.txt`, which both clients run, now has a revocation while attempts are open on a retired stream.

**Cost.** None.
