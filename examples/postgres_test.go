//go:build integration

package examples

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

type postgres struct {
	*pgx.Conn
	t       *testing.T
	address string
}

// startPostgres starts a server that ends with the test, and loads a schema.
func startPostgres(t *testing.T, schema string) postgres {
	found, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb")
	if len(found) == 0 {
		t.Fatal("install Debian's postgresql package")
	}
	dir := must(os.MkdirTemp("", "postgres")) // t.TempDir is closed to other users
	t.Cleanup(func() { os.RemoveAll(dir) })

	var owner *syscall.Credential
	if os.Getuid() == 0 { // PostgreSQL will not run as root
		nobody := must(user.Lookup("nobody"))
		uid, gid := must(strconv.Atoi(nobody.Uid)), must(strconv.Atoi(nobody.Gid))
		owner = &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
		if err := os.Chown(dir, uid, gid); err != nil {
			t.Fatal(err)
		}
	}
	command := func(name string, args ...string) *exec.Cmd {
		cmd := exec.Command(filepath.Join(filepath.Dir(found[len(found)-1]), name), append(args, "-D", "data")...)
		cmd.Dir = dir
		cmd.Stderr = t.Output()
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: owner}
		return cmd
	}
	if err := command("initdb", "--username=test", "--auth=trust", "--no-locale", "--no-sync").Run(); err != nil {
		t.Fatal(err)
	}
	server := command("postgres", "-k", dir, "--listen_addresses=", "--max_prepared_transactions=100")
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		server.Process.Signal(syscall.SIGQUIT)
		server.Wait()
	})

	db := postgres{t: t, address: "user=test dbname=postgres host=" + dir}
	localtest.Eventually(t, func(ctx context.Context) (err error) {
		db.Conn, err = pgx.Connect(ctx, db.address)
		return err
	})
	must(db.Exec(t.Context(), string(must(os.ReadFile(schema)))))
	return db
}

// await waits until a query of one column returns the wanted rows, such as "[A1 A2]".
func (db postgres) await(query, want string) {
	db.t.Helper()
	localtest.Eventually(db.t, func(ctx context.Context) error {
		rows, _ := db.Query(ctx, query)
		if got := fmt.Sprint(must(pgx.CollectRows(rows, pgx.RowTo[any]))); got != want {
			return fmt.Errorf("%s: got %s, want %s", query, got, want)
		}
		return nil
	})
}
