package provision

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

func do(t *testing.T, steps ...error) {
	t.Helper()
	for i, err := range steps {
		if err != nil {
			t.Fatalf("step %d: %v", i+1, err)
		}
	}
}

func renewTerminals(f *Folder) error {
	_, err := f.RenewTerminals()
	return err
}

func TestRenewingKeepsEachKeyAndRole(t *testing.T) {
	f, till := newFolder(t), t.TempDir()
	reader := identity.Identity{Role: identity.RoleReader, Terminal: domain.Terminal(0, 2)}
	do(t, f.EnrolRequest(reader, must(identity.Request(till))), f.Rotate(nil), f.Rotate(nil), renewTerminals(f))
	do(t, os.Link(filepath.Join(till, identity.KeyFile), filepath.Join(f.TerminalDir(reader.Terminal), identity.KeyFile)))
	if renewed := must(identity.Load(f.TerminalDir(reader.Terminal))); renewed.Identity != reader || renewed.Issuer() != 2 {
		t.Errorf("authority %d renewed it as %s", renewed.Issuer(), renewed.Identity)
	}
	if err := f.Retire(); err == nil || !strings.Contains(err.Error(), "server 1 still") || !must(Open(f.Dir)).Authority.Rotating() {
		t.Errorf("retiring before the servers were renewed gave %v", err)
	}
}

func TestACertificateThatWasPutInTheFolderIsNotRenewed(t *testing.T) {
	f := newFolder(t)
	forged := must(must(identity.NewAuthority(f.Config.ID)).Issue(identity.Operator(7)))
	do(t, forged.Save(f.TerminalDir(forged.Terminal)))
	if err := renewTerminals(f); err == nil {
		t.Error("it was renewed")
	}
}

func TestServersKeepToTheOldAuthorityUntilTheyAreRenewed(t *testing.T) {
	old := newTiny(t)
	backup := old.backUp(t)
	do(t, old.Rotate(nil))
	f := must(Open(must(restoreTiny(t, Restore{Backup: backup, Replaces: old.Dir})).Dir))
	check := func(after string, issuer int) {
		t.Helper()
		if got := must(identity.Load(f.Bundle(1))).Issuer(); got != issuer {
			t.Errorf("after %s, authority %d issued the server's certificate", after, got)
		}
	}
	check("a restore", 1)
	do(t, f.RevokeServer(1))
	check("its revocation", 1)
	do(t, f.Move(1, clusterfile.Host{Name: "127.0.0.9"}, 7100))
	check("a move", 1)

	do(t, f.Renew())
	f = must(Open(f.Dir))
	do(t, f.Move(1, clusterfile.Host{Name: "127.0.0.8"}, 7100))
	check("a renewal and a move", 2)
	if keys := must(filepath.Glob(filepath.Join(f.AuthorityDir(), "ca-key-*"))); len(keys) != 1 {
		t.Errorf("the folder still has %v", keys)
	}
}

func TestARestoreKeepsWhatWasWithdrawn(t *testing.T) {
	for newAuthority, retired := range map[bool]int{false: 1, true: 2} {
		old := newTiny(t)
		backup := old.backUp(t) // from before it all
		do(t, old.RevokeServer(1), old.Rotate(nil), renewTerminals(old.Folder), old.Renew(), old.Retire())
		restored := must(restoreTiny(t, Restore{Backup: backup, Replaces: old.Dir, NewAuthority: newAuthority}))
		if trust := must(identity.Keep(restored.Bundle(1))).Trust(); len(trust.Authorities) != 1 || len(trust.Retired) != retired || len(trust.Revoked) != 1 {
			t.Errorf("with a new authority: %v; %d are trusted, %d retired, and %q revoked", newAuthority, len(trust.Authorities), len(trust.Retired), trust.Revoked)
		}
	}
}
