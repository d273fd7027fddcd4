package salvage_test

import (
	"errors"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
)

// Shard 1's only survivor was filled after shard 0's had stopped.
func TestADiskThatIsNewerThanAnothersEndNeedsNoBackup(t *testing.T) {
	t.Parallel()
	s := start(t, localcluster.Options{})
	s.fallBehind(3)
	s.pay(0, 1)
	check(t, errors.Join(s.WipeDisk(4), s.Restart(4), s.WaitShard(t.Context(), 1)))
	s.mustSalvage("", 3, 4)
}
