package history

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/packed"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A copyRig is an empty replica that is to gather one segment, and a donor. It is their clock, network and scheduler.
type copyRig struct {
	t             *testing.T
	now           time.Duration
	wanter, donor *History
	seal          shard.Seal
	contents      []byte
}

func (r *copyRig) Now() time.Duration                 { return r.now }
func (r *copyRig) Wall() domain.WallTime              { return 0 }
func (*copyRig) Send(domain.MachineID, peer.Message)  {}
func (*copyRig) CopyFrom(domain.ReplicaID) int        { return 1 }
func (*copyRig) Hurry(domain.MachineID)               {}
func (r *copyRig) HurryToReplica(domain.ReplicaID)    {}
func (r *copyRig) Go(work func())                     { work() }
func (r *copyRig) Begin(start func() <-chan struct{}) { <-start() }
func (r *copyRig) Sleep(d time.Duration)              { r.now += d }
func (r *copyRig) Yield(func() bool)                  {}

func (r *copyRig) SendToReplica(_ domain.ReplicaID, message peer.Message) {
	switch m := message.(type) {
	case *peer.BurstWanted:
		r.donor.ReceiveCopy(1, m)
	case *peer.Piece:
		r.wanter.ReceiveCopy(2, m)
	}
}

func (r *copyRig) check(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *copyRig) replica(other domain.ReplicaID) *History {
	log := slog.New(slog.DiscardHandler)
	s, err := store.Open(store.Options{FS: vfs.NewMem(), Dir: "/data", Log: log, Scheduler: r, Simulated: true}, func(*store.Store) {})
	r.check(err)
	h := New(Config{Store: s, Clock: r, Network: r, Log: log, Others: []domain.ReplicaID{other}, Wake: func() {}})
	h.Load()
	r.t.Cleanup(func() {
		h.Close()
		r.check(s.Close())
	})
	return h
}

func newCopyRig(t *testing.T) *copyRig {
	r := &copyRig{t: t}
	r.wanter, r.donor = r.replica(2), r.replica(1)
	var file bytes.Buffer
	summary, err := segment.Write(&file, version.First, packed.Pages(func(yield func(domain.Posting, error) bool) {
		for n := uint64(1); n <= 20_000 && yield(domain.Posting{Number: n, Account: domain.AccountID(n * n), Owner: 1, Amount: int64(n)}, nil); {
			n++
		}
	}), func(func(segment.Payment, error) bool) {})
	r.check(err)
	r.seal, r.contents = shard.Seal{Number: 1, Hash: summary.Hash}, file.Bytes()
	r.check(r.wanter.Gather(codec.Append(nil, &Manifest{r.seal})))
	return r
}

func (r *copyRig) gathersWithin(limit time.Duration) bool {
	for until := r.now + limit; r.now < until; r.now += 10 * time.Millisecond {
		r.wanter.mend(&shard.Catalogue{})
	}
	return r.wanter.Gathered()
}

func (r *copyRig) write(w io.Writer) error {
	_, err := w.Write(slices.Clone(r.contents))
	return err
}

func TestACopyThatBeganWithOtherBytesBeginsAgain(t *testing.T) {
	for name, size := range map[string]int{"shorter": 1000, "longer": 10 << 20} {
		t.Run(name, func(t *testing.T) {
			r := newCopyRig(t)
			r.check(r.donor.Files.createVerified(r.seal, r.write))
			r.check(r.wanter.Files.extendPartial(r.seal, make([]byte, size), 0))
			if !r.gathersWithin(5 * time.Second) {
				t.Fatal("the segment was not gathered")
			}
			r.check(r.wanter.Files.check(Name(1, r.seal.Hash), r.seal, true))
		})
	}
}

func TestAFileThatIsFetchedWholeIsNotTrusted(t *testing.T) {
	r := newCopyRig(t)
	r.contents[10] ^= 1
	if err := r.wanter.Files.createVerified(r.seal, r.write); !errors.Is(err, segment.ErrDamaged) {
		t.Fatalf("got %v, want damage", err)
	}
	if names, _ := r.wanter.Files.FS.List(r.wanter.Files.Dir); len(names) > 0 {
		t.Errorf("it left %v", names)
	}
}

func TestPartOfAFileIsRemovedOnceNobodyWantsIt(t *testing.T) {
	r := newCopyRig(t)
	r.check(r.wanter.Files.extendPartial(r.seal, slices.Clone(r.contents[:1000]), 0))
	r.gathersWithin(2 * scrubEvery)
	if r.wanter.Files.partialSize(r.seal) != 1000 {
		t.Fatal("it was removed while its segment was wanted")
	}
	r.check(r.wanter.Gather(codec.Append(nil, &Manifest{})))
	r.gathersWithin(2 * scrubEvery)
	if r.wanter.Files.partialSize(r.seal) != 0 {
		t.Fatal("it is still there")
	}
}

// A replica that is to install a snapshot goes on sealing its own rows, and so may write a listed segment again.
func TestASegmentThatIsSealedHereAfterItWasGatheredIsGatheredAgain(t *testing.T) {
	r := newCopyRig(t)
	r.check(r.donor.Files.createVerified(r.seal, r.write))
	if !r.gathersWithin(5 * time.Second) {
		t.Fatal("the segment was not gathered")
	}
	r.wanter.Store.State.Save(domain.Position{}, func(w rows.Writer) {
		w.Set(rows.Segments.Key(1), rows.Encode(version.First, &shard.Segment{Number: 1, Hash: r.seal.Hash}))
	})
	r.wanter.state.collected.Store(1)
	if !r.gathersWithin(5 * time.Second) {
		t.Fatal("the snapshot waits for a segment that nothing is looking at")
	}
}

func TestASegmentSurvivesAPowerCutThoughItsFolderWasMadeAgain(t *testing.T) {
	r, fs := newCopyRig(t), vfs.NewCrashableMem()
	files := &Files{FS: fs, Dir: "/" + Folder}
	for range 2 {
		r.check(files.createVerified(r.seal, r.write))
		after := &Files{FS: fs.CrashClone(vfs.CrashCloneCfg{}), Dir: files.Dir}
		r.check(after.check(Name(1, r.seal.Hash), r.seal, true))
		r.check(errors.Join(fs.RemoveAll(files.Dir), files.syncDir("/")))
	}
}
