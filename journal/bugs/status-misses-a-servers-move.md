# Status did not name the servers that lacked another's new address

**Kind:** misleading advice. **State:** fixed. **Found by:** a tester, as a lead.

**How it showed.** After `tollgate move SERVER HOST`, a server with the old cluster file showed no problem.

**Cause.** [The file's edition](status-passes-a-move-that-nobody-has-read.md) left such moves out.

**Fix.** Servers also report `layout_server_moves`, and `status` compares it.

**Test.** `TestStatusNamesTheServersThatHaveNotHeardOfAnothersNewHost`.

**Tried and dropped.** On paper: adding them to the edition. During an upgrade, every server of the second release would seem to have an old file.

**Cost.** None.
