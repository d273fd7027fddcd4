//go:build knownissue

// Known issue: closed-account-said-to-be-open

package main

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestOpeningSeveralAccountsDoesNotCountAClosedOneAsOpen(t *testing.T) {
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play(`
$ open() { tollgate account open 7 --count 2 --owner 1 --currency EUR --balance 0; }
$ open
2 accounts are open
$ tollgate account close 7 >/dev/null
$ eventually 'tollgate account show 7 | grep "is closed"'
$ open 2>&1 | grep "2 accounts are open"
[exit 1]
`)
}
