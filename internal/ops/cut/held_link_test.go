package cut_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/ops/cut/cuttest"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// No link had a part in opening the account, so the cursors agree. But the link waits, and its alarm says to restore.
func TestABackupThatOwesACreditToALostAccountFails(t *testing.T) {
	c := shardtest.New(t, 2)
	from, to := c.Account(0, 1), c.Account(1, 1)
	c.Open(from, shardtest.Euros(1, 100))
	old := c.Rows()
	c.Open(to, shardtest.Euros(1, 50))
	pay := shardtest.Transfer(alice, 1, from, to, 1)
	pay.Request.(*call.Pay).Certain = 1 << 1
	c.Call(pay)
	dir := take(t, c) // the credit is on its way, which is sound

	taken, _ := cuttest.New([]rows.Memory{c.Rows()[0], old[1]}, 1)
	taken.Number++
	_, err := taken.BackUp(t.Context(), dir)
	refuses(t, err, "has lost account")
}
