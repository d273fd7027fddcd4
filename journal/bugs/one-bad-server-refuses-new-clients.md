# One server's bad certificate made clients refuse to start

**Kind:** wrong answer. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** With one certificate of three expired, a third of new clients were told `not_permitted`, though their credentials were good.

**Cause.** Before any welcome, the first failed handshake ended the search.

**Fix.** The search goes on, with no pause, until every given address has been tried. It ends as `not_permitted` only if half have refused. An address that was given twice also hid those after it, and no longer does.

**Test.** `search.txt` in `internal/clientcore/testdata`, which both clients run.

**Cost.** Wrong credentials cost a handshake with every given address. If over half of those are down as well, the caller waits for its own deadline.
