package witness

import (
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/node/syncmarker"
)

const (
	dir  = "/data"
	life = 7
)

// A machine is server 4, which witnesses shard 0, of servers 1 to 3, and shard 2, of servers 7 to 9.
type machine struct {
	*Witness
	t       *testing.T
	disk    *vfs.MemFS
	failure error // that syncs return
	marker  syncmarker.Marker
	seeds   *rand.Rand
	answers []peer.Message
	moves   []domain.WitnessMove
}

func newMachine(t *testing.T) *machine {
	m := &machine{t: t, disk: vfs.NewCrashableMem(), seeds: rand.New(rand.NewPCG(1, 1))}
	marker, err := vfs.NewMem().OpenReadWrite("marker", vfs.WriteCategoryUnspecified)
	m.check(errors.Join(err, m.disk.MkdirAll(dir, 0o700), store.SyncDir(m.disk, "/")))
	m.marker.File = marker
	m.restart()
	return m
}

// provenMachine has the floor at(2, 10).
func provenMachine(t *testing.T) *machine {
	m := newMachine(t)
	m.grants(1, m.withNonce(mark(at(2, 10), at(0, 0))))
	return m
}

func (m *machine) check(err error) {
	m.t.Helper()
	if err != nil {
		m.t.Fatal(err)
	}
}

func (m *machine) layout() domain.Layout {
	layout := domain.OneEach([]domain.ShardID{0, 0, 0, 1, 1, 1, 2, 2, 2})
	layout.Witnesses[2] = layout.Witnesses[0]
	layout.WitnessMoves = m.moves
	return layout
}

func (m *machine) restart() {
	topology, err := domain.TopologyOf(m.layout())
	m.check(err)
	disk := errorfs.Wrap(m.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			return m.failure
		}
		return nil
	}))
	m.Witness, err = Open(Config{Self: 4, Topology: topology, FS: disk, Dir: dir, SyncMarker: m.marker, Network: m,
		Log: slog.New(slog.DiscardHandler), Wake: func() {}}, m.seeds)
	m.check(err)
	m.check(m.Work())
}

func (m *machine) copyOfDisk() *vfs.MemFS { return m.disk.CrashClone(vfs.CrashCloneCfg{}) }

func (m *machine) restartOn(disk *vfs.MemFS) {
	m.disk = disk
	m.restart()
}

func (m *machine) rebootOn(disk *vfs.MemFS) {
	m.marker.Boot[0]++
	m.restartOn(disk)
}

func (m *machine) SendToReplica(_ domain.ReplicaID, answer peer.Message) {
	m.answers = append(m.answers, answer)
}
func (m *machine) HurryToReplica(domain.ReplicaID) {}

func (m *machine) ask(from domain.ReplicaID, question peer.Message) peer.Message {
	m.answers = nil
	m.Receive(from, question)
	m.check(m.Work())
	return m.answers[0]
}

func (m *machine) grants(from domain.ReplicaID, request *peer.WitnessRequest) {
	m.t.Helper()
	if answer := m.ask(from, request).(*peer.WitnessAnswer); !answer.Granted {
		m.t.Fatalf("it refuses %+v, and says %+v", request, answer)
	}
}

func (m *machine) refuses(from domain.ReplicaID, request *peer.WitnessRequest) {
	m.t.Helper()
	syncs := m.Syncs.Load()
	if m.ask(from, request).(*peer.WitnessAnswer).Granted || m.Syncs.Load() != syncs {
		m.t.Fatalf("it takes %+v", request)
	}
}

func (m *machine) accepts(from domain.ReplicaID, of domain.LifeID, number, nonce uint64) bool {
	return m.ask(from, &peer.WitnessRejoin{Life: of, Incarnation: peer.Incarnation{Number: number, Nonce: nonce}}).(*peer.WitnessRejoinAnswer).Accepted
}

