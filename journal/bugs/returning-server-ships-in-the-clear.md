# A server that was down when encryption was published backed its shard up in the clear

**Kind:** security. **State:** fixed. **Found by:** a tester of layouts.

**How it showed.** `recipients` was published, and every server that ran was restarted. Server 1 then started with its old bundle, took the lead back, and wrote a backup and its logs in the clear until a second restart.

**Cause.** A server fixed its settings for backups as it started, before it had heard of the newest edition.

**Fix.** Each use of the place takes the newest `recipients` that the server has heard of. Only dropping them all waits for a restart.

Shipping nothing while a change waits lost: every ordinary change of settings would stop the backups until the last restart.

**Test.** `TestAServerShipsNothingInTheClearOnceItHasHeardOfKeys`.

**Cost.** New keys are used before the restart, so a mirror needs their secret before they are published. A server that leads before it has heard of them is not stopped. A new address still needs the second restart, which `status` asks for.
