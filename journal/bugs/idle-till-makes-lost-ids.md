# A till that was idle across a restore gave its next sale an id from the gap

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** A Go or Node till that does not listen made no call until a window after `close-gap`. Its next sale, which was new, was answered `lost`, "may have committed before".

**Cause.** A client counts on from the last time that it heard, and doors tell only open streams of a leap. A client that does not listen looked for a server only when it had a call, and an id is made before the call.

**Fix.** Every client replaces a stream that has ended. One that neither listens nor has a call tries a server every 5 to 15 s. A call drops that search for a quick one.
`FreshID`, and Node's `freshId`, wait for a server to give the time unless one has in the last second. Every example and command uses them. `NewID` keeps its signature, and so its limit.

**Test.** `time.txt` in `internal/clientcore/testdata`, which both clients run, and `TestAnIdleClientHearsTheTimeOfTheNextServer`.
`TestATillThatIsCutOffAcrossARestoreMakesNoIDFromTheGap` has a till that reaches no server. It now calls `FreshID`.

**Tried and dropped.** Only on paper: reporting `lost` as refused for an id that this client has made and not sent before. Another terminal of the member may have sent it.

**Why `NewID` cannot be mended.** A till that reaches no server cannot tell a long outage from a restore. After the first its id must have the old generation's time, and after the second the new one's. No id has both.
So no id that is made without waiting is right in both cases. These were weighed on paper, and not built:

- Giving an id a very old time, or none, once the till has been out of touch for a window. Its sale would be aborted or refused, and not left in doubt. But so would every such sale after a mere outage, which commits today, and an id would expire before it was a window old.
- Reporting `lost` as refused if this client made the id less than a window ago, and so after the gap was closed. If the old cluster still runs somewhere, another terminal may have paid with it there, and the customer would pay twice.
- Having `NewID` wait for a server. It takes no context and returns no error, so it would hang for a whole outage, and Node's cannot wait at all.

The answer errs on the safe side: no money has moved, and the till is told to ask the operator.

**Cost.** An idle client keeps a connection where it used to give it up at the first fault, and makes a handshake for it.
A till that has been idle for a second makes one round trip to its door before a sale. A busy one makes none. A second is the shortest window, so clients need not be told their cluster's.
