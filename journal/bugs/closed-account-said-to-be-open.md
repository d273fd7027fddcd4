# `account open` said that a closed account was open

**Kind:** success that was not earned. **State:** partly fixed. **Found by:** a tester of the operator's tools.

**How it showed.** An account was opened, closed, and opened again with the same settings. The command printed "account 960 is open", and exited with 0.

**Cause.** A shard accepts a repeated opening whatever has happened since, so that it can be repeated however late. The command took that to mean that the account was open.

**Fix.** Given one account, the command reads it afterwards, and is refused as `account_closed` if it is closing or closed. Given several, it reads none, as its help now says, and its count includes any that have closed.

**Test.** `TestOpeningAClosedAccountDoesNotSayThatItIsOpen`. `TestOpeningSeveralAccountsDoesNotCountAClosedOneAsOpen` shows what is left, and is expected to fail.

**Tried and dropped.** On paper: reading every account of a run, which may have millions. Still to try: having each shard say how many of a run have closed.

**Cost.** One more read. If that fails, the command exits with 4.
