package salvage

import (
	"encoding/json"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A restored cluster that has passed its gap calls every absent id from before it lost, and no record shows that.
// If a later restore passes that cluster over, it must list them so, since their payers may have used new ids.

// A passing is how far a cluster that is passed over had come.
type passing struct {
	// No id from an earlier cluster, and below before, could start on any shard. It is 0 if that is not known.
	before domain.IDTime
	end    shard.Point
}

func (c cut) passing() (p passing) {
	for id, s := range c {
		k := s.Catalogue()
		if len(k.Gaps) == 0 {
			return passing{}
		}
		if passed := min(k.Floor, k.Gaps[len(k.Gaps)-1].To); id == 0 || passed < p.before {
			p = passing{passed, s.Point()}
		}
	}
	return p
}

func remadeKey(cluster uint64, what line) []byte {
	return append(remade.Key(cluster), what.subject()...)
}

func (l *later) noteRemade(what line) { l.set(remadeKey(l.passingOver, what), nil) }

// noteOpen takes a shard's end. A hold may stay open below the floor, with no line since the histories parted.
func (l *later) noteOpen(end backup.Part) error {
	return end.Rows(func(key, value []byte) {
		if rows.Table(key[0]) == rows.Open {
			var id domain.PaymentID
			id.Fields(rows.Reader(value)) // an open payment's row begins with its id
			l.noteRemade(line{Kind: aPayment, ID: id.String()})
		}
	})
}

// addGivenUp lists as lost each payment that some cluster had given up, unless a newer one has it. They come newest first.
func (l *later) addGivenUp(clusters []passing) {
	l.scan(lines.Key(), subjects.Key(), func(_, value []byte) {
		var what line
		must(0, json.Unmarshal(value, &what))
		for i, c := range clusters {
			if !what.stands() || l.has(remadeKey(uint64(i+1), what)) {
				return
			}
			if domain.IDTime(must(client.ParsePaymentID(what.ID)).Time) < c.before {
				lost := domain.Lost.String()
				l.addUnlogged(c.end.Clock, line{Kind: aPayment, Shard: what.Shard, At: date(c.end.Wall), ID: what.ID, State: lost, Reason: lost})
				return
			}
		}
	})
}
