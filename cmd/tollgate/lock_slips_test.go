package main

import (
	"net"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestATimeOfZeroIsNotTakenForTheDefault(t *testing.T) {
	playWithTwoMembers(t, `
$ tollgate pay --as 1.1 --from 7 --to 8 --amount 1.00 --currency EUR --vote-timeout 0s
tollgate: --vote-timeout must be positive: ...
[exit 1]
$ tollgate lock --as 1.1 job --ttl 0s -- true
tollgate: --ttl must be positive: ...
[exit 1]
`)
}

func TestALocksErrorBeginsALine(t *testing.T) {
	playWithTwoMembers(t, `
$ tollgate lock --as 1.1 job --json -- sh -c 'printf half; unset TOLLGATE_CREDENTIALS; tollgate end-lease 1/job $TOLLGATE_TOKEN >/dev/null; exec sleep 100' 2>/dev/null | tail -n 2
half
{"error":{"code":"stale_token",...
`)
}

func TestANestedLockIsRefusedThoughTheFirstServerHasMoved(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 3})
	localtest.Enrol(t, c, "1.1")
	_, port, err := net.SplitHostPort(c.Config.Doors()[0])
	noError(t, err)
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir, "PORT="+port).play(`
$ tollgate lock --as 1.1 job --ttl 1m -- sh -c 'echo "$TOLLGATE_ENCLOSING" >draft; mv draft enclosing; exec sleep 300' 2>/dev/null &
$ eventually 'test -e enclosing'
$ tollgate move --dir "$TOLLGATE_CLUSTER" 1 localhost --port $PORT >/dev/null 2>&1
$ eventually 'tollgate status >status && grep localhost status'
$ TOLLGATE_ENCLOSING=$(cat enclosing) tollgate lock --as 1.1 job --try -- true
tollgate: refused (busy): this command already runs under a lock on job, ...
[exit 1]
$ kill $! && wait $!
[exit 143]
`)
}

func TestALockWhoseLeaseWasEndedBeforeItsNextRenewalSaysSo(t *testing.T) {
	playWithTwoMembers(t, `
$ tollgate lock --as 1.1 job --ttl 1m -- sh -c 'unset TOLLGATE_CREDENTIALS; tollgate end-lease 1/job $TOLLGATE_TOKEN >/dev/null'
tollgate: job: lease lost: ...; the command ended by itself, but perhaps only after that
[exit 5]
`)
}