func (m *machine) shows(standing peer.Standing, floor domain.SummedPosition) {
	m.t.Helper()
	if said := m.ask(1, &peer.WitnessRequest{}).(*peer.WitnessAnswer); said.Standing != standing || said.Floor != floor {
		m.t.Fatalf("it is %v at %v, not %v at %v", said.Standing, said.Floor, standing, floor)
	}
}

func (m *machine) withNonce(request *peer.WitnessRequest) *peer.WitnessRequest {
	request.Nonce = m.Testimony(request.Shard).Nonce
	return request
}

func at(term, index uint64) domain.SummedPosition {
	return domain.SummedPosition{Position: domain.Position{Term: term, Index: index}, Sum: term * index}
}

func vote(term uint64, end domain.SummedPosition) *peer.WitnessRequest {
	return &peer.WitnessRequest{Purpose: peer.Vote, Life: life, Known: make([]peer.Incarnation, 3), Term: term, At: end}
}

func mark(floor, replaces domain.SummedPosition) *peer.WitnessRequest {
	request := vote(floor.Term, floor)
	request.Purpose = peer.Mark
	request.Replaces = replaces
	return request
}

func TestATermHasOneVote(t *testing.T) {
	m := provenMachine(t)
	m.refuses(2, vote(2, at(2, 10))) // it has a leader
	m.refuses(2, vote(3, at(2, 9)))
	m.grants(2, vote(3, at(2, 10)))
	m.restart()
	m.refuses(3, vote(3, at(2, 11)))
	m.grants(2, vote(3, at(2, 10)))
	m.refuses(1, mark(at(2, 11), at(2, 10)))

	m.grants(3, mark(at(3, 12), at(0, 0))) // all the replicas may have elected another
	m.refuses(2, vote(3, at(3, 12)))
}

func TestWithinATermEachFloorExtendsTheLast(t *testing.T) {
	m := provenMachine(t)
	forked := at(2, 10)
	forked.Sum++
	m.refuses(1, mark(at(2, 12), forked))
	m.refuses(1, mark(at(2, 12), at(2, 9)))
	m.refuses(1, mark(at(2, 9), at(2, 10)))
	m.grants(1, mark(at(2, 12), at(2, 10)))

	inherited := mark(at(2, 13), at(2, 12))
	inherited.Term = 3
	m.refuses(2, inherited)
	m.grants(2, mark(at(3, 11), at(0, 0)))
	m.shows(peer.Proven, at(3, 11))
}

func TestOnlyAMarkThatNamesItsNonceProvesIt(t *testing.T) {
	m := provenMachine(t)
	late := m.withNonce(mark(at(2, 11), at(2, 10)))
	m.rebootOn(m.copyOfDisk())
	m.shows(peer.Unproven, at(2, 10))
	m.refuses(1, late)
	m.refuses(2, vote(3, at(2, 10)))
	m.grants(2, m.withNonce(vote(3, at(2, 10))))
	m.restart()
	m.shows(peer.Unproven, at(2, 10))
	m.grants(2, m.withNonce(mark(at(3, 11), at(2, 10))))
	m.restart()
	m.shows(peer.Proven, at(3, 11))
}

func TestARejoinShutsEarlierIncarnationsOut(t *testing.T) {
	m := provenMachine(t)
	if !m.accepts(2, 0, 5, 77) || !m.accepts(2, life, 5, 77) {
		t.Fatal("it does not accept an incarnation, or not twice")
	}
	m.restartOn(m.copyOfDisk())
	if m.accepts(2, life, 5, 78) || m.accepts(2, life, 4, 79) {
		t.Fatal("it accepts a number that has been used")
	}
	for _, request := range []*peer.WitnessRequest{mark(at(2, 11), at(2, 10)), vote(3, at(2, 11))} {
		m.refuses(1, request)
		request.Known = []peer.Incarnation{{}, {Number: 5}, {Number: 9}}
		m.grants(1, request)
	}
	if m.accepts(3, life, 8, 80) {
		t.Fatal("it has not learnt the incarnations that the leader named")
	}
}

