package salvage_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
)

func TestAShortOutageOfThePlaceLeavesNoHoleThoughAReplicaIsRebuilt(t *testing.T) {
	expectNoHole(t, 3)
}

func TestTheLeadFindsTheOneReplicaThatKeptUnshippedEntries(t *testing.T) { expectNoHole(t, 1, 3) }

// expectNoHole rebuilds some replicas while the place is away, and has server 3 lead.
func expectNoHole(t *testing.T, rebuilt ...domain.MachineID) {
	t.Parallel()
	s := start(t, shipping(t))
	s.awaitShipped()
	place := s.Config.Backups.Address
	check(t, os.Rename(place, place+".away"))
	paid := s.pay(0, 0)
	time.Sleep(time.Second)
	until := time.Now()
	s.pay(0, 0)
	for _, id := range rebuilt {
		check(t, errors.Join(s.WipeDisk(id), s.Restart(id), s.WaitReady(t.Context())))
	}
	localtest.Eventually(t, func(ctx context.Context) error {
		leader, err := s.Leader(ctx, 0)
		if err == nil && leader != 3 {
			err = exec.Command(s.Binary, "hand-over", fmt.Sprint(leader), "--to", "3", "--cluster", s.Dir).Run()
		}
		return err
	})
	check(t, os.Rename(place+".away", place))
	s.awaitShipped()
	s.replace(provision.Restore{Backup: place, Until: until}).expect(true, paid)
}
