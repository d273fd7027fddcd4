# `tollgate listen` went on in silence after its terminal was revoked

**Kind:** a failure that is not reported. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** The command neither said anything nor ended, though it could never be invited again.

**Cause.** A client that is refused as `revoked` stops looking for a server, and tells only the calls that are waiting. The command made none.

**Fix.** Whenever its stream ends, the command waits for the next with `Client.Conn`. So it gets the refusal, prints it and exits with 1.

**Test.** `TestAListenerEndsOnceItsTerminalIsRevoked`.

**Tried and dropped.** On paper: asking each second. An answer to such a call would count as a sign that the server is useful.

**Cost.** The command looks for a new server as eagerly as a client with a call to make. A program that only listens still learns of its revocation from its next call.
