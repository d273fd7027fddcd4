package node

import (
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/replica"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// A laggard is a replica that hears only itself, and so applies nothing of what a test puts in its log. Its clock stands still.
type laggard struct {
	*Replica
	Terminals
	t     *testing.T
	nonce uint64
}

func (*laggard) Now() time.Duration     { return time.Second }
func (*laggard) Wall() domain.WallTime  { return 1e18 }
func (*laggard) Flush(domain.MachineID) {}

func (*laggard) Write(domain.MachineID, []byte, []byte) {}

func newLaggard(t *testing.T) *laggard {
	l, topology, log := &laggard{t: t}, domain.NewTopology([]domain.ShardID{0, 0, 0}), slog.New(slog.DiscardHandler)
	marker, err := os.Create(filepath.Join(t.TempDir(), "marker"))
	l.must(err)
	t.Cleanup(func() { marker.Close() })
	m := NewMachine(Config{Self: 1, Release: version.This, Topology: topology, Limits: domain.DefaultLimits(),
		Wire: l, Terminals: l, Clock: l, Rand: rand.New(rand.NewPCG(1, 1)), Log: log, WakeMesh: func() {}})
	l.Replica, err = m.OpenReplica(ReplicaConfig{ID: 1, SyncMarker: replica.SyncMarker{File: marker}, Wake: func() {},
		Store: store.Options{FS: vfs.NewMem(), Dir: "data", Label: store.LabelOf("test", topology, 1), Log: log, Simulated: true}})
	l.must(err)
	t.Cleanup(func() { l.must(l.Close()) })
	return l
}

func (l *laggard) must(err error) {
	l.t.Helper()
	if err != nil {
		l.t.Fatal(err)
	}
}

// put logs an entry, in place of any from that index on.
func (l *laggard) put(term, index uint64, calls ...call.Call) {
	data := codec.Append(nil, &shard.Entry{Version: l.Machine.Release.Newest, Calls: calls})
	l.store.Log.Append([]*raftpb.Entry{{Term: &term, Index: &index, Data: data}})
}

func (l *laggard) next() uint64 { return l.store.Log.End().Index + 1 }

// ask returns the replica's report, and the most objects that one step and that all of them allocated.
// Decoding a call allocates one, so they count the calls that were read, at any speed.
func (l *laggard) ask(operator domain.TerminalID) (report *peer.RevocationReport, inOneStep, inAll uint64) {
	l.t.Helper()
	l.nonce++
	q := l.Machine.Inquire(operator, l.nonce)
	defer q.Close()
	q.Ask()
	for wait := time.Duration(0); ; {
		l.Machine.WorkMesh()
		if q.heardFrom(1) {
			return q.reports[1], inOneStep, inAll
		} else if wait > 0 {
			l.t.Fatal("the replica rests without having answered")
		}
		var before, after runtime.MemStats
		var err error
		runtime.ReadMemStats(&before)
		wait, err = l.Work()
		runtime.ReadMemStats(&after)
		l.must(err)
		inOneStep = max(inOneStep, after.Mallocs-before.Mallocs)
		inAll += after.Mallocs - before.Mallocs
	}
}

func revocationOf(operator domain.TerminalID) call.Call {
	return call.Call{Caller: domain.Terminal(0, 1), Request: &call.Revoke{Terminal: operator}}
}

// Each of an operator's calls to a server, even for its status, has every replica asked about revocations.
func TestWatchingAReplicaThatIsBehindDoesNotHoldItBack(t *testing.T) {
	const entries, callsInEach = 500, 1000
	l, honest, revoked := newLaggard(t), domain.Terminal(0, 2), domain.Terminal(0, 3)
	calls := slices.Repeat([]call.Call{revocationOf(domain.Terminal(7, 1))}, callsInEach)
	for range entries {
		l.put(2, l.next(), calls...)
	}
	l.put(2, l.next(), revocationOf(revoked))

	report, inOneStep, inAll := l.ask(revoked)
	if !report.Revoked {
		t.Error("it answered without the revocation at the end of its log")
	}
	if inAll < entries*callsInEach || inOneStep > inAll/4 {
		t.Errorf("reading the backlog allocated %d objects, and %d of them in one step", inAll, inOneStep)
	}
	for range 3 {
		l.put(2, l.next(), calls...)
		if report, _, again := l.ask(honest); report.Revoked || again > inAll/10 {
			t.Errorf("after one more entry it reports %+v and allocates %d objects, against %d for the whole backlog", report, again, inAll)
		}
	}
	if report, _, _ := l.ask(revoked); !report.Revoked {
		t.Error("it has forgotten the revocation")
	}
}

func TestAnInquiryGoesByTheEntriesThatAreInTheLogNow(t *testing.T) {
	l, first, second := newLaggard(t), domain.Terminal(0, 2), domain.Terminal(0, 3)
	at := l.next()
	expect := func(when string, revoked ...domain.TerminalID) {
		t.Helper()
		for _, operator := range []domain.TerminalID{first, second} {
			if report, _, _ := l.ask(operator); report.Revoked != slices.Contains(revoked, operator) {
				t.Errorf("%s, the report on %v is %+v", when, operator, report)
			}
		}
	}
	expect("with an empty log")
	l.put(2, at, revocationOf(first))
	l.put(2, at+1)
	expect("at first", first)
	l.put(3, at, revocationOf(second))
	l.put(3, at+1)
	l.put(3, at+2)
	expect("when a longer log has replaced that", second)
	l.put(4, at, revocationOf(first))
	expect("when a shorter log has replaced that", first)
}
