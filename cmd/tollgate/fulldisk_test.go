package main

import (
	"os/exec"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
)

// A real disk of 8 MB, in a namespace of its own, has no room at all, and then
// enough for Pebble to open but not for the running server's log.
func TestAServerOnAFullDiskSaysSoAndRecovers(t *testing.T) {
	shorttest.Skip(t)
	t.Parallel()
	if output, err := exec.Command("unshare", "-Urm", "mount", "-t", "tmpfs", "none", t.TempDir()).CombinedOutput(); err != nil {
		t.Skipf("this machine cannot make a small disk: %v: %s", err, output)
	}
	newShell(t, `SCRIPT=
		mkdir disk; mount -t tmpfs -o size=8m none disk
		export TOLLGATE_CLUSTER=disk/c
		up() { tollgate up "$@" >out 2>&1 & until grep -qs Ctrl-C out || ! kill -0 $!; do sleep 0.05; done; }
		serve() { timeout 60 tollgate server --bundle disk/c/servers/1 --sync-marker markers --log-level error; }

		up --dir disk/c --shards 1 --replicas 1 --port 0
		tollgate account open 1 --owner 1 --currency EUR --balance 10.00
		kill $!; wait

		cat /dev/zero >disk/filler 2>/dev/null
		serve
		truncate --size=-128K disk/filler
		serve
		rm disk/filler out

		up --dir disk/c
		tollgate audit | grep '^EUR'
		timeout 60 sh -c 'until test -e disk/c/servers/1/data/ticket-keys; do sleep 0.05; done' # which is written in the background
		ls --hide="place-*" disk/c/servers/1/data # that note comes within seconds
		kill $!; wait`).play(`
$ unshare -Urm sh -c "$SCRIPT"
account 1 is open
tollgate: the disk is full (... no space left on device). Nothing is lost: ...
tollgate: the disk is full (... no space left on device). Nothing is lost: ...
EUR: opened with 10.00; 10.00 in accounts and 0.00 on its way.
LOCK
label.json
log
revoked.txt
state
ticket-keys
`)
}
