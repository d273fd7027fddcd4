package provision

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
	"github.com/tollgate-clearing/tollgate/internal/server/archive/memorytest"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/replay"
)

func TestATakeoverFromAMirrorThatIsOnlyReadKeepsOrNamesWhatTheFirstPlaceHas(t *testing.T) {
	for _, logsAreRefused := range []bool{false, true} {
		bubbletest.Run(t, func(t *testing.T) {
			lost := false
			refusing := func(such func(*http.Request) bool) string {
				return memorytest.Bucket(t, func(w http.ResponseWriter, r *http.Request) bool {
					if lost && such(r) {
						w.WriteHeader(http.StatusForbidden)
					}
					return lost && such(r)
				})
			}
			first := refusing(func(r *http.Request) bool { return logsAreRefused && strings.Contains(r.URL.Path, "/logs/") })
			mirror := refusing(func(r *http.Request) bool { return r.Method != http.MethodGet })
			c := startShipping(t, first)
			copier := backup.Copier{From: must(backup.OpenPlace(first)), To: must(backup.OpenPlace(mirror)), Source: backup.Source{Cluster: c.config.ID}}
			c.check(copier.To.BeginMirror(t.Context(), c.config.ID))
			c.check(copier.CatchUp(t.Context(), must(copier.From.Bases(t.Context(), ""))))
			want := c.shipped[0]
			c.ship(time.Second)
			if !logsAreRefused {
				want = c.shipped[0]
			}
			lost = true
			f, err := c.recover(mirror)
			if err != nil {
				t.Fatal(err)
			}
			stop, report := f.Config.Restore.Replay.Stops[0], f.DescribeRestore()
			if stop != replay.StopAt(0, want) || strings.Contains(report, "may have later payments") != logsAreRefused {
				t.Errorf("the new cluster starts from %+v, and not from %+v, or its report is wrong:\n%s", stop, want, report)
			}
		})
	}
}
