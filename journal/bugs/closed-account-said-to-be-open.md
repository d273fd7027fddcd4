# `account open` said that a closed account was open

**Kind:** success that was not earned. **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** An account was opened, closed, and opened again with the same settings. The command printed "account 960 is open", and exited with 0.

**Cause.** A shard accepts a repeated opening whatever has happened since, so that it can be repeated however late. The command took that to mean that the account was open.

**Fix.** A door already asks every shard whether an opening conflicts, before it opens anything. That answer now counts the accounts that are closing or closed, and `OpenAccounts` returns the sum.
The command counts them apart. Given one account, it is refused as `account_closed`.

**Test.** `TestOpeningAClosedAccountDoesNotSayThatItIsOpen` and `TestOpeningSeveralAccountsDoesNotCountAClosedOneAsOpen`.

**Tried and dropped.** On paper: reading every account of a run, which may have millions; and failing for a run with a closed account, which would stop a file from being repeated after a restore.

**Cost.** One more look-up of each account, in a read. No rule of the log changed.
