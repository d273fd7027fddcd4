# From 200 ms away, the console said that no payment was open

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** The page said "1 of 1 shards serving", and "No payment is open." beside a count of 1.

**Cause.** Three calls were made in turn, and shared 500 ms. The survey's error was dropped, and the page took no survey for an empty one. It did the same for a shard with no leader, and for a server's costs and slow payments.

**Fix.** The survey and the costs are asked for together, with 500 ms of their own. Each list names the shards or servers whose part is missing, and is called empty only if none is. A total that lacks a shard is shown as a dash.

**Test.** `TestAServerThatIsNearEnoughToBeUpIsSurveyed` and `TestAListThatCouldNotBeAskedForIsNotShownAsEmpty`.

**Cost.** A view can take a second. A server that is over 500 ms away is still shown as down, with the reason.
