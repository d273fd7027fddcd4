package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/node/replica"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// unnamed returns the segments on a disk that a server's chain does not name.
func unnamed(files image, by *server) (paths []string) {
	for _, path := range files.matching("history/*.seg") {
		var number uint64
		_, err := fmt.Sscanf(strings.TrimPrefix(path, dataDir+"/"+history.Folder+"/"), "%d-", &number)
		must(err)
		if path != segmentPath(shard.SegmentOn(by.node().Replica.Store.State, number)) {
			paths = append(paths, path)
		}
	}
	return paths
}

// Both followers lack one segment for their snapshots when the leader is lost. One has rows, and the loss is accepted from its disk. The other is empty.
func TestSegmentsThatWereCopiedForALostSnapshotAreSetAside(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("they restart=", restarts), func(t *testing.T) {
			s := newSaga(t, 10)
			s.runFor(3 * time.Second)
			leader, copiers := s.cast(0)
			survivor, wiped := copiers[0], copiers[1]
			survivor.kill()
			end, last := survivor.logEnd.Index, s.collected(leader)+8
			for s.collected(leader) < last {
				s.payOnce(leader)
			}
			s.runFor(3 * time.Second)
			hide(segmentPath(shard.SegmentOn(leader.node().Replica.Store.State, last)), leader, wiped)
			survivor.start()
			s.runFor(time.Second)
			s.restartOn(wiped, nil)
			for _, copier := range copiers {
				s.within(10*time.Second, "it has copied the rest", func() bool { return len(copier.disk.image().matching("history/*.seg")) >= int(last)-1 })
			}
			s.unchecked = true
			leader.powerOff()
			s.loseEntriesAfter(0, end)
			s.restartOn(leader, nil)
			for _, copier := range copiers {
				if restarts {
					copier.kill()
					copier.start()
				}
			}
			s.runFor(5 * time.Second)
			if !s.obeys(survivor, (*replica.Replica).AcceptLoss) {
				t.Fatalf("the loss was not accepted: %+v", survivor.status())
			}
			s.within(20*time.Second, "every replica takes part", s.allTakePart)
			s.runFor(10 * time.Second)
			for _, copier := range copiers {
				files := copier.disk.image()
				if paths := append(unnamed(files, copier), files.matching("history/"+history.UncheckedFile)...); len(paths) > 0 {
					t.Errorf("%v has %v, which its chain does not name", copier, paths)
				}
				if s.says(copier, "must copy") {
					t.Errorf("%v still wants the last segment", copier)
				}
			}
			for s.collected(survivor) < last {
				s.payOnce(s.leaderOf(0))
			}
			s.mustHaveHistory(survivor)
			s.mustHaveHistory(wiped)
		})
	}
}
