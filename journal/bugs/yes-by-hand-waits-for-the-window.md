# A yes that was cast by hand waited behind the client's window

**Kind:** other promise (sound payments abort). **State:** fixed. **Found by:** a tester of the Go client.

**How it showed.** A till that waited for 15,000 payments signed 60 others in turn. Each `Sign` took up to 600 ms, and 20 to 36 timed out.

**Cause.** A yes first reads the payment's terms. That read ranked behind new work, in a window full of calls that a door holds for a second.

**Fix.** In both clients, a read of a payment's terms goes first, and a 64th of the window is kept for such reads. In a window of under 64 it takes the next free place.

**Test.** clientcore/testdata/explain.txt.

**Tried and dropped.** Sending the read outside the window was not built: a door of the last release would refuse it for as long as the window was full.

**Cost.** A till has 504 other calls under way at most, where it had 512.
