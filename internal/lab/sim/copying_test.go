package sim

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// A saga is a story about one shard, which has sealed some segments and deleted their rows.
type saga struct {
	*story
	oldest domain.PaymentID
	paid   int
}

func newSaga(t *testing.T, segmentRows int) *saga {
	shape := calm(1, 3)
	shape.keepEntries = 8
	shape.limits.Window = time.Second
	shape.limits.SegmentRows = segmentRows
	s := &saga{story: newStory(t, shape)}
	s.oldest = s.payOnce(s.leaderOf(0))
	for slices.ContainsFunc(s.servers, func(server *server) bool { return s.collected(server) < 3 }) {
		s.payOnce(s.leaderOf(0))
	}
	return s
}

func (s *saga) payOnce(door *server) domain.PaymentID {
	s.t.Helper()
	s.paid++
	pay := s.transfer(s.alice, s.account(0, s.paid%2), s.account(0, 1-s.paid%2))
	s.expect("committed", s.once(s.alice, door, pay))
	s.runFor(10 * time.Millisecond)
	return pay.ID
}

func (s *saga) collected(server *server) uint64 {
	return store.Collected(server.node().Raft.Store.State)
}

// mustHaveHistory fails unless a server's disk would, after a power loss, have every segment whose rows it has deleted.
func (s *saga) mustHaveHistory(server *server) {
	s.t.Helper()
	files := server.disk.synced().image()
	for number := range s.collected(server) {
		g := shard.SegmentOn(server.node().Raft.Store.State, number+1)
		contents := files[segmentPath(g)]
		opened, err := segment.Open(bytes.NewReader(contents), int64(len(contents)))
		if err == nil {
			err = opened.Verify()
		}
		if err != nil || opened.Hash != g.Hash {
			s.t.Fatalf("at %v, %v is %s without segment %d: %v", s.now, server, server.status().Role, g.Number, err)
		}
	}
}

func segmentPath(g shard.Segment) string {
	return dataDir + "/" + history.Folder + "/" + history.Name(g.Number, g.Hash)
}

func (s *saga) firstSegment() string {
	return segmentPath(shard.SegmentOn(s.leaderOf(0).node().Raft.Store.State, 1))
}

// wholeFeed reads every posting of the accounts' owner.
func (s *saga) wholeFeed(door *server) (all []domain.Posting) {
	s.t.Helper()
	for page := (&domain.Postings{More: true}); page.More; all = append(all, page.Postings...) {
		answer := s.once(s.prober, door, &call.Feed{Cursor: page.Cursor, Limit: 100})
		s.expect("done", answer)
		page = answer.(*domain.Postings)
	}
	return all
}

func (s *saga) awaitReady(server *server) {
	s.t.Helper()
	s.within(20*time.Second, "it is ready", server.takesPart)
	s.mustHaveHistory(server)
}

func TestHistoryOutlivesEveryDisk(t *testing.T) {
	t.Parallel()
	s := newSaga(t, 60)
	for s.leaderOf(0).node().Shard.Catalogue.Sealed.Postings == 0 {
		s.payOnce(s.leaderOf(0))
	}
	s.runFor(3 * time.Second)
	before := s.wholeFeed(s.servers[0])
	for _, server := range s.servers {
		s.restartOn(server, nil)
		s.awaitReady(server)
	}
	for _, door := range s.servers {
		s.expect("committed", s.once(s.alice, door, &call.Status{ID: s.oldest}))
		if after := s.wholeFeed(door); !reflect.DeepEqual(before, after) {
			t.Errorf("the feed had %d postings, and now has %d, or other ones", len(before), len(after))
		}
	}
}

// One segment is so long in coming that the first offer lapses, and more is sealed before the next.
func TestSegmentsThatAreSealedDuringACopyAreCopiedToo(t *testing.T) {
	t.Parallel()
	s := newSaga(t, 60)
	leader, followers := s.cast(0)
	wiped, had := followers[0], s.collected(leader)
	show := hide(s.firstSegment(), leader, followers[1])
	s.restartOn(wiped, nil)
	for until := s.now + 5*time.Second; s.now < until; {
		s.payOnce(leader)
	}
	show()
	s.awaitReady(wiped)
	if s.collected(wiped) <= had {
		t.Errorf("it is ready with %d segments, so it installed the first snapshot", s.collected(wiped))
	}
}

// A replica that copies segments little faster than its shard seals them finds, after
// each snapshot, that the log has gone on without it. So their waits for the two disks must overlap.
func TestOneSegmentIsWrittenWhileTheNextIsRead(t *testing.T) {
	t.Parallel()
	const segments, slowestJob = 30, 80 * time.Millisecond
	s := newSaga(t, 4)
	leader, followers := s.cast(0)
	for s.collected(leader) < segments {
		s.payOnce(leader)
	}
	s.runFor(3 * time.Second)
	s.saveTime = slowestJob
	wiped := followers[0]
	s.restartOn(wiped, nil)
	has := func() int { return len(wiped.disk.image().matching("history/*.seg")) }
	s.poll(10*time.Second, func() bool { return has() > 0 })
	s.runFor(segments * slowestJob)
	if has() < segments {
		t.Errorf("it has copied %d segments of %d", has(), segments)
	}
	s.awaitReady(wiped)
}

