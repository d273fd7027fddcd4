package provision

import (
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	"github.com/tollgate-clearing/tollgate/internal/server/replay"
)

func TestARestoreKeepsTheFirstOperatorsKey(t *testing.T) {
	old := newTiny(t)
	next := must(restoreTiny(t, Restore{Backup: old.backUp(t), Replaces: old.Dir}))
	was, is := must(old.Authority.HolderOf(old.OperatorDir())), must(next.Authority.HolderOf(next.OperatorDir()))
	if !is.Key.Equal(was.Key) || is.EnrolledIn != next.Config.FirstGeneration() {
		t.Errorf("it was %+v, and is %+v", was, is)
	}
	must(client.LoadCredentials(next.OperatorDir()))
}

func TestEnrollingAGatewayAgainDoesNotMakeItATill(t *testing.T) {
	f, id := newTiny(t), domain.Terminal(1, 101)
	do(t, f.Enrol(identity.Gateway(id)))
	if err := f.Enrol(identity.Terminal(id)); err == nil || !strings.Contains(err.Error(), "--gateway") {
		t.Errorf("it gave error %v", err)
	}
	do(t, f.Enrol(identity.Gateway(id)))
}

func TestARestoredClusterThatHasGrownIsSentToRecover(t *testing.T) {
	old := newTiny(t)
	next := must(restoreTiny(t, Restore{Backup: old.backUp(t), Replaces: old.Dir}))
	do(t, next.Grow(2))
	do(t, next.NoteBirths())
	if _, err := replay.Filler(t.Context(), "", next.Config, 0, nil, t.TempDir()); err == nil || !strings.Contains(err.Error(), "tollgate recover") {
		t.Errorf("it gave error %v", err)
	}
}

func TestAServerThatMissedARotationHonoursItsFence(t *testing.T) {
	old := newTiny(t)
	bundle := t.TempDir()
	do(t, copyFiles(old.Bundle(1), bundle))
	server := must(identity.Keep(bundle))
	do(t, old.Rotate(nil))
	old.Folder = must(Open(old.Dir))
	old.Config.Backups.Address = t.TempDir()
	places := must(Restore{}.listPlaces(old.Config.ID, old.Folder, tinyConfig()))
	fences := must(places.marksFor(places.find(oldBackups), old.Authority))
	for _, f := range fences {
		if _, signed := server.Warranted(f.Warrant); signed {
			return
		}
	}
	t.Errorf("it honours none of %d", len(fences))
}
