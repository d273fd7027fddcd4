package changes_test

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/node/shipper"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

const founders = 2

// A world is a cluster in memory, whose logs and backups reach a real place when the test says.
type world struct {
	*shardtest.Cluster
	*rand.Rand
	t       *testing.T
	config  *clusterfile.Config
	place   backup.Place
	trails  []*trail
	keys    uint64
	opened  domain.AccountID
	holds   []call.Call
	pending []*domain.Payment
	// earlier is a cut that a restore may go back to.
	earlier      []rows.Memory
	earlierGrown domain.Sharding
}

// A trail has a shard's point before each entry of its log, and after the last.
type trail struct {
	points  []shard.Point
	shipped int
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newWorld(t *testing.T, seed uint64, recipients ...string) *world {
	w := &world{Cluster: shardtest.New(t, founders), Rand: rand.New(rand.NewPCG(seed, 0)), t: t}
	var err error
	w.config, err = clusterfile.New(clusterfile.Layout{Shards: founders, Replicas: 1, Hosts: []clusterfile.Host{{Name: "db"}}, Port: 1})
	check(t, err)
	w.config.Backups = clusterfile.Backups{Address: t.TempDir(), Recipients: recipients}
	w.Now.Wall = domain.WallTime(time.Date(2026, 1, 8, 9, 30, 0, 0, time.UTC).UnixNano())
	w.KnowsAccounts = true
	limits := domain.DefaultLimits().Shard
	limits.Window = 2 * time.Second
	limits.SegmentRows = 4
	w.SetLimits(limits)
	w.place, err = backup.OpenPlace(w.config.Backups.Address)
	check(t, err)
	for range 8 {
		w.open()
	}
	w.begin()
	return w
}

// begin names a new cluster, and takes its first backups.
func (w *world) begin() {
	w.config.ID = fmt.Sprintf("%016x", w.Uint64())
	w.Advance(time.Millisecond)
	w.trails = nil
	for id, log := range w.Logs() {
		points := append(make([]shard.Point, len(log)), w.Shard(domain.ShardID(id)).Point())
		w.trails = append(w.trails, &trail{points, len(log)})
		w.backUp(domain.ShardID(id))
	}
	w.Applied = func(s *shard.Shard) { w.trails[s.Self].points = append(w.trails[s.Self].points, s.Point()) }
}

func (w *world) anyShard() domain.ShardID { return domain.ShardID(w.IntN(w.Topology.Shards())) }

func (w *world) keeper(id domain.ShardID) *backup.Keeper {
	k, err := backup.NewKeeper(w.config, id)
	check(w.t, err)
	return k
}

func (w *world) backUp(id domain.ShardID) { w.putBase(id, w.Rows()[id]) }

func (w *world) putBase(id domain.ShardID, disk rows.Memory) {
	chunk := codec.Writer(nil)
	for _, live := range shard.UnsealedRanges(disk) {
		for key, value := range disk.Range(live) {
			chunk.Bytes(&key)
			chunk.Bytes(&value)
		}
	}
	like := backup.Base{Source: backup.Source{Cluster: w.config.ID, Shard: id}, Shards: founders, Origin: w.config.Origin(), Recipients: w.config.Backups.Recipients}
	check(w.t, w.place.PutBase(w.t.Context(), like, func() ([]byte, bool, error) { return chunk.Buffer(), true, nil }, func(g *shard.Segment) ([]byte, error) {
		_, content := w.write(disk, *g)
		return content, nil
	}))
}

func (w *world) write(disk rows.Memory, g shard.Segment) (sealing shard.Sealing, content []byte) {
	postings, payments := history.RowsOf(disk, shard.RowsBetween(shard.SegmentOn(disk, g.Number-1), g))
	postings, payments = history.Tallied(&sealing.Tally, shard.LineageOf(disk).OfSegment(g.Number), postings, payments)
	var file bytes.Buffer
	summary, err := segment.Write(&file, g.Version, postings, payments)
	check(w.t, err)
	sealing.Seal = shard.Seal{Number: g.Number, Hash: summary.Hash}
	return sealing, file.Bytes()
}

func (w *world) seal() {
	id := w.anyShard()
	if k := w.Shard(id).Catalogue; k.Begun.Number > k.Sealed.Number {
		sealing, _ := w.write(w.Rows()[id], k.Begun)
		w.Apply(id, shard.Entry{Seal: &sealing})
	}
}

// ship sends some entries again, as a new leader does.
func (w *world) ship(id domain.ShardID, again int) {
	t, log, s := w.trails[id], w.Logs()[id], w.Shard(id)
	if t.shipped == len(log) {
		return
	}
	from := max(t.shipped-again, 0)
	if t.points[from] == (shard.Point{}) {
		from = t.shipped
	}
	span := shipper.Span{Life: s.Catalogue.Lives.Current(), From: t.points[from], To: s.Point(), Shards: s.Lineage().ShardsAfter(s.Progress.Entries)}
	check(w.t, w.keeper(id).PutLog(w.t.Context(), &shipper.Piece{Span: span, Entries: log[from:]}))
	t.shipped = len(log)
}

// shipAll lets the stream pass all that has happened.
func (w *world) shipAll() {
	w.Advance(time.Millisecond)
	for id := range w.trails {
		w.ship(domain.ShardID(id), 0)
	}
}

// loseLogs leaves a hole, which a backup mends.
func (w *world) loseLogs() {
	id := w.anyShard()
	w.Apply(id, shard.Entry{})
	w.trails[id].shipped = len(w.Logs()[id])
	w.trails[id].points = append(make([]shard.Point, w.trails[id].shipped), w.Shard(id).Point())
	w.backUp(id)
}

func (w *world) split() {
	child, note := domain.ShardID(w.Topology.Shards()), w.Applied
	parent := w.Topology.Sharding().ParentOf(child)
	w.putBase(child, w.Rows()[parent])
	from, copied := w.Shard(parent).Point(), len(w.Logs()[parent])
	w.trade(8)
	w.Applied = func(s *shard.Shard) {
		if len(w.trails) == int(child) { // the parent has logged the last entry that its child copies
			span := shipper.Span{Life: s.Catalogue.Lives.Current(), From: from, To: s.Point(), Shards: s.Lineage().ShardsAfter(s.Progress.Entries)}
			check(w.t, w.keeper(child).PutLog(w.t.Context(), &shipper.Piece{Span: span, Entries: w.Logs()[parent][copied:]}))
			w.trails = append(w.trails, &trail{points: []shard.Point{s.Point()}})
		}
		note(s)
	}
	w.Split()
	w.Applied = note
}

// remember keeps a cut, in which messages may be on their way.
func (w *world) remember() {
	for id := range w.trails {
		w.Apply(domain.ShardID(id), shard.Entry{Split: &shard.Split{Shards: w.Topology.Shards()}})
	}
	w.earlier = w.Rows()
	w.earlierGrown = w.Topology.Sharding()
}

// restore replaces the cluster. The cut may be before or after the ends of the shipped logs, as with surviving disks.
func (w *world) restore() {
	check(w.t, w.place.MarkReplaced(w.t.Context(), w.config.ID, backup.Unsigned))
	w.config.Restore = &clusterfile.Restore{Origin: w.config.Origin()}
	old := w.Cluster
	var disks []rows.Memory
	for _, disk := range w.earlier {
		disks = append(disks, maps.Clone(disk))
		shard.RestoreHistory(disk, disks[len(disks)-1], shard.Restoration{First: old.Generation + 1})
	}
	w.Cluster = shardtest.Load(w.t, disks)
	w.Topology = w.Topology.At(w.earlierGrown)
	w.Now = old.Now
	w.Generation = old.Generation + 1
	w.KnowsAccounts = true
	for id := range domain.ShardID(len(disks)) {
		w.operate(&call.Activate{OnShard: call.OnShard{To: id}, Generation: w.Generation})
		w.operate(&call.CloseGap{OnShard: call.OnShard{To: id}})
	}
	w.Applied = nil
	w.pay() // before the first backup
	w.begin()
	w.remember()
}

func (w *world) operate(r call.Request) { w.Call(call.Call{Caller: shardtest.Operator, Request: r}) }

// open gives an account that a restore has lost to another owner, now and then.
func (w *world) open() {
	w.opened++
	id := w.opened - domain.AccountID(w.IntN(2))*min(w.opened-1, 2)*domain.AccountID(w.Generation%2)
	w.Open(id, shardtest.Euros(domain.MemberID(1+w.IntN(3)), []int64{0, 500, 1<<62 + 1}[w.IntN(3)]), 1)
}

func (w *world) anyAccount() domain.AccountID { return 1 + domain.AccountID(w.IntN(int(w.opened))) }

var till, voter = domain.Terminal(1, 1), domain.Terminal(2, 1)

// proposal may be anchored on a shard that has none of its legs.
func (w *world) proposal(voters ...domain.TerminalID) (call.Call, *call.Pay) {
	w.keys++
	c := shardtest.Transfer(till, w.keys, w.anyAccount(), w.anyAccount(), []int64{7, 40, 300, 1<<53 + 1}[w.IntN(4)], voters...)
	pay := c.Request.(*call.Pay)
	pay.ID.Time = domain.IDTimeAt(w.Generation, w.Now.Wall)
	pay.ID.Anchor = cmp.Or(w.anyAccount()*domain.AccountID(w.IntN(2)), pay.ID.Anchor)
	pay.Terms.Memo = "\"\n\u202e é" + fmt.Sprint(w.keys)
	return c, pay
}

func (w *world) pay() {
	c, _ := w.proposal()
	w.Call(c)
}

func (w *world) askVoter() {
	c, _ := w.proposal(voter)
	if p, ok := w.Call(c).(*domain.Payment); ok {
		w.pending = append(w.pending, p)
	}
}

// end leaves out a call that only history could answer.
func (w *world) end(c call.Call) {
	if !w.Shard(c.Request.Shard(w.Topology)).InHistory(c.Request) {
		w.Call(c)
	}
}

func (w *world) vote() {
	if last := len(w.pending) - 1; last >= 0 {
		w.end(call.Call{Caller: voter, Request: &call.Vote{ID: w.pending[last].ID, Digest: w.pending[last].Digest, Yes: w.IntN(3) > 0}})
		w.pending = w.pending[:last]
	}
}

func (w *world) hold() {
	c, pay := w.proposal()
	pay.Terms.CaptureWithin = time.Duration(1+w.IntN(20)) * time.Second
	w.Call(c)
	w.holds = append(w.holds, c)
}

func (w *world) endHold() {
	if len(w.holds) == 0 {
		return
	}
	i := w.IntN(len(w.holds))
	id := w.holds[i].Request.(*call.Pay).ID
	w.holds = slices.Delete(w.holds, i, i+1)
	if w.IntN(3) == 0 {
		w.end(call.Call{Caller: till, Request: &call.Cancel{ID: id}})
	} else {
		w.end(call.Call{Caller: till, Request: &call.Vote{ID: id, Yes: true, Amount: int64(w.IntN(2) * 5)}})
	}
}

func (w *world) cancelAbsent() {
	_, pay := w.proposal()
	w.end(call.Call{Caller: till, Request: &call.Cancel{ID: pay.ID}})
}

// closePeriod does so in the middle of an entry's payments.
func (w *world) closePeriod() {
	id := w.anyShard()
	var calls []call.Call
	for range 12 {
		if c, pay := w.proposal(); c.Check() == nil && pay.Shard(w.Topology) == id {
			calls = append(calls, c)
		}
	}
	closing := call.Call{Caller: shardtest.Operator, Request: &call.ClosePeriod{OnShard: call.OnShard{To: id}, Period: w.Shard(id).Ledger.OpenPeriod()}}
	w.Apply(id, shard.Entry{Calls: slices.Insert(calls, len(calls)/2, closing)})
}

func (w *world) deliver() {
	if l := (shardtest.Link{From: w.anyShard(), To: w.anyShard()}); l.From != l.To {
		w.Deliver(l)
	}
}

func (w *world) wait() {
	w.Advance([]time.Duration{300 * time.Microsecond, time.Millisecond, 700 * time.Millisecond}[w.IntN(3)])
}

// trade takes some steps that leave the place alone.
func (w *world) trade(n int) {
	steps := []func(){w.pay, w.pay, w.pay, w.askVoter, w.vote, w.hold, w.hold, w.endHold, w.cancelAbsent, w.open, w.closePeriod,
		w.deliver, w.deliver, w.deliver, w.deliver, w.Flow, w.wait, w.wait, w.wait, w.seal, w.seal}
	for range n {
		steps[w.IntN(len(steps))]()
	}
}
