package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

func TestNoFileIsDroppedForAPlaceThatIsNoLongerCalledReplicated(t *testing.T) {
	t.Parallel()
	s := newArchivedSaga(t, 1<<30, placeFaults{down: true})
	s.place("east").replicated = true
	s.place("west").down = false
	s.within(time.Minute, "a replicated copy is logged", func() bool {
		c, _ := s.loggedCopy(1, "east")
		return c.Replicated
	})
	files := s.files(s.servers[0])
	s.place("east").replicated = false
	s.place("west").down = true
	s.letFilesGo()
	s.runFor(30 * time.Second)
	for _, server := range s.servers {
		if s.files(server) < files {
			t.Errorf("%v has kept %d files of %d", server, s.files(server), files)
		}
	}
	s.place("east").replicated = true
	s.within(30*time.Second, "the first file is dropped", func() bool {
		_, err := s.servers[0].disk.Stat(s.firstSegment())
		return err != nil
	})
}

func TestFilesAreDroppedForAPlaceThatIsCalledReplicatedLater(t *testing.T) {
	t.Parallel()
	s := newArchivedSaga(t, 1<<30, placeFaults{})
	s.within(time.Minute, "a copy is logged", func() bool {
		c, _ := s.loggedCopy(1, "east")
		return c.Name != ""
	})
	s.place("west").down = true
	s.place("east").replicated = true
	s.letFilesGo()
	s.within(30*time.Second, "the first file is dropped", func() bool {
		_, err := s.servers[0].disk.Stat(s.firstSegment())
		return err != nil
	})
}

func TestOnlyASegmentsOwnFilesAreDropped(t *testing.T) {
	t.Parallel()
	s := newArchivedSaga(t, 1<<30, placeFaults{})
	disk, folder := s.servers[0].disk, dataDir+"/"+history.Folder
	strays := []string{s.firstSegment() + ".sha256", folder + "/1-notes.txt", folder + "/download.partial"}
	for _, name := range strays {
		file, err := disk.Create(name, vfs.WriteCategoryUnspecified)
		must(err)
		must(file.Close())
	}
	s.letFilesGo()
	s.awaitDropping()
	s.runFor(2 * time.Minute)
	for _, name := range strays {
		if _, err := disk.Stat(name); err != nil {
			t.Error(err)
		}
	}
}

func TestAnAuditDoesNotReadAFileThatHasBeenRemoved(t *testing.T) {
	t.Parallel()
	s := newArchivedSaga(t, 1<<30, placeFaults{down: true})
	leader := s.leaderOf(0)
	g := shard.SegmentOn(leader.node().Raft.Store.State, 1)
	audit := func() error { return leader.node().History.Sources().Here().Read(&g, (*segment.Segment).Verify) }
	must(audit())
	file := s.firstSegment()
	must(leader.disk.Remove(file))
	if audit() == nil {
		t.Fatal("the file passed")
	}
	s.within(10*time.Second, "it is copied again", func() bool {
		_, err := leader.disk.Stat(file)
		return err == nil
	})
}

// So it is after a restore from before a bad copy was replaced.
func TestASoundCopyThatTheLogDoesNotNameMendsThoseThatItDoes(t *testing.T) {
	t.Parallel()
	s := newArchivedSaga(t, 0, placeFaults{})
	feed := s.wholeFeed(s.servers[0])
	s.awaitDropping()
	for _, place := range (archive{}).Places() {
		c, _ := s.loggedCopy(1, place)
		objects := s.place(place).objects
		objects[c.Name+"-again"] = bytes.Clone(objects[c.Name])
		objects[c.Name][10] ^= 1
	}
	if !s.poll(10*time.Minute, s.archiveIsSound) {
		t.Fatal("the archive was not mended")
	}
	s.runFor(time.Second)
	s.mustAnswerAsBefore(feed)
}
