package cut_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/ops/cut/cuttest"
	"github.com/tollgate-clearing/tollgate/internal/shard"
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

// Each backup goes to a new folder, so that no earlier one can show the loss.
func TestAuditsAndBackupsSeeALostAccountThatAPaymentCountsOn(t *testing.T) {
	dollars := shardtest.Euros(2, 0)
	dollars.Currency = domain.Currency{'U', 'S', 'D'}
	euros := shardtest.Euros(2, 0)
	for name, test := range map[string]struct {
		vote     string
		reopened *domain.AccountSettings
		sound    bool
	}{
		"committed":                  {vote: "yes"},
		"undecided":                  {},
		"committed, then in dollars": {vote: "yes", reopened: &dollars},
		"undecided, then in dollars": {reopened: &dollars},
		"committed, then in euros":   {vote: "yes", reopened: &euros, sound: true},
		"aborted":                    {vote: "no", sound: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := shardtest.New(t, 2)
			s := scene{c, c.Account(0, 1), c.Account(1, 1)}
			c.Open(s.from, shardtest.Euros(1, 100))
			old := c.Rows()
			c.Open(s.to, euros)
			pay := s.pay(1, voter)
			pay.Request.(*call.Pay).Certain = 1 << 1
			c.Call(pay)
			if test.vote != "" {
				s.vote(1, test.vote == "yes")
			}
			expect(t, cuttest.Audit(c.Rows()))
			take(t, c)

			c = shardtest.Load(t, []rows.Memory{c.Rows()[0], old[1]})
			if test.reopened != nil {
				c.Open(s.to, *test.reopened)
			}
			report, err := cuttest.Audit(c.Rows()), backUpAgain(t, c, t.TempDir())
			if test.sound {
				check(t, err)
				expect(t, report)
			} else {
				t.Run("backup", func(t *testing.T) { refuses(t, err, "has lost account") })
				t.Run("audit", func(t *testing.T) { expect(t, report, "has lost account") })
			}
		})
	}
}

func TestAnAuditSeesThatAShardKnowsOfALoss(t *testing.T) {
	s := newScene(t)
	s.Apply(1, shard.Entry{Forgotten: true})
	expect(t, cuttest.Audit(s.Rows()), "shard 1 has lost confirmed data")
}

// The sender has gone back, and sent as many other messages. Both payments aborted, so no posting shows it.
func TestAnAuditSeesThatALinksMessagesDiffer(t *testing.T) {
	old := newScene(t)
	abort := func(n uint64) []rows.Memory {
		s := scene{shardtest.Load(t, old.Rows()), old.from, old.to}
		s.Call(s.pay(n, voter))
		s.Flow()
		s.vote(n, false)
		s.Flow()
		return s.Rows()
	}
	expect(t, cuttest.Audit([]rows.Memory{abort(1000)[0], abort(1001)[1]}),
		"from shard 0 are not those that it has sent", "from shard 1 are not those that it has sent")
}
