package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/node"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// One page of the feed spans two segments, and a copy of each has decayed.
func TestHistoryIsReadThroughCopiesThatDecayedCrosswise(t *testing.T) {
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
					for _, c := range shard.CopiesOn(n.Replica.Store.State, uint64(i+1)) {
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
				s.servers[0].post(func(n *node.Node) {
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
