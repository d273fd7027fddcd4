package sim

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	"github.com/tollgate-clearing/tollgate/internal/node"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment/segmenttest"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// loggedCopy returns a segment's copy in a place, and whether the place has it whole.
func (s *saga) loggedCopy(number uint64, place string) (c shard.Copy, sound bool) {
	logged := shard.ArchivalOn(s.leaderOf(0).node().Raft.Store.State, number)
	c, _ = logged.In(place)
	return c, sha256.Sum256(s.place(place).objects[c.Name]) == c.SHA256
}

func (s *saga) soundPlaces(number uint64) (n int) {
	for _, place := range (archive{}).Places() {
		if _, sound := s.loggedCopy(number, place); sound {
			n++
		}
	}
	return n
}

func (s *saga) archiveIsSound() bool {
	for number := range s.leaderOf(0).node().Shard.Catalogue.Archived {
		if s.soundPlaces(number+1) < 2 {
			return false
		}
	}
	return true
}

func (s *saga) letFilesGo() {
	for _, server := range s.servers {
		server.node().History.NoteShortOfRoom(true)
	}
}

func (s *saga) mustSoonReportNothing() {
	s.t.Helper()
	s.runFor(reportsLast)
	for _, server := range s.servers {
		if s.says(server, "archive") {
			s.t.Errorf("%v still reports a problem", server)
		}
	}
}

const reportsLast = 65 * time.Second

func TestCopiesThatHaveDecayedAreReplacedBeforeADrop(t *testing.T) {
	t.Parallel()
	for name, decay := range map[string]func(objects map[string][]byte, name string){
		"a bit": func(objects map[string][]byte, name string) { objects[name][10] ^= 1 },
		"gone":  func(objects map[string][]byte, name string) { delete(objects, name) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newArchivedSaga(t, 1<<30, placeFaults{})
			feed := s.wholeFeed(s.servers[0])
			leader, followers := s.cast(0)
			if err := leader.disk.Remove(s.firstSegment()); err != nil { // so that a follower must upload it
				t.Fatal(err)
			}
			for _, place := range (archive{}).Places() {
				c, _ := s.loggedCopy(1, place)
				decay(s.place(place).objects, c.Name)
				s.place(place).full = true
			}
			s.letFilesGo()
			s.runFor(10 * time.Second)
			for _, server := range followers {
				if s.files(server) != 1 || !s.says(server, "bad copy of segment 1") {
					t.Fatalf("%v has %d files, and should have that one, and say why", server, s.files(server))
				}
			}
			s.place("east").full, s.place("west").full = false, false
			s.runFor(20 * time.Second)
			s.awaitDropping()
			if !s.archiveIsSound() {
				t.Error("the files have gone, and the archive has a bad copy")
			}
			s.mustAnswerAsBefore(feed)
			s.mustSoonReportNothing()
		})
	}
}

func TestTheScrubMendsOnePlaceFromTheOther(t *testing.T) {
	t.Parallel()
	s := newArchivedSaga(t, 0, placeFaults{})
	feed := s.wholeFeed(s.servers[0])
	s.awaitDropping()
	for _, content := range s.place("east").objects {
		content[10] ^= 1
	}
	for range 30 { // and nobody reads
		s.runFor(10 * time.Second)
		if s.archiveIsSound() {
			break
		}
	}
	if !s.archiveIsSound() {
		t.Fatal("east still has a bad copy")
	}
	s.awaitDropping()
	s.place("west").down = true
	s.mustAnswerAsBefore(feed)
}

func TestAnEmptyPlaceIsNotTakenForTheOneThatWasUsed(t *testing.T) {
	t.Parallel()
	s := newArchivedSaga(t, 1<<30, placeFaults{})
	leader, west := s.leaderOf(0), s.place("west")
	k := &leader.node().Shard.Catalogue
	s.within(10*time.Second, "all is archived", func() bool { return k.Archived == k.Sealed.Number })
	share, archived, had := maps.Clone(west.objects), k.Archived, s.files(leader)
	clear(west.objects)
	s.letFilesGo()
	for k.Sealed.Number < archived+2 {
		s.payOnce(leader)
	}
	s.runFor(5 * time.Second)
	if len(west.objects) > 0 || k.Archived > archived || s.files(leader) < had || !s.says(leader, "not mounted") {
		t.Fatalf("%d objects went under the mount point, %d segments count as archived, and %d files of %d are left", len(west.objects), k.Archived-archived, s.files(leader), had)
	}
	west.objects = share
	s.awaitDropping()
	if !s.archiveIsSound() {
		t.Error("the archive lacks a copy")
	}
}

