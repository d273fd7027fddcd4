# How to lay out 48 machines

**Problem.** Machines with many replicas, and machines that are only doors, had run only on one computer. There a packet is nearly free and processors are scarce. Between virtual machines it is the other way round.

**Questions that only separate machines can answer.** They need the full size, since the peak's 500,000 connections need 26 doors, and the network's cost grows with its packets.

1. What is the floor on those machines under the peak, and which stages hold the rest of the wait?
2. How many of the 48 should hold replicas, and how many should lead?
3. Does a longer pace, with fewer packets, shorten the wait?
4. How much processor time does the virtual network take, on doors, leaders and load machines?
5. In the best layout, how do the last release and today's code compare? What do sealing, and the loss of a leader, a door or a site, cost?

The first borrowing answered 1, 3 and 4. Leaders have since been spread and the beat mended, so a second must answer 2 again, and 5.
