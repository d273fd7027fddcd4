package salvage_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/ops/salvage"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// snapshots stops the cluster, and returns a copy of each data folder and of the place, by the original's path.
func (s *scene) snapshots() map[string]string {
	s.Kill(s.Servers()...)
	copies := map[string]string{}
	for _, id := range s.Servers() {
		copies[s.DataDir(id)] = s.t.TempDir()
	}
	if place := s.Config.Backups.Address; place != "" {
		copies[place] = s.t.TempDir()
	}
	for dir, copied := range copies {
		check(s.t, os.CopyFS(copied, os.DirFS(dir)))
	}
	return copies
}

// goBack boots every machine from its snapshot. The place goes back too, so that nothing shows it.
func (s *scene) goBack(copies map[string]string) {
	for dir, copied := range copies {
		check(s.t, errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(copied))))
	}
	for _, id := range s.Servers() {
		check(s.t, s.DropSyncMarker(id))
	}
	check(s.t, s.Restart(s.Servers()...))
}

func expectFork(t *testing.T, report *salvage.Report, dir string, exported client.PaymentID) {
	t.Helper()
	lines := later(t, dir, "payment")
	if len(lines) != 1 || lines[0].ID != exported.String() {
		t.Fatalf("it exports %+v, and only the other side has %v", lines, exported)
	}
	expectUnclaimed(t, report, lines[0].At, 0)
}

func TestDisksThatForkedKeepOneSideAndExportTheOther(t *testing.T) {
	t.Parallel()
	s := start(t, localcluster.Options{})
	common := s.pay(0, 0)
	early := s.snapshots()
	s.goBack(early)
	first := s.pay(0, 0)
	s.fallBehind(1)
	givenUp := s.snapshots()
	s.goBack(early)
	second := s.pay(0, 0)
	s.fallBehind(1)

	report, dir, err := s.salvage(salvage.Options{Disks: []string{givenUp[s.DataDir(1)]}}, 2, 3, 4, 5, 6)
	check(t, err)
	expectFork(t, report, dir, first)
	s.replace(provision.Restore{Backup: dir}).expect(true, common, second)
}

func TestEitherHistoryInAPlaceCanBeRestoredAndTheOtherIsExported(t *testing.T) {
	t.Parallel()
	s := start(t, backingUpOften(t))
	place := s.Config.Backups.Address
	s.pay(0, 0)
	s.awaitShipped()
	early := s.snapshots()
	s.goBack(early)
	forgotten := s.pay(0, 0)
	for range 100 { // so that this history has more entries than the next
		_, err := s.operator.Freeze(t.Context(), s.accounts[0][2])
		check(t, err)
	}
	until := s.mark()
	givenUp := s.snapshots()
	s.goBack(early)
	second := s.pay(0, 0)
	s.awaitBases(2)
	s.awaitShipped()

	report, dir := s.mustSalvage(givenUp[place], s.Servers()...)
	expectFork(t, report, dir, forgotten)

	check(t, filepath.WalkDir(givenUp[place], func(path string, entry os.DirEntry, err error) error {
		if to := place + path[len(givenUp[place]):]; err == nil && !entry.IsDir() {
			return errors.Join(os.MkdirAll(filepath.Dir(to), 0o700), os.Rename(path, to))
		}
		return err
	}))
	for _, survivors := range [][]domain.MachineID{nil, s.Servers()} {
		report, dir := s.mustSalvage(place, survivors...)
		expectFork(t, report, dir, forgotten)
	}
	next := s.replace(provision.Restore{Backup: place, Until: until})
	next.expect(true, forgotten)
	expectOnce(t, later(t, next.Dir, "payment"), []client.PaymentID{second})
}

func TestADiskThatIsSaidToHaveMovedMayHaveTheBestLog(t *testing.T) {
	t.Parallel()
	s := start(t, localcluster.Options{})
	s.fallBehind(3)
	paid := s.pay(0, 0)
	s.Kill(s.Servers()...)
	check(t, os.WriteFile(filepath.Join(s.DataDir(2), clusterfile.MovedFile), nil, 0o600))
	_, dir := s.mustSalvage("", 2, 3, 4, 5, 6)
	s.replace(provision.Restore{Backup: dir}).expect(true, paid)
}

// withoutWitness stops a server, and returns its data folder with only its replica left.
func (s *scene) withoutWitness(id domain.MachineID) string {
	s.Kill(id)
	check(s.t, os.RemoveAll(filepath.Join(s.DataDir(id), store.WitnessDir)))
	return s.DataDir(id)
}
