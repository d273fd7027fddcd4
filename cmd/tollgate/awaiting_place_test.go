package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

func TestAfterABlackoutAClusterWaitsForItsPlaceOrForAVouch(t *testing.T) {
	t.Parallel()
	place := filepath.Join(t.TempDir(), "place")
	noError(t, os.Mkdir(place, 0o700))
	c := localtest.Start(t, localcluster.Options{Shards: 2, Spread: localcluster.Spread{Machines: 3}, Backups: clusterfile.Backups{Address: place}})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: sharedAccounts, Owner: 1, Currency: "EUR", OpeningBalance: 1e6})
	tr := startTraffic(t, localtest.Dial(t, c, "1.1", client.Config{}))
	sh := newShell(t, "TOLLGATE_CLUSTER="+c.Dir)
	sh.play("\n$ eventually 'tollgate status'\n")
	blackout := func() {
		c.Kill(c.Servers()...)
		for _, id := range c.Servers() {
			noError(t, c.DropSyncMarker(id))
		}
		noError(t, c.Restart(c.Servers()...))
		sh.play(`
$ eventually '[ $(tollgate status 2>&1 | grep -c "waits for the place of the backups") = 2 ]'; sleep 4
$ tollgate account show 1 --timeout 3s >/dev/null 2>&1 || echo waits
waits
`)
	}

	noError(t, os.Rename(place, place+".away"))
	c.Kill(c.Servers()...)
	noError(t, c.Restart(c.Servers()...)) // which is no reboot
	tr.goesOn()

	blackout()
	sh.play(`
$ tollgate status 2>&1 | grep 'waits for the place' | grep -o 'tollgate vouch.*' | sort -u | sh >/dev/null
`)
	tr.goesOn()

	blackout()
	noError(t, os.Rename(place+".away", place))
	tr.goesOn()
	tr.check()
}
