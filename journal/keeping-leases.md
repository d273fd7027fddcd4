# How a client keeps a lease, and gives it back

## Problem

A client lost live leases by its own doing, and left dead ones behind.

- It sent a renewal only after the last was answered, so each had to take under two fifths of the lease. Between distant sites they take longer.
- Node's event loop stood still while `payAll` copied a list, or while a burst of calls added listeners to one signal.
- A release was cancelled by closing, by a context that had ended, and by the lease's own context, which the release itself ends.

## Renewals overlap

A renewal is sent every fifth of the lease, whether or not the last is answered. Each answer counts from its own sending, so that is as safe as before.
A renewal may now take nearly four fifths of the lease. While none is under way, one is also sent after a third of what is left, for a lease that is near its maximum hold.

The first renewal cannot leave before the grant arrives. So if the grant leaves less than twice the time that it took, `Acquire` waits for that renewal.
Until then nobody relies on the lease, so it may run out by our clock and still be confirmed.

| Option | Why not |
|---|---|
| Renew sooner, one at a time | It allows only a half |
| Send after a third of what is left, even while others are under way | A slow cluster would get about ten more from each lease, just when it can least take them |
| End the retries of a renewal when the next is sent | The rule for leaving a door that strands a renewal needs that call to live on |

It costs five renewals in each length of a lease, where there were three. In an outage up to five are being retried, where there was one.

No client can keep a lease through a longer silence than itself. In the simulator, with round trips of 130 ms, a renewal takes up to 454 ms, and 954 ms across a change of leader.
So there a lease of 1 s is kept only while the leader stays, and one of 1.5 s outlasts a planned handover. The first version of the test met that handover by accident.

## Node keeps its event loop free

A signal gets one listener, with a set of its calls. Calls beyond 512 in one turn wait for later turns, apart from those that keep or give back a lock.
Calls that finish work are counted apart, by kind. With one count for all, a capture waited behind new payments, and a test caught that.
Making 40,000 payments under one signal took 18 to 47 s, 1.5 s with one listener, and 0.5 s with turns too.

`payAll` must copy its whole list before it returns. These are for 500,000 proposals with different terms, on three cores of a busy machine:

| Copy | Time |
|---|---|
| Objects, by the schema, as before | 2.0 s |
| Objects, checked as they are copied | 2.1 s |
| One growing array, with each byte of a key as an item | 0.9 to 1.2 s |
| Arrays made at their full size, with bytes apart. This is used | 0.4 to 0.55 s |

Any copy can outlast some lease, and no answer can be read meanwhile. So it stops at half of what the shortest lease has left, and refuses the whole list.
A tenth of the lease would be safe too, but would refuse that list under a lease of 2 s.

## Releases run by themselves

A release has its own lifetime. A caller's context bounds only the wait, and the release goes on for 5 s after that. Closing waits up to a second for releases.

Closing also gives back every place in a queue, and every lease that renews itself. It had ended their contexts already, so those locks were held by nobody.
A program must now stop its guarded work before it closes, as it must before it releases. A lease with `NoRenewal` stays, since it was taken to last its time.
