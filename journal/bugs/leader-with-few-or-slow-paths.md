# A leader with few or slow paths stayed, and calls to it kept failing

Lead L26.

**Kind:** hang. **State:** fixed. **Found by:** testers, as a lead of the first search for bugs.

**How it showed.** In the simulator, with five replicas, a leader that kept only one or two paths stayed in power, and many calls failed to the end. With its paths to other shards delayed by 0.8 to 4 s, up to all payments between shards failed.

**Cause.** Relays were tried blindly, and a slow path counted as good. Acknowledgements that came late but steadily kept a slow relay in use, and taught the sender to be patient with it.
When copies did overtake the slow path, it was no longer late, so the copies stopped.

**Fix.** Relays are [chosen by what they reach](relays-skip-far-followers.md). A path whose last round trip took 700 ms is not offered to others, gets copies within the usual budget, and tries one relay after another.
A direct packet that comes 250 ms after its copy proves nothing, so a path that lags like that counts as broken until it catches up.

**Test.** `TestALeaderWithFewOrSlowPathsServesEveryDoor`.

**Cost.** With `share_packets`, a slow shared route is left for the direct one, which means more packets. With delays of 0.8 s, a call still failed now and then in our trials: under 1% after the first ten seconds.
