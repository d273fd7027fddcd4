package main

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// A script takes 1 from cancel for "had committed", and from find for "was not paid".
func TestAnOutageDoesNotExitAsAnAnswer(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Enrol(t, c, "1.1")
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play(`
$ id=$(tollgate payment new-id 7 --as 1.1)
$ cut_off='--as 1.1 --servers 127.0.0.1:1 --timeout 100ms'
$ tollgate cancel $id $cut_off 2>/dev/null
[exit 4]
$ tollgate payment find order-1042 $cut_off --json 2>/dev/null
{"error":{"code":"unavailable",...,"unknown":true}}
[exit 4]
$ tollgate payment find order-1042 --as 1.1
tollgate: refused (not_found): ...
[exit 1]
`)
}
