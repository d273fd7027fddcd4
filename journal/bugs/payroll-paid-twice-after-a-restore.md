# After a restore, a payroll whose first try lacked funds was paid twice

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the restores.

**How it showed.** The member sent the second round's lost payments again by hand, and then repeated the command. Everyone was paid again, under the first round's ids.

**Cause.** A run sent every stored round again, and counted on aborts staying aborts. A restore forgets them.

**Fix.** Each later round lists its lines, and a line is sent only in the last round that has it. Its earlier ids are cancelled and never sent, which also finds one that a restore left open.

**Test.** `TestAfterARestoreARoundThatLackedFundsPaysNobody` in `internal/ops/payroll`.

**Cost.** One `Cancel` in place of one `Pay` for each replaced id.
