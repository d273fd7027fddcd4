# A client named a door as its own standby, and lost both streams

**Kind:** hang. **State:** fixed. **Found by:** a reader of the code.

**How it showed.** In a script. A client took a slow door for silent, dialled again, and came to the same door, as it may through a balancer. It then sent each stream a hello that named the other's server. A door ends a stream for that.

**Cause.** The client took any second stream for one at another server.

**Fix.** In both clients, two streams at one server both listen, and neither stands by.

**Test.** `standby.txt`, which both clients run.

**Cost.** None. A blind attempt to stand by may still come to the door that it names. It is refused there, and would have been of no use.
