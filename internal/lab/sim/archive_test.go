package sim

import (
	"bytes"
	"encoding/binary"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment/segmenttest"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// newArchivedSaga is a saga whose shard has an archive, of which one place has these faults from the start.
func newArchivedSaga(t *testing.T, keepBytes int64, west placeFaults) *saga {
	shape := calm(1, 3)
	shape.keepEntries = 8
	shape.limits.Window = time.Second
	shape.limits.SegmentRows = 60
	shape.archives = true
	shape.keep = history.Keep{Bytes: keepBytes, For: time.Hour}
	s := &saga{story: newStory(t, shape)}
	s.place("west").placeFaults = west
	s.oldest = s.payOnce(s.leaderOf(0))
	for s.leaderOf(0).node().Shard.Catalogue.Sealed.Postings == 0 {
		s.payOnce(s.leaderOf(0))
	}
	s.runFor(3 * time.Second)
	return s
}

func (s *saga) files(server *server) int { return len(server.disk.image().matching("history/*.seg")) }

func (s *saga) awaitDropping() {
	s.t.Helper()
	s.within(30*time.Second, "every replica drops its files", func() bool {
		return !slices.ContainsFunc(s.servers, func(server *server) bool { return s.files(server) > 0 })
	})
}

func (s *saga) mustAnswerAsBefore(feed []domain.Posting) {
	s.t.Helper()
	for _, door := range s.servers {
		s.expect("committed", s.once(s.alice, door, &call.Status{ID: s.oldest}))
		if after := s.wholeFeed(door); !reflect.DeepEqual(feed, after) {
			s.t.Errorf("the feed had %d postings, and now has %d, or other ones", len(feed), len(after))
		}
	}
}

func TestSeedsWithAnArchive(t *testing.T) {
	shorttest.Skip(t)
	t.Parallel()
	results := make([]Result, 8) // under the race detector too, since one seed may not reach the archive
	var runs sync.WaitGroup
	for seed := range results {
		runs.Go(func() { results[seed] = Run(Archiving+uint64(seed), nil) })
	}
	runs.Wait()
	counts := map[string]int{}
	for seed, result := range results {
		if result.Err != nil {
			t.Errorf("%v\nreplay: go test ./internal/lab/sim -run TestSeeds -seed %d", result.Err, Archiving+uint64(seed))
		}
		for what, n := range result.Counts {
			counts[what] += n
		}
	}
	if counts["segments archived"] == 0 || counts["reads of the archive"] == 0 {
		t.Errorf("the archive was not used: %v", counts)
	}
}

// One sound place is not enough, so each new disk must be given every segment.
func TestDisksAreWipedInTurnWhileAPlaceFails(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string]placeFaults{
		"down": {down: true}, "hanging": {hangs: true}, "full": {full: true}, "corrupting": {corruptsUploads: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newArchivedSaga(t, 0, faults)
			feed := s.wholeFeed(s.servers[0])
			s.within(5*time.Second, "the leader says so", func() bool { return s.says(s.leaderOf(0), "cannot archive") })
			for _, server := range s.servers {
				s.restartOn(server, nil)
				s.awaitReady(server)
			}
			s.mustAnswerAsBefore(feed)

			s.place("west").placeFaults = placeFaults{}
			s.awaitDropping()
			s.mustAnswerAsBefore(feed)
			if s.says(s.leaderOf(0), "archive") {
				t.Error("the leader still reports a problem")
			}
		})
	}
}

func TestWhatWasDroppedIsNotFetchedBack(t *testing.T) {
	t.Parallel()
	s := newArchivedSaga(t, 0, placeFaults{})
	feed := s.wholeFeed(s.servers[0])
	s.awaitDropping()
	_, followers := s.cast(0)
	s.restartOn(followers[0], nil)
	s.within(20*time.Second, "it is ready", followers[0].takesPart)
	s.mustAnswerAsBefore(feed)
	for range 100 {
		s.runFor(50 * time.Millisecond)
		if s.files(followers[0])+s.files(followers[1]) > 0 {
			t.Fatal("a file has come back")
		}
	}
}

func TestOnePlaceCanLoseEverything(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{"east", "west"} {
		s := newArchivedSaga(t, 0, placeFaults{})
		feed := s.wholeFeed(s.servers[0])
		s.awaitDropping()
		for _, content := range s.place(lost).objects {
			for i := 10; i < len(content)/2; i += 50 { // the trailer stays right, so reads fail half way
				content[i] ^= 1
			}
		}
		s.mustAnswerAsBefore(feed)
		clear(s.place(lost).objects)
		s.mustAnswerAsBefore(feed)
	}
}

func TestAnAuditThatMeetsADamagedCopyCanBeRepeated(t *testing.T) {
	t.Parallel()
	for _, damaged := range []string{"east", "west"} {
		s := newArchivedSaga(t, 0, placeFaults{})
		s.awaitDropping()
		for _, content := range s.place(damaged).objects {
			content[10] ^= 1
		}
		n := s.servers[0].node()
		g := shard.SegmentOn(n.Raft.Store.State, 1)
		verify := func() error { return n.History.Lender().Read(&g, (*segment.Segment).Verify) }
		_ = verify() // which may meet it
		if verify() != nil {
			t.Errorf("it keeps to the copy in %s", damaged)
		}
	}
}

