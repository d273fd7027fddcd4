package main

import (
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// TestCommands plays each transcript in testdata against a cluster of its own.
func TestCommands(t *testing.T) {
	for name, size := range map[string]localcluster.Options{
		"payments":     {Shards: 2, Replicas: 1},
		"leases":       {Shards: 2, Replicas: 1},
		"bad-input":    {Shards: 2, Replicas: 1},
		"hostile-text": {Shards: 1, Replicas: 1},
		"operating":    {Shards: 1, Replicas: 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := localtest.Start(t, size)
			localtest.Enrol(t, c, "1-3.1-2")
			env := []string{"CLUSTER=" + c.Dir, "FOREIGN=" + localtest.Foreign(t)}
			for _, id := range c.Servers() {
				env = append(env, fmt.Sprintf("DOOR%d=%s", id, c.Config.Server(id).Door), fmt.Sprintf("PID%d=%d", id, c.Pid(id)))
			}
			sh := newShell(t, env...)
			sh.run(step{command: `tollgate context save test --cluster "$CLUSTER" >/dev/null`})
			sh.play(read(t, filepath.Join("testdata", name+".txt")))
			c.Thaw(c.Servers()...)
		})
	}
}

func TestStepsAcceptOnlyWhatTheySay(t *testing.T) {
	for _, test := range []struct {
		want, got string
		accepts   bool
	}{
		{"a ... c", "a  b c", true},
		{"a ...", "a b\nc", false},
		{"...\nc", "a\nb\nc", true},
		{"...", "a\n[exit 1]", false},
		{"a", "a\n[exit 1]", false},
		{"", "a", false},
	} {
		if got := (step{want: strings.Split(test.want, "\n")}).accepts(strings.Split(test.got, "\n")); got != test.accepts {
			t.Errorf("%+v: got %v", test, got)
		}
	}
}

// Status once tried the servers in turn, and a silent one took all of a short timeout.
func TestStatusIsNotHeldUpBySilentServers(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	servers := c.Config.Doors()
	for range 100 {
		silent, err := net.Listen("tcp", "127.0.0.1:0")
		noError(t, err)
		defer silent.Close()
		servers = append(servers, silent.Addr().String())
	}
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir, "TOLLGATE_SERVERS="+strings.Join(servers, ",")).play(`
$ tollgate status | tail -n 1
1 of 1 servers are up, and 1 of 1 shards have a leader.
`)
}

func TestVouchLetsARebootedServerRejoinWithoutItsDeadPeer(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 3})
	c.Kill(3)
	noError(t, c.DropSyncMarker(2))
	noError(t, c.Restart(2))
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play(`
$ eventually 'tollgate status | grep "^server 2: .*vouch"'
$ tollgate account open 7 --owner 1 --currency EUR --timeout 2s
tollgate: ... (unavailable): ...
[exit ...]
$ tollgate vouch 2
vouched for server 2
$ tollgate account open 7 --owner 1 --currency EUR
account 7 is open
`)
}

func TestAcceptingALossRepeatsTheFoldersRevocationsIfThereIsOneShard(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 3})
	noError(t, c.WaitReady(t.Context()))
	noError(t, errors.Join(c.WipeDisk(2), c.WipeDisk(3), c.Restart(2, 3)))
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play(`
$ echo 7.2 >> "$TOLLGATE_CLUSTER/revoked.txt"
$ eventually 'tollgate status | grep "^server 1: .*LOSE FOR GOOD"'
$ eventually 'tollgate vouch 1 --accept-loss'
$ eventually 'tollgate acts | grep "revoke.*7[.]2"'
`)
}

// No shard is left that could tell the others.
func TestAcceptingTheLastShardsLossRepeatsTheFoldersRevocations(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 3})
	noError(t, c.WaitReady(t.Context()))
	noError(t, errors.Join(c.WipeDisk(2), c.WipeDisk(3), c.WipeDisk(5), c.WipeDisk(6), c.Restart(2, 3, 5, 6)))
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play(`
$ echo 7.2 >> "$TOLLGATE_CLUSTER/revoked.txt"
$ eventually 'tollgate status | grep "^server 1: .*LOSE FOR GOOD"'
$ eventually 'tollgate status | grep "^server 4: .*LOSE FOR GOOD"'
$ eventually 'tollgate vouch 1 --accept-loss 2>&1 | grep "revocations have NOT been repeated"'
$ eventually 'tollgate vouch 4 --accept-loss --json | grep "revocations_repeated.*true"'
$ eventually 'tollgate acts | grep "revoke.*7[.]2"'
`)
}

func TestAcceptingALossIsASeparateAct(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 3})
	noError(t, c.WaitReady(t.Context()))
	noError(t, errors.Join(c.WipeDisk(2), c.WipeDisk(3), c.Restart(2, 3)))
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play(`
$ eventually 'tollgate status | grep "^server 1: .*LOSE FOR GOOD.*tollgate vouch 1 --accept-loss"'
$ tollgate vouch 1
tollgate: ...cannot help: most of this shard's disks are empty or old...
[exit ...]
$ tollgate vouch 2 --accept-loss
tollgate: ...disk is empty...
[exit ...]
$ eventually 'tollgate vouch 1 --accept-loss'
$ eventually 'tollgate acts | grep "vouch.*accept_loss=true"'
$ tollgate account open 7 --owner 1 --currency EUR
account 7 is open
`)
}
