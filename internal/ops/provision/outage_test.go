package provision

import (
	"math"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	"github.com/tollgate-clearing/tollgate/internal/server/archive/memorytest"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/replay"
)

// An outage is of the first place. It refuses a run of a takeover's requests.
type outage struct {
	from, length int64

	armed    atomic.Bool
	requests atomic.Int64
}

func (o *outage) answer(w http.ResponseWriter, r *http.Request) bool {
	if !o.armed.Load() {
		return false
	}
	if nth := o.requests.Add(1); nth < o.from || nth-o.from >= o.length {
		return false
	}
	w.WriteHeader(http.StatusForbidden)
	return true
}

// takeOver is from a mirror that lacks the last log, long after that was shipped. It reports whether the log is kept, and whether a warning is given.
func (o *outage) takeOver(t *testing.T) (kept, warned bool) {
	first, mirror := memorytest.Bucket(t, o.answer), memorytest.Bucket(t, new(outage).answer)
	c := startShipping(t, first)
	copier := backup.Copier{From: must(backup.OpenPlace(first)), To: must(backup.OpenPlace(mirror)), Source: backup.Source{Cluster: c.config.ID}}
	c.check(copier.To.BeginMirror(t.Context(), c.config.ID))
	c.check(copier.CatchUp(t.Context(), must(copier.From.Bases(t.Context(), ""))))
	c.ship(time.Second)
	time.Sleep(2 * time.Hour)
	old := must(Init(t.TempDir(), c.config))
	o.armed.Store(true)
	f, err := InitFromBackup(t.Context(), t.TempDir(), tinyConfig(), Restore{Backup: mirror, Replaces: old.Dir, Stopped: true})
	if err != nil {
		t.Fatalf("after %d refusals from request %d: %v", o.length, o.from, err)
	}
	return f.Config.Restore.Replay.Stops[0] == replay.StopAt(0, c.shipped[0]), strings.Contains(f.DescribeRestore(), "may have later payments")
}

func TestNoFailedRequestToTheFirstPlaceChangesATakeover(t *testing.T) {
	for from, more := int64(1), true; more; from++ {
		bubbletest.Run(t, func(t *testing.T) {
			o := &outage{from: from, length: 1}
			if kept, warned := o.takeOver(t); !kept || warned {
				t.Errorf("request %d is refused. The last log is kept: %v, with a warning: %v", from, kept, warned)
			}
			more = o.requests.Load() >= from
		})
	}
}

func TestATakeoverKeepsOrNamesWhatAFailingFirstPlaceHas(t *testing.T) {
	shorttest.Skip(t)
	for _, length := range []int64{2, math.MaxInt64} {
		for from, more := int64(1), true; more; from++ {
			bubbletest.Run(t, func(t *testing.T) {
				o := &outage{from: from, length: length}
				if kept, warned := o.takeOver(t); !kept && !warned {
					t.Errorf("after %d refusals from request %d, the last log is dropped in silence", length, from)
				}
				more = o.requests.Load() >= from
			})
		}
	}
}
