package drill

import (
	"bytes"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/attack"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/ops/cut"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const (
	// mostKeptPerS is the bytes that a terminal which commits nothing may leave on a replica each second.
	mostKeptPerS = 10_000
	// savedFor is how much of that a new terminal may use at once.
	savedFor = 20 * time.Second
	// weighFor is long enough for the rate to be met with the savings counted in. A shorter attack is credited with the time to save up.
	weighFor = 30 * time.Second
)

// weigh returns the most that any of the members' terminals has left on a replica. However
// slow the machine, none may have left more than its rate and its savings allow.
func (s *siege) weigh(name string, band []*attack.Member, began time.Time) (most int) {
	c := s.takeCut()
	defer c.Close()
	allowed := int(mostKeptPerS * (time.Since(began) + savedFor).Seconds())
	for _, shard := range s.shards() {
		for terminal, bytes := range s.kept(c, shard, band) {
			most = max(most, bytes)
			if bytes > allowed {
				s.violate("%s: terminal %s committed nothing, and left %d bytes on shard %d", name, terminal, bytes, shard)
			}
		}
	}
	s.weighed += most
	return most
}

// kept returns the size of the rows that each of the members' terminals has made on one replica of a shard.
func (r *run) kept(c *cut.Cut, shard domain.ShardID, band []*attack.Member) map[domain.TerminalID]int {
	kept := map[domain.TerminalID]int{}
	replica := c.Replica(c.Topology.MachinesOf(shard)[0], shard)
	scan := func(prefix []byte, maker func(rest, value []byte) domain.TerminalID) {
		for after, more := prefix, true; more; {
			chunk, err := replica.ReadCut(r.ctx, &pb.ReadCutRequest{Cut: c.Number, After: after})
			r.must(err)
			after = store.EachRow(chunk.Rows, func(key, value []byte) {
				if rest, ok := bytes.CutPrefix(key, prefix); ok {
					kept[maker(rest, value)] += len(key) + len(value)
				}
			})
			more = !chunk.Last && bytes.HasPrefix(after, prefix)
		}
	}
	for _, m := range band {
		owner, at := domain.Resource{Owner: m.ID}, uint64(m.Time)
		for _, table := range [][]byte{rows.Open.Key(at), rows.Settled.Key(at), owner.AppendKey(rows.Values.Key()), owner.AppendKey(rows.Pools.Key())} {
			scan(append(table, m.Mark()...), func(rest, _ []byte) domain.TerminalID { return m.Inventor(rest) })
		}
	}
	scan(rows.Acts.Key(), func(_, value []byte) domain.TerminalID {
		var act call.Act
		act.Fields(rows.Reader(value))
		ours := func(m *attack.Member) bool {
			return m.ID == act.Caller.Member() && act.Caller.Number() < r.hostileCallers()
		}
		if slices.ContainsFunc(band, ours) {
			return act.Caller
		}
		return 0
	})
	delete(kept, 0)
	return kept
}
