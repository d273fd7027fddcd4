package main

import (
	"context"
	"errors"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
)

// It is not parallel, since rootCommand sets a global of cobra.
func TestCommandsThatChangeAFolderWaitForTheirTurn(t *testing.T) {
	sh := newShell(t)
	sh.play("$ tollgate init --shards 1 >/dev/null 2>&1")
	dir := filepath.Join(sh.dir, defaultFolder)
	interrupted, interrupt := context.WithCancel(t.Context())
	interrupt()
	noError(t, provision.Change(t.Context(), dir, func(*provision.Folder) error {
		for _, command := range []string{"authority revoke-server 1", "authority request", "authority rotate", "authority retire",
			"enrol 1.1", "renew", "renew --terminals", "move 1 db9", "activate"} {
			root := rootCommand()
			root.SetOut(io.Discard)
			root.SetErr(io.Discard)
			root.SetArgs(append(strings.Fields(command), "--dir", dir))
			if err := root.ExecuteContext(interrupted); !errors.Is(err, context.Canceled) || !strings.Contains(err.Error(), "other commands") {
				t.Errorf("%s did not wait, and ended with error %v", command, err)
			}
		}
		return nil
	}))
	sh.play(`
# Those that gave up hold nobody back.
$ tollgate authority revoke-server 1 >/dev/null
`)
}

func TestCommandsAtOnceLoseNoChangeToAFolder(t *testing.T) {
	t.Parallel()
	newShell(t).play(`
$ for n in 1 2 3 4; do tollgate init --shards 2 >/dev/null 2>&1 && echo made & done; wait
made
$ for n in 1 2 3 4 5 6; do tollgate authority revoke-server $n & tollgate move $n moved$n & tollgate enrol 1.$n & done >/dev/null 2>&1; wait
$ tollgate authority list | grep -c revoked:
6
$ grep -o 'moved[0-9]' tollgate-cluster/cluster.yaml | sort -u | grep -c .
6
$ cd tollgate-cluster; for copy in servers/*/ca.pem terminals/*/ca.pem; do cmp authority/ca.pem $copy; done
$ for copy in servers/*/cluster.yaml; do cmp cluster.yaml $copy; done; cd ..

# A command does not keep its turn while it waits for input. The pipe opens only once it reads.
$ mkfifo pipe
$ tollgate enrol 2.1 --request pipe & { tollgate renew >/dev/null; tollgate request till; } >pipe; wait $!
Enrolled ...
$ tollgate authority rotate --certificate pipe 2>/dev/null & tollgate authority request >pipe; wait $!
[exit 1]
`)
}