func TestAnotherSegmentUnderOurNameIsNotBelieved(t *testing.T) {
	t.Parallel()
	s := newArchivedSaga(t, 0, placeFaults{})
	s.awaitDropping()
	// The other has no payments, so it would make ours look expired. Zeros before its table's footer give it our size.
	other := segmenttest.Rows{}.Bytes()
	end := len(other) - 14
	footer := end - int(binary.BigEndian.Uint16(other[end:])) - 53
	for _, c := range shard.CopiesOn(s.leaderOf(0).node().Raft.Store.State, 1) {
		forged := slices.Concat(other[:footer], make([]byte, int(c.Size)-len(other)), other[footer:])
		if _, err := segment.Open(bytes.NewReader(forged), c.Size); err != nil {
			t.Fatal(err)
		}
		s.place(c.Place).objects[c.Name] = forged
	}
	if answer, ok := s.once(s.alice, s.servers[0], &call.Status{ID: s.oldest}).(*domain.Payment); ok {
		t.Fatalf("the answer is %+v", answer)
	}
}

func TestAHangingArchiveHoldsUpOnlyWhatIsInIt(t *testing.T) {
	t.Parallel()
	s := newArchivedSaga(t, 0, placeFaults{})
	s.awaitDropping()
	s.place("east").hangs, s.place("west").hangs = true, true
	door := s.leaderOf(0)
	s.payOnce(door)
	for range 40 {
		for _, asker := range []*terminal{s.alice, s.operator} {
			asker.send(door, &call.Status{ID: s.oldest}, func(answer call.Answer) {
				if _, ok := answer.(*domain.Problem); !ok {
					t.Errorf("the answer is %+v", answer)
				}
			})
		}
	}
	s.runFor(50 * time.Millisecond)
	began := s.now
	s.expect("done", s.once(s.prober, door, &call.Statement{OnAccount: call.OnAccount{Account: s.account(0, 0)}, Limit: 1}))
	if took := s.now - began; took > 100*time.Millisecond {
		t.Errorf("a recent statement took %v", took)
	}
	s.runFor(3 * time.Second)
	if _, followers := s.cast(0); !s.says(followers[0], "failed to read from the archive") {
		t.Error("a follower reports no problem")
	}
}

func TestASlowArchiveGivesShortPages(t *testing.T) {
	t.Parallel()
	s := newArchivedSaga(t, 0, placeFaults{})
	feed := s.wholeFeed(s.servers[0])
	s.awaitDropping()
	s.place("east").delay, s.place("west").delay = 60*time.Millisecond, 60*time.Millisecond
	s.mustAnswerAsBefore(feed)
	statement := &call.Statement{OnAccount: call.OnAccount{Account: s.account(0, 0)}, Limit: 200}
	for more := true; more; {
		answer := s.once(s.prober, s.servers[0], statement)
		s.expect("done", answer)
		statement.Cursor = answer.(*domain.Postings).Cursor
		more = answer.(*domain.Postings).More
	}
}

func TestARottenFileIsNotArchived(t *testing.T) {
	t.Parallel()
	s := newArchivedSaga(t, 0, placeFaults{down: true})
	leader := s.leaderOf(0)
	contents := leader.disk.image()[s.firstSegment()]
	contents[10] ^= 1
	s.overwrite(leader, s.firstSegment(), contents)
	s.place("west").down = false
	s.awaitDropping()
	s.expect("committed", s.once(s.alice, leader, &call.Status{ID: s.oldest}))
}

func TestADamagedFileThatIsKeptIsFetchedFromTheArchive(t *testing.T) {
	t.Parallel()
	s := newArchivedSaga(t, 1<<30, placeFaults{})
	path := s.firstSegment()
	sound := s.servers[0].disk.image()[path]
	damaged := slices.Clone(sound)
	damaged[10] ^= 1
	_, followers := s.cast(0)
	for _, server := range s.servers {
		s.overwrite(server, path, damaged)
	}
	for range 2 {
		s.expect("committed", s.once(s.alice, s.servers[0], &call.Status{ID: s.oldest}))
	}
	s.runFor(3 * time.Second)
	for _, server := range followers {
		if !slices.Equal(server.disk.image()[path], sound) {
			t.Errorf("%v has not replaced its file", server)
		}
	}
}

// With ample room, no flush is asked for when a segment is archived.
func TestFilesThatWereKeptGoWhenTheyAreTooOld(t *testing.T) {
	t.Parallel()
	s := newArchivedSaga(t, 1<<30, placeFaults{})
	s.runFor(time.Minute)
	for _, server := range s.servers {
		if s.files(server) == 0 {
			t.Fatalf("%v has kept no file", server)
		}
		server.skew = 2 * time.Hour
	}
	s.awaitDropping()
}

func TestAReplicaThatCannotReachTheArchiveDropsNothing(t *testing.T) {
	t.Parallel()
	s := newArchivedSaga(t, 1<<30, placeFaults{})
	server := s.servers[0]
	had := s.files(server)
	s.place("east").down, s.place("west").down = true, true
	server.node().History.NoteShortOfRoom(true)
	s.runFor(5 * time.Second)
	if s.files(server) != had || had == 0 || !s.says(server, "cannot drop") {
		t.Fatalf("it had %d files, and has %d", had, s.files(server))
	}
	s.place("west").down = false
	s.throughout(5*time.Second, "one place is not enough", func() bool { return s.files(server) == had })
	s.place("east").down = false
	s.within(5*time.Second, "it makes room", func() bool { return s.files(server) == 0 })
}
