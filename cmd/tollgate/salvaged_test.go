package main

import (
	"path/filepath"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
)

// expectBalances restores a backup into a cluster of its own, and reads some accounts.
func expectBalances(t *testing.T, dir string, balances map[uint64]int64) {
	t.Helper()
	m, err := backup.ReadManifest(dir)
	noError(t, err)
	restore := provision.Restore{Backup: dir, Generation: m.Generation + 1, NewAuthority: true}
	operator := localtest.Operator(t, localtest.Start(t, localcluster.Options{Shards: len(m.Shards), Replicas: 1, Restore: restore}))
	for id, want := range balances {
		account, err := operator.Account(t.Context(), id)
		noError(t, err)
		if account.Balance.Int64() != want {
			t.Errorf("in %s account %d has %v, and its payments leave %d", dir, id, account.Balance, want)
		}
	}
}

// checkBackup fails unless a backup has every payment of traffic that has ended.
func (tr *traffic) checkBackup(dir string) {
	tr.t.Helper()
	balances := map[uint64]int64{}
	for id := uint64(1); id <= sharedAccounts; id++ {
		balances[id] = 1e6 + tr.balances[id].Load()
	}
	expectBalances(tr.t, dir, balances)
}

// expectPaymentSalvaged fails unless the salvage for a new cluster's folder has the payment that lostCluster made.
func expectPaymentSalvaged(t *testing.T, next string) {
	t.Helper()
	found, _ := filepath.Glob(next + "-salvaged-*")
	if len(found) != 1 {
		t.Fatalf("the salvages are %v", found)
	}
	expectBalances(t, found[0], map[uint64]int64{7: 750, 8: 250})
}