func TestItCountsForOneLife(t *testing.T) {
	m := provenMachine(t)
	foreign := vote(3, at(2, 10))
	foreign.Life++
	m.refuses(1, foreign)
	if m.accepts(2, foreign.Life, 5, 77) {
		t.Fatal("it accepts an incarnation of another life")
	}

	m.NoteHost(1, 100)
	m.shows(peer.Proven, at(2, 10))
	m.restart()
	m.NoteHost(1, 0) // its replica's folder was damaged
	m.shows(peer.Proven, at(2, 10))
	m.NoteHost(1, 101)
	m.shows(peer.Blank, at(0, 0))
	m.grants(1, m.withNonce(foreign))
}

func TestAnOldDiskIsNeverProven(t *testing.T) {
	m := provenMachine(t)
	old, alsoOld := m.copyOfDisk(), m.copyOfDisk()
	for index := uint64(10); index < 15; index++ {
		m.grants(1, mark(at(2, index+1), at(2, index)))
	}
	overtaken := m.copyOfDisk()
	m.restartOn(old)
	m.shows(peer.Blank, at(2, 10))
	m.rebootOn(m.copyOfDisk())
	m.shows(peer.Blank, at(2, 10))

	m.rebootOn(alsoOld)
	m.shows(peer.Unproven, at(2, 10))
	m.grants(1, m.withNonce(mark(at(2, 20), at(2, 10))))
	m.restartOn(overtaken) // which has made more syncs
	m.shows(peer.Blank, at(2, 15))
}

func TestADamagedRecordIsBlank(t *testing.T) {
	for _, offset := range []int64{0, 9, pageSize + 9, 2*pageSize - 1} {
		m := provenMachine(t)
		m.grants(2, vote(3, at(2, 10))) // so both pages have the floor
		_, err := m.file.open.WriteAt([]byte{0xde, 0xad}, offset)
		m.check(err)
		m.restart()
		m.shows(peer.Blank, at(2, 10))
	}
}

func TestTheLargestRecordFitsInASector(t *testing.T) {
	const most = math.MaxUint64
	p := page{Serial: most, Record: record{Host: most, HostShard: math.MaxUint16, Move: math.MaxUint32, Vote: ^domain.ReplicaID(0), Testimony: peer.Testimony{Nonce: most, Life: most, Term: most,
		Floor: domain.SummedPosition{Position: domain.Position{Term: most, Index: most}, Sum: most},
		Known: slices.Repeat([]peer.Incarnation{{Number: most, Nonce: most}}, 5)}}}
	if size := checksumSize + len(codec.Append(nil, &p)); size > 512 {
		t.Errorf("it takes %d bytes", size)
	}
}

func TestNothingIsAnsweredAfterAFailedSync(t *testing.T) {
	m := provenMachine(t)
	m.failure = syscall.EIO
	m.answers = nil
	m.Receive(1, mark(at(2, 11), at(2, 10)))
	if err := m.Work(); !errors.Is(err, syscall.EIO) || len(m.answers) > 0 {
		t.Fatalf("it returns %v, and answers %v", err, m.answers)
	}
}

func TestItWritesItsRecordAgainAfterAFailedSync(t *testing.T) {
	m := provenMachine(t)
	m.failure = syscall.EIO
	m.Receive(1, mark(at(2, 11), at(2, 10)))
	if err := m.Work(); err == nil {
		t.Fatal("the sync did not fail")
	}
	m.failure = nil
	m.check(m.Close())
	m.shows(peer.Proven, at(2, 11))
	m.restartOn(m.copyOfDisk())
	m.shows(peer.Proven, at(2, 11))
}

