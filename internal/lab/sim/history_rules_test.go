package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func TestWrongPagesOfAStatementAreCaught(t *testing.T) {
	t.Parallel()
	var all []domain.Posting
	for n := range uint64(4) {
		all = append(all, domain.Posting{Number: n + 1, Previous: n, At: domain.WallTime(10 * (n + 1))})
	}
	from := func(number uint64) domain.Postings {
		return domain.Postings{Postings: all[number-1 : number], Cursor: number - 1, More: true}
	}
	seeking := func(cursor uint64) domain.Postings { return domain.Postings{Cursor: cursor, More: true} }
	for _, c := range []struct {
		what    string
		request call.Statement
		page    domain.Postings
		took    time.Duration
		wrong   bool
	}{
		{"a page from its cursor", call.Statement{Cursor: 3, Until: 99, Limit: 1}, from(3), 0, false},
		{"a page that repeats what came before its cursor", call.Statement{Cursor: 2, Until: 99, Limit: 1}, from(3), 0, true},
		{"a search that goes on", call.Statement{Cursor: 4, Until: 15, Limit: 1}, seeking(3), 0, false},
		{"a search that turns back", call.Statement{Cursor: 2, Until: 15, Limit: 1}, seeking(3), 0, true},
		{"a search with nothing to look for", call.Statement{Limit: 1}, seeking(4), 0, true},
		{"a last page with a cursor", call.Statement{From: 35, Limit: 2}, domain.Postings{Postings: all[3:], Cursor: 3}, 0, true},
		{"an end before the range's last posting", call.Statement{From: 15, Limit: 4}, domain.Postings{Postings: all[3:]}, 0, true},
		{"a posting that is too new", call.Statement{Cursor: 3, Until: 25, Limit: 1}, from(3), 0, true},
		{"a short page that was slow", call.Statement{Limit: 2}, from(4), slowPage, false},
		{"a short page that was quick", call.Statement{Limit: 2}, from(4), slowPage - 1, true},
	} {
		w := &world{counts: map[string]int{}}
		w.archives = true
		o := &oracle{world: w}
		o.payments.postings = [][]domain.Posting{all}
		rules := historyRules{oracle: o}
		rules.checkStatement(&c.request, &c.page, all, c.took)
		if (w.failure != nil) != c.wrong {
			t.Errorf("%s: the verdict is %v", c.what, w.failure)
		}
	}
}
