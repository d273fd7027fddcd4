# A credit to an account that its shard had lost stopped every replica

**Kind:** crash. **State:** fixed. **Found by:** a tester of the fix for [accepted-loss-forks-feed-and-export](accepted-loss-forks-feed-and-export.md).

**How it showed.** A shard lost an account with its disks. While it was down, another shard that knew the account committed a credit to it. The loss was accepted, the credit arrived, and the shard panicked as it applied it. The entry was in its log, so no restart would have helped.

**Cause.** A credit to a known account needs no prepare, and cannot be refused. No link had a part in opening the account, so none showed the loss.

**Fix.** A leader logs a link's messages only up to the first credit whose account it lacks, or has in another currency. The link waits there, and the leader's health problem names the account and the currency. Once an operator has opened it again, the credit is posted and the payment is told as committed. The check is always made, since disks that have all gone back lose accounts too.

**Test.** TestACreditToALostAccountWaitsUntilItIsOpenedAgain (removed with `--accept-loss`) in the simulator.

**Tried and dropped.** On paper: skipping the credit, which would tell "committed" for money that went nowhere. And opening the account unasked, whose owner the shard no longer knows.

**Cost.** A leader decodes each link message once more, and looks up each unprepared credit's account. The speed was not measured. While the link waits, payments that need it are refused. If the account is opened again in another currency, only a restore helps.