// hide takes a file from servers for a while. One that has it open can still read it.
func hide(path string, from ...*server) (show func()) {
	rename := func(old, new string) {
		for _, server := range from {
			must(server.disk.Rename(old, new))
		}
	}
	rename(path, path+".hidden")
	return func() { rename(path+".hidden", path) }
}

func TestASnapshotWaitsForASoundCopyOfEachSegment(t *testing.T) {
	t.Parallel()
	s := newSaga(t, 60)
	leader, followers := s.cast(0)
	wiped, path := followers[0], s.firstSegment()
	sound := leader.disk.image()[path]
	damaged := slices.Clone(sound)
	damaged[10] ^= 1 // far from the trailer, which is all that a start reads
	s.overwrite(leader, path, damaged)
	s.overwrite(followers[1], path, damaged)
	s.restartOn(wiped, nil)
	s.throughout(10*time.Second, "it installs nothing", func() bool { return wiped.status().AppliedIndex == 0 })
	if !s.says(wiped, "must copy 1 segments") {
		t.Error("it does not say what it waits for")
	}
	s.overwrite(followers[1], path, sound)
	s.awaitReady(wiped)
}

// overwrite changes a file in place, so that a process which has it open sees the change.
func (s *saga) overwrite(server *server, path string, contents []byte) {
	file, err := server.disk.OpenReadWrite(path, "")
	must(err)
	_, err = file.WriteAt(slices.Clone(contents), 0)
	must(errors.Join(err, file.Sync(), file.Close()))
}

func TestACopyOfSegmentsGoesOnAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	s := newSaga(t, 6000)
	leader, followers := s.cast(0)
	wiped, files := followers[0], leader.disk.image()
	total := 0
	for _, path := range files.matching("history/*.seg") {
		total += len(files[path])
	}
	sent := 0
	overhear(s.story, func(m *peer.Piece) bool {
		if m.Item.IsSegment() {
			sent += len(m.Bytes)
		}
		return false
	})
	s.restartOn(wiped, nil)
	s.within(5*time.Second, "it has one file and part of another", func() bool {
		names, _ := wiped.disk.List(dataDir + "/history")
		return len(names) == 2 && len(wiped.disk.synced().image().matching("history/*.partial")) == 1
	})
	has := 0
	for path, contents := range wiped.disk.synced().image() {
		if strings.Contains(path, "/history/") {
			has += len(contents)
		}
	}
	wiped.powerOff()
	s.runFor(100 * time.Millisecond)
	sent = 0
	wiped.start()
	s.awaitReady(wiped)
	if sent == 0 || sent > total-has {
		t.Errorf("it had %d bytes of %d, and was then sent %d", has, total, sent)
	}
}

func TestAReplicaMendsItsOwnSegment(t *testing.T) {
	t.Parallel()
	flip := func(s *saga, server *server) {
		contents := server.disk.image()[s.firstSegment()]
		contents[10] ^= 1
		s.overwrite(server, s.firstSegment(), contents)
	}
	for name, spoil := range map[string]func(*saga, *server){
		"missing at the start": func(s *saga, server *server) {
			s.runFor(2 * time.Second)
			server.kill()
			must(server.disk.Remove(s.firstSegment()))
			server.start()
			s.within(time.Second, "it has opened its disk", func() bool { return server.status().Role != "opening" })
		},
		"a failed read": func(s *saga, server *server) {
			flip(s, server)
			for range 4 { // another replica answers
				s.expect("committed", s.once(s.alice, server, &call.Status{ID: s.oldest}))
			}
		},
		"the scrub": func(s *saga, server *server) {
			flip(s, server)
			s.within(70*time.Second, "it has noticed", func() bool { return !server.takesPart() })
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSaga(t, 60)
			leader, followers := s.cast(0)
			spoiled, path := followers[0], s.firstSegment()
			donors := []*server{leader, followers[1]}
			for _, donor := range donors { // the other follower opens the file, so it can answer while that is hidden
				s.once(s.alice, donor, &call.Status{ID: s.oldest})
				s.once(s.alice, donor, &call.Status{ID: s.oldest})
			}
			show := hide(path, donors...)
			spoil(s, spoiled)
			s.runFor(100 * time.Millisecond)
			s.throughout(5*time.Second, "it is not ready", func() bool { return !spoiled.takesPart() })
			if !s.says(spoiled, "missing or damaged") {
				t.Error("it reports no problem")
			}
			show()
			s.awaitReady(spoiled)
			if s.says(spoiled, "missing or damaged") {
				t.Error("it still reports a problem")
			}
		})
	}
}
