# A backup saved one shard in place of another, and replaced the good one

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Server 1 was moved, and server 4 later took its address. Server 2 came back with an old cluster file. A backup through that door had shard 1 twice, verified,
and replaced the earlier backup. After a restore, half the accounts were missing. An audit blamed a sound replica, and `status` showed nothing wrong.

**Cause.** A cut is read at the addresses that one door gives, and whoever answered was taken for the server that was meant.

**Fix.** Each of a cut's connections refuses any certificate but that server's, so the replica counts as unreadable and another stands in.
`status`, and the commands that wait on it, show a server as down if another answers at its address, and say why.

**Test.** `TestNoServerIsTakenForTheOneThatHadItsAddress`.

**Cost.** None.
