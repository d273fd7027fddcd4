# A bad line opened part of a file, and a run past the last number opened low ones

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** A file of over 65,536 accounts with a line for account 2^64-1 was partly opened, and its outcome was called unknown. So was one with a balance below its floor.
A run of 70,000 from 2^64-10 opened account 65,530, which nobody had named.

**Cause.** Only the servers applied those rules, and to one call at a time. The Go client split a long run into calls, and its numbers wrapped round.

**Fix.** `account open --file` applies the servers' rules to each line before it sends any. The Go client refuses a run that is out of range before it splits it. The Node client opens no accounts.
Accounts are numbered up to 2^64-2, as before, and the command's help now says so.

**What it does not cover.** An account that is named twice in a large file, or is open already with other settings, is still found only when its call is made. That outcome is rightly unknown.

**Test.** `TestABadRunOfAccountsOpensNothing`.

**Cost.** None.
