# Many followers of one member's feed stop a door for seconds

**Kind:** hang. **State:** open. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P105, P9, P216.
**Takes:** one member with 100,000 waiting `Feed` calls at one door, here 1,000 from each of 100 gateways, all within their windows. The feed is idle, and "waiting is free", so no budget holds them back. Four gateways are enough to make the door pause for a second, and its server lose its leads.

**How it showed.** Expected: other members are served, as when the same calls are a hundred members' (a wait of 0.6 s).
Got: a bystander at that door waits over 5 s for a payment, and hears of its timeouts as late.

**Cause.** `tendFeeds` (internal/node/router/feeds.go:148) takes each overdue waiter out of its member's list with a pass over the whole list. All time out about once a second, so that is quadratic. It holds the router's lock, which every call needs.

**A fix to try:** filter each member's list once, after the loop.
**Also:** `watchEnded` (leader/holders.go:36) and `closingUnconfirmed` (leader/closings.go:83) do the same, but budgets bound them.

**Test.** [Its script](../../internal/lab/bugs/testdata/followers-of-one-feed-stall-a-door/run) is expected to fail. Its finder saw it in 3 of 3, with waits of 5 to 15 s. The control passed 2 of 2.