func TestAPlacesFirstCopyMustBeSeenByAnotherReplica(t *testing.T) {
	t.Parallel()
	s := newArchivedSaga(t, 0, placeFaults{down: true})
	leader, west := s.leaderOf(0), s.place("west")
	west.placeFaults = placeFaults{onlyOn: leader}
	s.throughout(time.Minute, "nothing is archived", func() bool { return leader.node().Shard.Catalogue.Archived == 0 })
	if len(west.objects) == 0 || !s.says(leader, "no other replica can open") {
		t.Fatalf("the leader has uploaded %d objects, and should say why they do not count", len(west.objects))
	}
	clear(west.objects) // the share is mounted over them
	west.placeFaults = placeFaults{}
	s.runFor(time.Minute)
	s.awaitDropping()
	if !s.archiveIsSound() {
		t.Error("the archive lacks a copy")
	}
}

// claiming returns an empty segment of some size, whose trailer has some hash and a sound checksum.
func claiming(hash segment.Hash, size int) []byte {
	other := segmenttest.Rows{}.Bytes()
	end := len(other) - 14
	footer := end - int(binary.BigEndian.Uint16(other[end:])) - 53
	copy(other[end-len(hash):], hash[:])
	binary.BigEndian.PutUint32(other[len(other)-4:], crc32.Checksum(other[footer:len(other)-4], crc32.MakeTable(crc32.Castagnoli)))
	return slices.Concat(other[:footer], make([]byte, size-len(other)), other[footer:])
}

// The forgery has no payments, so ours would look expired. It claims our hash, and its checksums are right.
func TestAForgedCopyIsNotBelieved(t *testing.T) {
	t.Parallel()
	s := newArchivedSaga(t, 0, placeFaults{})
	s.awaitDropping()
	g := shard.SegmentOn(s.leaderOf(0).node().Raft.Store.State, 1)
	for _, place := range (archive{}).Places() {
		c, _ := s.loggedCopy(1, place)
		forged := claiming(g.Hash, int(c.Size))
		if opened, err := segment.Open(bytes.NewReader(forged), c.Size); err != nil || opened.Hash != g.Hash {
			t.Fatal("the forgery is no good:", err)
		}
		s.place(place).objects[c.Name] = forged
	}
	if answer, ok := s.once(s.alice, s.servers[0], &call.Status{ID: s.oldest}).(*domain.Payment); ok {
		t.Fatalf("the answer is %+v", answer)
	}
}

// Alone, the replica cannot apply its log again. Were it to lead, its snapshot would list segments that nobody has.
func TestAPowerCutDoesNotBringBackRowsThatNeedADroppedFile(t *testing.T) {
	t.Parallel()
	shape := calm(1, 3)
	shape.limits.Window = time.Second
	shape.limits.SegmentRows = 60
	shape.archives = true
	s := &saga{story: newStory(t, shape)}
	s.place("west").down = true
	alone := s.leaderOf(0)
	for s.collected(alone) == 0 {
		s.payOnce(alone)
	}
	s.runFor(3 * time.Second)
	alone.post(func(n *node.Replica) { n.Raft.Store.State.Flush() })
	s.runFor(time.Second)
	s.place("west").down = false
	s.awaitDropping()
	for _, server := range s.servers {
		server.powerOff()
	}
	alone.start()
	s.runFor(3 * time.Second)
	if rows := alone.node().Raft.Store.State; shard.CatalogueOf(rows).Archived < s.collected(alone) {
		t.Errorf("it has dropped %d segments, and its rows say that %d are archived", s.collected(alone), shard.CatalogueOf(rows).Archived)
	}
}

// One page of the feed spans two segments, and a copy of each has decayed.
func TestHistoryIsReadThroughCopiesThatDecayedCrosswise(t *testing.T) {
	shorttest.Skip(t)
	t.Parallel()
	for _, places := range [][2]string{{"east", "east"}, {"east", "west"}} {
		for _, part := range []int64{0, 1, 2} {
			t.Run(fmt.Sprint(places, part), func(t *testing.T) {
				shape := calm(1, 3)
				shape.limits.Window = time.Second
				shape.limits.SegmentRows = 1200
				shape.archives = true
				shape.keep = history.Keep{Bytes: 0, For: time.Hour}
				s := &saga{story: newStory(t, shape)}
				s.oldest = s.payOnce(s.leaderOf(0))
				for s.leaderOf(0).node().Shard.Catalogue.Sealed.Number < 2 {
					s.payOnce(s.leaderOf(0))
				}
				s.runFor(3 * time.Second)
				s.awaitDropping()
				feed := s.wholeFeed(s.servers[0])
				n := s.servers[0].node()
				for i, place := range places {
					for _, c := range shard.CopiesOn(n.Raft.Store.State, uint64(i+1)) {
						if c.Place == place {
							at := int64(10)
							if i == 0 {
								at += part * c.Size / 4
							}
							s.place(place).objects[c.Name][at] ^= 0x10
							s.counts["archived copies that decayed"]++
						}
					}
				}
				done := false
				s.servers[0].post(func(n *node.Replica) {
					s.oracle.history.readThrough(n)
					done = true
				})
				s.within(10*time.Second, "read", func() bool { return done })
				if s.failure != nil {
					t.Fatal(s.failure)
				}
				s.mustAnswerAsBefore(feed)
			})
		}
	}
}
