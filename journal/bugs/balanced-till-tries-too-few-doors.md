# Behind a balancer, a till at a cut-off door tries too few others

**Kind:** hang. **State:** fixed. **Found by:** `TestATillIsServedWhateverPathsAreCut`, when an unrelated change moved its random draws.

**How it showed.** Two of three doors were cut off from everything, and the balancer went on offering all three. A voter drew those two again and again, and 16 payments that needed it timed out.

**Cause.** A client whose door is cut off tried three times at once, and then after 1, 2 and 4 s or more. That suits a client that can choose an address that it has not tried. By chance alone, about one in twenty missed for 10 s.

**Fix.** A client whose only address is a balancer's makes 16 more attempts, 150 to 450 ms apart.

**Test.** `TestTillsBehindABalancerSoonFindTheOneDoorThatServes`, which failed on 8 seeds of 12; `reach.txt` in `internal/clientcore/testdata`.

**Cost.** If every door behind a balancer says that it is cut off for 5 s, each listener makes up to 16 more resumed handshakes. That was not measured at full size.
