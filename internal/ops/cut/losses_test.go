package cut_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/ops/cut/cuttest"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// wentBack returns a folder whose backup has three payments within shard 0, and that cluster as it was before them.
func wentBack(t *testing.T) (dir string, old *shardtest.Cluster) {
	c := shardtest.NewAt(t, 2, version.First)
	c.Open(c.Account(0, 1), shardtest.Euros(1, 100))
	c.Open(c.Account(0, 2), shardtest.Euros(1, 0))
	old = shardtest.Load(t, c.Rows())
	old.Version = version.First
	payWithin(c, 0, 3)
	return take(t, c), old
}

func payWithin(c *shardtest.Cluster, first, count uint64) {
	for n := range count {
		c.Call(shardtest.Transfer(alice, first+n, c.Account(0, 1), c.Account(0, 2), 1))
	}
}

func backUpAgain(t *testing.T, c *shardtest.Cluster, dir string) error {
	taken, _ := cuttest.New(c.Rows(), 1)
	taken.Number++
	_, err := taken.BackUp(t.Context(), dir)
	return err
}

func TestABackupAfterALossThatNoLinkShowsLeavesTheEarlierOne(t *testing.T) {
	for name, goOn := range map[string]func(*shardtest.Cluster){
		"unnoticed": func(c *shardtest.Cluster) { payWithin(c, 10, 2) },
		"accepted": func(c *shardtest.Cluster) {
			c.Apply(0, shard.Entry{Term: domain.TermLeap, RecalledAll: true})
			payWithin(c, 10, 5)
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir, c := wentBack(t)
			earlier, err := backup.Verify(dir)
			check(t, err)
			goOn(c)
			refuses(t, backUpAgain(t, c, dir), "name a new folder")
			m, err := backup.Verify(dir)
			check(t, err)
			if m.ID != earlier.ID {
				t.Error("the earlier backup was replaced")
			}
			check(t, backUpAgain(t, c, take(t, c)))
		})
	}
}

func TestALossThatIsAcceptedInARehearsalBeginsALife(t *testing.T) {
	dir, _ := wentBack(t)
	config := adopt(t, dir, 1)
	config.Restore.Rehearsal = true
	c := shardtest.Load(t, restore(t, dir, config))
	c.Version = version.First
	feed := func(cursor uint64) call.Answer {
		return operatorCalls(c, &call.Feed{Cursor: cursor, Limit: domain.MaxPage})
	}

	const restored = 5 * domain.TermLeap // a restore makes the terms leap too
	c.Apply(0, shard.Entry{Term: restored})
	if k := c.Shard(0).Catalogue; len(k.Lives) != 1 || k.Recalls {
		t.Fatalf("the restore was taken for a loss: its lives are %v", k.Lives)
	}
	old, kept := c.Rows(), feed(0).(*domain.Postings).Cursor
	payWithin(c, 10, 1)
	lost := feed(0).(*domain.Postings).Cursor

	c = shardtest.Load(t, old)
	c.Version = version.First
	c.Apply(0, shard.Entry{Term: restored + domain.TermLeap, RecalledAll: true})
	payWithin(c, 20, 2)
	if before, after := refusalOf(feed(kept)), refusalOf(feed(lost)); before != domain.OK || after != domain.Lost {
		t.Errorf("a cursor from before the lost payment got %v, and one from after it %v", before, after)
	}
}

// Nothing has shown the loss, and the shard has made more postings since than it lost.
func TestABackupAfterAnUnnoticedLossAndMorePaymentsLeavesTheEarlierOne(t *testing.T) {
	dir, c := wentBack(t)
	payWithin(c, 10, 5)
	refuses(t, backUpAgain(t, c, dir), "name a new folder")
}

func TestTheEarlierBackupsLastPostingIsComparedOnceItIsSealed(t *testing.T) {
	endingWith := func(cents int64) *agedScene {
		s := newAgedScene(t)
		s.Call(shardtest.Transfer(alice, 1<<20, s.from, s.Account(0, 2), cents))
		return s
	}
	backUp := func(s *agedScene, dir string) error {
		taken, _ := s.cut()
		_, err := taken.BackUp(t.Context(), dir)
		return err
	}
	kept, forked, dir := endingWith(1), endingWith(2), t.TempDir()
	check(t, backUp(kept, dir))
	forked.cuts++
	forked.age()
	refuses(t, backUp(forked, dir), "shard 0 has lost confirmed postings")
	for range 3 {
		kept.age()
	}
	check(t, backUp(kept, dir))
}
