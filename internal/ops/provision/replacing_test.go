package provision

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

func TestARestoreThatCannotWriteItsFolderLeavesTheOldOneUsable(t *testing.T) {
	first := newTiny(t)
	r := Restore{Backup: first.backUp(t), Replaces: first.Dir}
	unmounted := filepath.Join(t.TempDir(), "new")
	if err := os.Symlink(filepath.Join(t.TempDir(), "gone", "too"), unmounted); err != nil {
		t.Fatal(err)
	}
	if _, err := InitFromBackup(t.Context(), unmounted, tinyConfig(), r); err == nil {
		t.Fatal("it wrote a folder through a link to nowhere")
	}
	if _, err := restoreTiny(t, r); err != nil {
		t.Errorf("the next attempt failed: %v", err)
	}
}

func TestARestoreThatIsCutShortLeavesExactlyOneFolder(t *testing.T) {
	for _, marked := range []bool{false, true} {
		old := newTiny(t)
		next := must(InitFromBackup(t.Context(), t.TempDir(), tinyConfig(), Restore{Backup: old.backUp(t), Replaces: old.Dir}))
		err := createOnce(filepath.Join(next.Dir, pendingFile), old.Dir)
		if err == nil && !marked {
			err = os.Remove(filepath.Join(old.Dir, replacedFile))
		}
		if err != nil {
			t.Fatal(err)
		}
		_, oldErr := Open(old.Dir)
		_, nextErr := Open(next.Dir)
		if (oldErr != nil) != marked || (nextErr == nil) != marked {
			t.Errorf("marked: %v. The old folder gives error %v, and the new %v", marked, oldErr, nextErr)
		}
	}
}

func TestTheLastGenerationsAreKeptForRestores(t *testing.T) {
	from := newTiny(t).backUp(t)
	if _, err := restoreTiny(t, Restore{Backup: from, Generation: domain.MaxGeneration}); err == nil || !strings.Contains(err.Error(), "too few") {
		t.Errorf("skipping to the last generation gave error %v", err)
	}
	c := must(restoreTiny(t, Restore{Backup: from, Generation: domain.LastSpareGeneration}))
	if c.activate() == nil {
		t.Error("a cluster that needed none took one of the last generations")
	}
	must(restoreTiny(t, Restore{Backup: c.backUp(t), Replaces: c.Dir}))
}

func TestAWarrantIsGoodForOneStatementAndOneCluster(t *testing.T) {
	first := newTiny(t)
	second := must(restoreTiny(t, Restore{Backup: first.backUp(t), Replaces: first.Dir}))
	server, warrant := must(identity.Keep(second.Bundle(1))), must(second.Authority.Warrant([]byte("7")))
	if statement, ok := server.Warranted(warrant); !ok || string(statement) != "7" {
		t.Errorf("the cluster's own warrant gave %q, %v", statement, ok)
	}
	for what, forged := range map[string][]byte{
		"none": nil, "a part": warrant[:9], "a longer statement": append(warrant, '7'),
		"the replaced cluster's": must(first.Authority.Warrant([]byte("7"))),
		"another authority's":    must(newTiny(t).Authority.For(second.Config.ID, 1).Warrant([]byte("7"))),
	} {
		if _, ok := server.Warranted(forged); ok {
			t.Errorf("it accepted %s", what)
		}
	}
}

func TestARotationDoesNotEndWhileSomeOfTheEnrolledAreUnknown(t *testing.T) {
	first := newTiny(t)
	second := must(restoreTiny(t, Restore{Backup: first.backUp(t), Generation: 5, Authority: first.AuthorityDir()}))
	third := must(restoreTiny(t, Restore{Backup: second.backUp(t), Replaces: second.Dir}))
	if err := third.Retire(); err == nil || !strings.Contains(err.Error(), unlistedFile) {
		t.Errorf("retiring gave error %v", err)
	}
}

func TestAReplacedServerCanBeRevokedAlone(t *testing.T) {
	first := newTiny(t)
	from := first.backUp(t)
	second := must(restoreTiny(t, Restore{Backup: from, Replaces: first.Dir}))
	third := must(restoreTiny(t, Restore{Backup: from, Replaces: second.Dir}))
	if err := third.RevokeServer(1, second.Config.ID); err != nil {
		t.Fatal(err)
	}
	if revoked := must(Open(third.Dir)).Authority.Trust().Revoked; len(revoked) != 1 || !strings.Contains(revoked[0], second.Config.ID) {
		t.Errorf("it revoked %v", revoked)
	}
}

// A rehearsal has its cluster's origin, and payments that nobody made in earnest.
func TestARehearsalsBackupReplacesNoCluster(t *testing.T) {
	running := newTiny(t)
	earnest := running.backUp(t)
	rehearsed := must(restoreTiny(t, Restore{Backup: earnest, Rehearsal: true})).backUp(t)
	if _, err := restoreTiny(t, Restore{Backup: rehearsed, Replaces: running.Dir}); err == nil || !strings.Contains(err.Error(), "backup of a rehearsal") {
		t.Fatalf("the restore gave error %v", err)
	}
	must(restoreTiny(t, Restore{Backup: rehearsed, Rehearsal: true}))
	must(restoreTiny(t, Restore{Backup: earnest, Replaces: running.Dir}))

	// A cluster that the operator has made of it all the same is no rehearsal.
	promoted := must(restoreTiny(t, Restore{Backup: rehearsed, Generation: 5}))
	must(restoreTiny(t, Restore{Backup: promoted.backUp(t), Replaces: promoted.Dir}))
}
