package provision

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	"github.com/tollgate-clearing/tollgate/internal/server/archive/memorytest"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/server/replay"
)

// A saboteur stands before a bucket, and answers the nth request itself. It counts from when it is armed.
type saboteur struct {
	nth    int64
	status int

	armed    atomic.Bool
	requests atomic.Int64
	struck   atomic.Pointer[string]
	// uploaded is told of each upload before the store is.
	uploaded func(name string)
}

func (s *saboteur) answer(w http.ResponseWriter, r *http.Request) bool {
	if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/logs/") || !s.armed.Load() { // only servers put logs
		return false
	}
	if r.Method == http.MethodPut && s.uploaded != nil {
		s.uploaded(r.URL.Path)
	}
	if s.requests.Add(1) != s.nth {
		return false
	}
	s.struck.Store(new(fmt.Sprint(r.Method, " ", r.URL)))
	memorytest.Page(w, s.status, "<html><body>Down</body></html>")
	return true
}

// A refusal is final, and a request whose answer a proxy has replaced is repeated.
var refused, refusedOrReplaced = []int{http.StatusForbidden}, []int{http.StatusForbidden, http.StatusOK}

// failEachRequest tells a story once for each request that it makes, and for each way to fail that. The last telling has no fault.
// The story returns an error if the command gave one, and otherwise checks the result.
func failEachRequest(t *testing.T, statuses []int, refusal string, story func(*testing.T, *saboteur) error) {
	for _, status := range statuses {
		for nth, more := int64(1), true; more && !t.Failed(); nth++ {
			bubbletest.Run(t, func(t *testing.T) {
				s := &saboteur{nth: nth, status: status}
				err := story(t, s)
				more = s.struck.Load() != nil
				switch {
				case more && (t.Failed() || err == nil && refusal != ""):
					t.Errorf("request %d, %s, got a page with status %d, and the command ends with %v", nth, *s.struck.Load(), status, err)
				case !more && (nth == 1 || (err == nil) != (refusal == "") || err != nil && !strings.Contains(err.Error(), refusal)):
					t.Errorf("with no fault in its %d requests, the command ends with %v", nth-1, err)
				}
			})
		}
	}
}

func startShipping(t *testing.T, address string) *shipping {
	c := newShipping(t, 1, clusterfile.Backups{Address: address})
	c.ship(time.Second)
	c.backUp(0)
	c.ship(time.Second)
	return c
}

// recover finds the doors closed, as an operator does whom a firewall turns away.
func (c *shipping) recover(from string) (*Folder, error) {
	old := must(Init(c.t.TempDir(), c.config))
	return InitFromBackup(c.t.Context(), c.t.TempDir(), tinyConfig(), Restore{Backup: from, Replaces: old.Dir})
}

func TestNoFailedRequestHidesRunningServers(t *testing.T) {
	shorttest.Skip(t)
	for _, fromACopy := range []bool{false, true} {
		failEachRequest(t, refusedOrReplaced, "still run", func(t *testing.T, s *saboteur) error {
			c := startShipping(t, memorytest.Bucket(t, s.answer))
			from := c.config.Backups.Address
			if fromACopy {
				from = (&tiny{&Folder{Config: c.config}, c.Cluster}).backUp(t)
			}
			var running sync.WaitGroup
			var stop atomic.Bool
			defer running.Wait()
			defer stop.Store(true)
			running.Go(func() {
				for ; !stop.Load(); time.Sleep(time.Second) {
					c.ship(time.Second)
				}
			})
			s.armed.Store(true)
			_, err := c.recover(from)
			s.armed.Store(false)
			if len(must(must(backup.OpenPlace(c.config.Backups.Address)).ReplacedMarks(t.Context(), c.config.ID))) > 0 {
				t.Errorf("the running cluster has been marked, and the restore ends with %v", err)
			}
			return err
		})
	}
}

// The old servers ship one more log just as they are marked.
func TestNoFailedRequestChangesWhatIsRestored(t *testing.T) {
	shorttest.Skip(t)
	failEachRequest(t, refused, "", func(t *testing.T, s *saboteur) error {
		c := startShipping(t, memorytest.Bucket(t, s.answer))
		shipLast := sync.OnceFunc(func() { c.ship(time.Second) })
		s.uploaded = func(name string) {
			if strings.Contains(name, "/replaced/") {
				shipLast()
			}
		}
		s.armed.Store(true)
		f, err := c.recover(c.config.Backups.Address)
		if err != nil {
			return err
		}
		s.armed.Store(false)
		marks := must(must(backup.OpenPlace(c.config.Backups.Address)).ReplacedMarks(t.Context(), c.config.ID))
		if len(marks)+len(f.recorded().Marks) == 0 {
			t.Error("the old cluster's mark is neither left nor owed")
		}
		if r := f.Config.Restore; !slices.Equal(r.Replay.Stops, []clusterfile.Stop{replay.StopAt(0, c.shipped[0])}) || r.FirstGeneration != 1 {
			t.Errorf("generation %d starts from %+v, and %+v was shipped", r.FirstGeneration, r.Replay.Stops, c.shipped[0])
		}
		return nil
	})
}

func (c *shipping) verify() error {
	sound, err := must(backup.OpenPlace(c.config.Backups.Address)).Check(c.t.Context())
	if err == nil && (len(sound) != 1 || sound[0].Time.UnixNano() != int64(c.shipped[0].Wall)) {
		c.t.Errorf("the check finds %+v, and %+v was shipped", sound, c.shipped[0])
	}
	return err
}

func TestNoFailedRequestChangesWhatIsVerified(t *testing.T) {
	failEachRequest(t, refusedOrReplaced, "", func(t *testing.T, s *saboteur) error {
		c := startShipping(t, memorytest.Bucket(t, s.answer))
		s.armed.Store(true)
		return c.verify()
	})
}

// A link to itself fails to open for every user, root too.
func TestNoUnreadableFileOfAPlacePassesForAnAbsentOne(t *testing.T) {
	shorttest.Skip(t)
	for nth, more := 0, true; more; nth++ {
		bubbletest.Run(t, func(t *testing.T) {
			dir := t.TempDir()
			c := startShipping(t, dir)
			var names []string
			c.check(filepath.WalkDir(dir, func(name string, entry os.DirEntry, err error) error {
				if err == nil && entry.Type().IsRegular() {
					names = append(names, name)
				}
				return err
			}))
			more = nth+1 < len(names)
			c.check(errors.Join(os.Remove(names[nth]), os.Symlink(filepath.Base(names[nth]), names[nth])))
			if c.verify() == nil {
				t.Errorf("the check passes without %s", names[nth])
			}
			if f, err := c.recover(dir); err == nil && f.Config.Restore.Replay.Stops[0] != replay.StopAt(0, c.shipped[0]) {
				t.Errorf("without %s, the new cluster starts from %+v", names[nth], f.Config.Restore.Replay.Stops)
			}
		})
	}
}
