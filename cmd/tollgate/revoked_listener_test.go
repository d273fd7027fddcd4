package main

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestAListenerEndsOnceItsTerminalIsRevoked(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Enrol(t, c, "1.1")
	sh := newShell(t, "TOLLGATE_CLUSTER="+c.Dir)
	_, heard, _ := sh.start(`timeout 90 tollgate listen --as 1.1; echo "exit $?"`)
	expect := func(line string) {
		t.Helper()
		heard.Scan()
		sh.compare(step{"tollgate listen", []string{line}}, []string{heard.Text()})
	}
	expect("listening as 1.1")
	sh.play(`
$ tollgate revoke 1.1
revoked 1.1
`)
	expect("tollgate: refused (revoked): ...")
	expect("exit 1")
}
