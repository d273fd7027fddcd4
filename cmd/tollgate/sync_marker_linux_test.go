package main

import (
	"errors"
	"os"
	"os/exec"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestAnOldDiskIsNotProvenByASyncMarkerThatWentBackWithIt(t *testing.T) {
	t.Parallel()
	disk, err := os.MkdirTemp("/var/tmp", "tollgate-volume-") // the usual temporary folder may be in memory
	noError(t, err)
	t.Cleanup(func() { noError(t, os.RemoveAll(disk)) })
	volume, snapshot := disk+"/volume", disk+"/snapshot"
	c := localtest.Start(t, localcluster.Options{})
	sh := newShell(t, "TOLLGATE_CLUSTER="+c.Dir)
	start := func() *localcluster.Process {
		p, err := localcluster.Spawn(exec.Command(c.Binary, "server", "--bundle", c.Bundle(2), "--data", volume+"/data", "--sync-marker", volume+"/marker"))
		noError(t, err)
		t.Cleanup(func() { p.Kill() })
		return p
	}
	const healthy = `
$ eventually 'tollgate status --json | jq -e "[.servers[].role] | sort == [\"follower\", \"follower\", \"leader\"]"'
`
	c.Kill(2)
	second := start()
	sh.play(healthy)
	second.Kill()
	noError(t, exec.Command("cp", "-a", volume, snapshot).Run())
	second = start()
	sh.play(healthy)

	c.Kill(3)
	sh.play("\n$ eventually 'tollgate account open 7 --owner 1 --currency EUR'\n")
	second.Kill()
	c.Kill(1)
	noError(t, errors.Join(os.RemoveAll(volume), os.Rename(snapshot, volume), c.Restart(3)))
	start()
	sh.play(`
$ sleep 5; tollgate account show 7 --timeout 3s 2>&1 | grep -o 'unavailable\|not_found' | head -1
unavailable
`)
	noError(t, c.Restart(1))
	sh.play("\n$ eventually 'tollgate account show 7'\n")
}
