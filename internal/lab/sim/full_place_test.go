package sim

import (
	"testing"
	"time"
)

func TestOldBackupsExpireWhileThePlaceIsFull(t *testing.T) {
	t.Parallel()
	s := newShippingStory(t, 1)
	before := s.counts["expiries of backups"]
	s.place(backupPlace).full = true
	s.within(time.Minute, "the leader makes room", func() bool { return s.counts["expiries of backups"] > before })
	s.place(backupPlace).full = false
	s.expectBases(1)
}
