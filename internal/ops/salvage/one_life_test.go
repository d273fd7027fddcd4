package salvage_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
)

// restoredOnce returns a cluster that has been restored from its place, and has shipped a payment of its own.
func restoredOnce(t *testing.T) (*scene, client.PaymentID) {
	s := start(t, shipping(t))
	s.awaitShipped()
	s = s.replace(provision.Restore{Backup: s.Config.Backups.Address})
	paid := s.pay(0, 1)
	s.awaitShipped()
	return s, paid
}

func TestServersThatGoBackToTheirRestoredPointAreSentToRecover(t *testing.T) {
	t.Parallel()
	s, paid := restoredOnce(t)
	s.restoreAgain("", s.Servers()...)
	check(t, s.Restart(s.Servers()...))
	for _, activate := range []func(context.Context, domain.TerminalID) (domain.Generation, error){s.Activate, s.Admit} {
		_, err := activate(t.Context(), domain.Terminal(0, 1))
		refuses(t, err, "tollgate recover --replaces "+s.Dir)
	}
	s.replace(provision.Restore{Backup: s.Config.Backups.Address}).expect(true, paid)
}

func TestAGrownClusterGoesBackToItsRestoredPointAsANewOne(t *testing.T) {
	t.Parallel()
	s := start(t, localcluster.Options{})
	kept, from := s.pay(0, 1), s.backUp()
	s = s.replace(provision.Restore{Backup: from})
	check(t, s.operator.CloseGap(t.Context()))
	undone := s.pay(0, 1)
	localtest.Admit(t, s.Cluster)
	s.grow(3)
	s = s.replace(provision.Restore{Backup: from})
	s.expect(true, kept)
	s.expect(false, undone)
}

func TestDisksOfAnEarlierLifeDoNotServe(t *testing.T) {
	t.Parallel()
	s, _ := restoredOnce(t)
	s.Kill(s.Servers()...)
	for _, id := range s.Servers() {
		check(t, s.CopyDisk(id))
	}
	s.restoreAgain("", s.Servers()...)
	check(t, s.activateAgain())
	s.payer = localtest.Dial(t, s.Cluster, "1.1", client.Config{})
	s.pay(0, 1)
	s.awaitShipped()
	s.Kill(s.Servers()...)
	for _, id := range s.Servers() {
		check(t, errors.Join(s.RollBackDisk(id), s.DropSyncMarker(id)))
	}
	check(t, s.Restart(s.Servers()...))
	localtest.Eventually(t, func(ctx context.Context) error {
		if said := fmt.Sprint(s.States(ctx, s.Servers()...)); !strings.Contains(said, "true disks") {
			return errors.New("no server asks for a restore")
		}
		return nil
	})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	terms := client.Transfer(s.accounts[0][0], s.accounts[1][0], 1, "EUR")
	if p, _ := s.payer.Pay(ctx, s.payer.NewID(terms), terms); p.Committed() {
		t.Error("the earlier life confirmed a payment")
	}
}

func TestACopyFromBeforeTheActivationIsRefused(t *testing.T) {
	t.Parallel()
	s, _ := restoredOnce(t)
	s.Kill(s.Servers()...)
	check(t, os.RemoveAll(filepath.Join(s.Dir, "generations")))
	for _, choice := range []string{"", s.Config.ID} {
		refuses(t, s.prepare(provision.Restore{Backup: s.Config.Backups.Address, Replaces: s.Dir, Cluster: choice}), "no older copy")
	}
}
