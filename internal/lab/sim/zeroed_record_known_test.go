//go:build knownissue

// Known issue: vouch-for-a-damaged-last-record

package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/node/replica"
)

func TestADiskWhoseLastRecordHasDecayedToZerosCannotBeVouchedFor(t *testing.T) {
	s := newStory(t, calm(1, 3))
	a, followers := s.cast(0)
	b, c := followers[0], followers[1]
	c.kill()
	s.expect("committed", s.clear(a))
	a.kill()
	files := b.disk.image()
	logs := files.matching("log/*")
	last := used(files[logs[len(logs)-1]])
	clear(last[len(last)-8:])
	s.restartOn(b, files)
	c.start()
	s.runFor(time.Second)
	if s.obeys(b, (*replica.Replica).Vouch) {
		t.Fatal("the vouch was taken")
	}
}
