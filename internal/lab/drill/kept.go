package drill

import (
	"bytes"
	"context"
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
)

// startWeighing takes a cut now, and another when the attack ends. The function that it returns compares
// their rows. However slow the machine, no terminal may have left more than its rate and its savings allow.
func (r *run) startWeighing(attacking context.Context, o *round, band []*attack.Member, began time.Time) (weigh func()) {
	var first, second *cut.Cut
	var firstAt, secondAt time.Time
	taken := r.spawn(func() {
		firstAt = time.Now()
		first = r.takeCut()
		<-attacking.Done()
		secondAt = time.Now()
		second = r.takeCut()
	})
	return func() {
		taken()
		r.must(nil)
		defer first.Close()
		defer second.Close()
		allowed := int(mostKeptPerS * (time.Since(began) + savedFor).Seconds())
		for _, shard := range r.shards() {
			before := r.kept(first, shard, band)
			for terminal, bytes := range r.kept(second, shard, band) {
				o.keptPerS = max(o.keptPerS, float64(bytes-before[terminal])/max(secondAt.Sub(firstAt), time.Second/2).Seconds())
				if bytes > allowed {
					r.violate("%s: terminal %s committed nothing, and left %d bytes on shard %d", o.Name, terminal, bytes, shard)
				}
			}
		}
	}
}

// kept returns the size of the rows that each of the members' terminals has made on one replica of a shard.
func (r *run) kept(c *cut.Cut, shard domain.ShardID, band []*attack.Member) map[domain.TerminalID]int {
	kept := map[domain.TerminalID]int{}
	replica := c.Server(c.Topology.Replicas(shard)[0])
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
		owner := domain.Resource{Owner: m.ID}
		for _, table := range [][]byte{rows.Open.Key(), rows.Settled.Key(), owner.AppendKey(rows.Values.Key()), owner.AppendKey(rows.Pools.Key())} {
			scan(append(table, m.Mark()...), func(rest, _ []byte) domain.TerminalID { return m.Inventor(rest) })
		}
	}
	scan(rows.Acts.Key(), func(_, value []byte) domain.TerminalID {
		var act call.Act
		act.Fields(rows.Reader(value))
		ours := func(m *attack.Member) bool {
			return m.ID == act.Caller.Member() && int(act.Caller.Number()) < len(m.Certificates)
		}
		if slices.ContainsFunc(band, ours) {
			return act.Caller
		}
		return 0
	})
	delete(kept, 0)
	return kept
}
