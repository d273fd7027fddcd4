# A network that loses packets

## The problem

On 48 machines, the worst 10 s of a run had a p99 of 246 ms where the median second had 53. The logs showed one server's network going dark for about a second.
That came when a host chose, so no change could be judged by it. The drills could kill or freeze a server, or silence a proxy between two. None could darken the way to the terminals,
or lose a few packets. And a proxy delivers what it holds the moment that it is healed, while TCP waits for its next retransmission, which can more than double an outage.

## The options

**A filter on each socket.** The kernel's own TCP would then do the rest. But our Linux refuses `SO_ATTACH_FILTER` on a TCP socket to a user without privilege.

**A network namespace, with the kernel's packet filters.** That is as real. An ordinary user can make one on our machine, but many systems and containers forbid it, and the drill must run wherever `go test` does.
The drill would also have to start itself again inside.

**More proxies.** Every terminal's connection would pass through the drill's process, with two more files and two more wake-ups for each packet. That would be part of the quiet spell with which faults are compared.

**Each process holds back its own writes.** Servers and the load already write through `netpoll.Conn`.

## The choice

The last. The drill's processes map one small file that names the present fault, and with none a write goes straight to its socket. A release build has no such hook.

A write that is lost holds up all behind it. It is sent again after 200 ms, and then after twice as long each time. One more rule matters for loss: on a busy connection the next packet reveals the gap,
and TCP mends it within a round trip. Without that rule, every lost packet between two leaders would cost 200 ms, and we would be curing a fault that real networks do not have.
With it, 9% loss between two leaders for 3 s delayed no payment past 76 ms, while 8% between a follower and its terminals, whose connections are mostly idle, delayed 62 past 100 ms.

The timers are Linux's defaults. We have not compared the model with a real lossy network, and it leaves out congestion control, so it is probably too kind to a busy connection under heavy loss.

## What we guessed wrong

- That drawing each fault's length at random would do. With seven dark spells, the default seed's longest was 713 ms of a possible 1,500, and the system met the target before any work on it, with a p99.9 of 334 ms.
  Now every run has the same twelve kinds of fault, and their severities are spread evenly over the range. The seed chooses which gets which.
- That the p99 would show it. In that run it was 1.01 times the quiet spell's, since one server of 48 touches few payments. The p99.9 and each fault's own line are what tell.
