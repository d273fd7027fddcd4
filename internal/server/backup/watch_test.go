package backup

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/shipper"
)

func TestAWatchOutlastsSlowUploads(t *testing.T) {
	const never = time.Hour
	for _, c := range []struct {
		before, since, least time.Duration // the time between logs before the watch and since, and its patience
		ships                bool
		takes                time.Duration
	}{
		{time.Second, never, 0, false, 2 * time.Second},
		{5 * time.Second, 5 * time.Second, 0, true, 12 * time.Second},
		{5 * time.Second, never, 0, false, 10 * time.Second},
		{time.Second, 9 * time.Second, SlowestUpload, true, 20 * time.Second},
		{time.Second, never, SlowestUpload, false, SlowestUpload},
	} {
		bubbletest.Run(t, func(t *testing.T) {
			r := newRig(t, t.TempDir())
			at := r.base(0, 0).At
			ship := func(span time.Duration) {
				from := at
				at.Entries++
				at.Clock = at.Clock.Add(span)
				at.Wall += domain.WallTime(span)
				piece := &shipper.Piece{Span: shipper.Span{From: from, To: at}, Entries: [][]byte{[]byte("an entry")}}
				if err := r.keepers[0].PutLog(t.Context(), piece); err != nil {
					t.Error(err)
				}
			}
			ship(c.before)
			ship(c.before)
			running, stop := context.WithCancel(t.Context())
			var shard sync.WaitGroup
			defer shard.Wait()
			defer stop()
			shard.Go(func() {
				for {
					select {
					case <-time.After(c.since + time.Millisecond):
						ship(c.since)
					case <-running.Done():
						return
					}
				}
			})
			watch, began := r.Watch(r.keepers[0].like.Origin), time.Now()
			_, err := watch.Look(t.Context())
			r.check(err)
			if ships, err := watch.Ships(t.Context(), c.least); err != nil || ships != c.ships || time.Since(began) != c.takes {
				t.Errorf("%+v: it says %v after %v, with error %v", c, ships, time.Since(began), err)
			}
		})
	}
}
