package localtest

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
)

// Admit lets a restored cluster's earlier terminals in, as tollgate recover --admit does. The folder must know who was revoked.
func Admit(t testing.TB, c *localcluster.Cluster) {
	t.Helper()
	err := provision.Change(t.Context(), c.Dir, func(f *provision.Folder) error {
		if !f.KnowsRevoked() {
			return errors.New("no register shows who was revoked")
		}
		operator, err := f.SpareOperator()
		if err == nil && operator.Terminal != domain.Terminal(0, 1) {
			err = f.Enrol(operator)
		}
		if err := errors.Join(err, f.AddRevoked()); err != nil {
			return err
		}
		_, err = f.Admit(t.Context(), operator.Terminal)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

// AllowSecondLife makes a restored cluster's folder forget that it has served, so that it can be activated again.
// Releases up to version 3 allowed that, and what such a life has stored must still be read.
func AllowSecondLife(t testing.TB, c *localcluster.Cluster) {
	t.Helper()
	path := filepath.Join(c.Dir, "recovery.json")
	record, err := os.ReadFile(path)
	if err == nil {
		err = os.WriteFile(path, []byte(strings.ReplaceAll(string(record), `"served": true`, `"served": false`)), 0o600)
	}
	ended, _ := filepath.Glob(filepath.Join(c.Dir, "generations", "*.everywhere")) // only a bad pattern fails
	for _, name := range ended {
		err = errors.Join(err, os.Remove(name))
	}
	if err != nil {
		t.Fatal(err)
	}
}