func TestItKeepsARecordForEachShardAndOnlyTheLatestQuestions(t *testing.T) {
	m := provenMachine(t)
	m.answers = nil
	other := mark(at(4, 40), at(0, 0))
	other.Shard = 2
	for range 1000 {
		m.Receive(7, m.withNonce(other))
	}
	m.Receive(1, other)                          // from no replica of that shard
	m.Receive(5, &peer.WitnessRequest{Shard: 1}) // of a shard that it does not witness
	m.check(m.Work())
	if len(m.answers) != 1 {
		t.Fatalf("it gave %d answers", len(m.answers))
	}
	m.restart()
	m.shows(peer.Proven, at(2, 10))
	if said := m.Testimony(2); said.Standing != peer.Proven || said.Floor != at(4, 40) {
		t.Fatalf("of the other shard it says %+v", said)
	}
}

func TestAFolderIsReadOffline(t *testing.T) {
	disk := provenMachine(t).copyOfDisk()
	if said, err := Read(disk, dir, 0); err != nil || said.Standing != peer.Unproven || said.Floor != at(2, 10) || said.Life != life {
		t.Errorf("it reads %+v, %v", said, err)
	}
	if said, err := Read(disk, dir, 1); err != nil || said.Standing != peer.Blank || said.Floor != at(0, 0) {
		t.Errorf("with no record it reads %+v, %v", said, err)
	}
}

func TestItsShardsShareASync(t *testing.T) {
	m := provenMachine(t)
	other := mark(at(4, 40), at(0, 0))
	other.Shard = 2
	m.Receive(1, mark(at(2, 11), at(2, 10)))
	m.Receive(7, m.withNonce(other))
	before := m.Syncs.Load()
	m.check(m.Work())
	syncs := m.Syncs.Load() - before
	m.restartOn(m.copyOfDisk())
	if syncs != 1 || m.Testimony(0).Floor != at(2, 11) || m.Testimony(2).Floor != at(4, 40) {
		t.Errorf("after %d syncs it has %+v and %+v", syncs, m.Testimony(0), m.Testimony(2))
	}
}

func TestADutyIsBlankUntilAMarkOfItsOwnIsSynced(t *testing.T) {
	m := provenMachine(t)
	isBlank := func(want bool) {
		t.Helper()
		if duty := m.Topology.Duties(m.Self)[0]; m.Blank(duty) != want {
			t.Fatalf("for %+v, blank is %v", duty, !want)
		}
	}
	isBlank(false)
	m.moves = []domain.WitnessMove{{From: 4, To: 7}, {From: 7, To: 4}}
	m.check(m.Topology.Rearrange(m.layout()))
	isBlank(true) // though it still has the proven record from before
	m.check(m.Work())
	m.grants(1, m.withNonce(vote(3, at(2, 10))))
	isBlank(true)
	m.grants(1, m.withNonce(mark(at(3, 11), at(0, 0))))
	isBlank(false)
	m.rebootOn(m.disk)
	isBlank(false)
}

func TestAWitnessThatMovesAwayAndBackIsBlank(t *testing.T) {
	away, back := domain.WitnessMove{From: 4, To: 7}, domain.WitnessMove{From: 7, To: 4}
	m := provenMachine(t)
	m.moves = []domain.WitnessMove{away, back}
	m.restart() // it was down meanwhile
	m.shows(peer.Blank, at(0, 0))

	m = provenMachine(t)
	m.answers = nil
	m.Receive(1, mark(at(2, 11), at(2, 10)))
	m.moves = []domain.WitnessMove{away}
	m.check(errors.Join(m.Topology.Rearrange(m.layout()), m.Work()))
	if len(m.answers) > 0 {
		t.Fatalf("it has moved away, and answers %+v", m.answers[0])
	}
	m.moves = []domain.WitnessMove{away, back}
	m.check(errors.Join(m.Topology.Rearrange(m.layout()), m.Work()))
	m.shows(peer.Blank, at(0, 0))
	m.grants(1, m.withNonce(mark(at(2, 30), at(0, 0))))
	m.restart()
	m.shows(peer.Proven, at(2, 30))
}
