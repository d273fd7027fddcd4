# On a slow line, a reader that was behind in the feed stopped for good

**Kind:** hang. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** At 1 Mbit/s a reader got pages of 200, 400 and 800 postings, and then none, while its line stayed full.

**Cause.** A client heard its server only when a whole batch had come. Pages doubled until one took over a second. The server was then silent, and the client asked another for the same page.

**Fix.** In both clients, part of a batch starts the count of silence again. A page that took over a second is followed by one half as long, since a door hangs up on a write that takes too long.

**Test.** `TestAPageThatTakesSecondsToArriveIsNotTakenForSilence` in `client`, and [the reproduction](../../internal/lab/bugs/README.md) with the Node client.

**Tried and dropped.** The first half alone. That passed at 512 kbit/s, and failed at 256 once a page took 16 s.

**Cost.** A reader whose pages are slow for another reason, such as a far archive, gets shorter ones. Node sees only whole TLS records, of up to 16 KiB, so on a line of about 128 kbit/s it may still take a server for silent.
