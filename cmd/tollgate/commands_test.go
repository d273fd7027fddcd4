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
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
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
		{"a", "5s: shard 0: adding up\n1m5s: shard 12: checking segment 3 of 40\na", true},
		{"a", "5s: shard 0: failed\na", false},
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

func TestNoVouchLetsAShardGoOnWithoutMostOfItsDisks(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 3})
	noError(t, c.WaitReady(t.Context()))
	noError(t, errors.Join(c.WipeDisk(2), c.WipeDisk(3), c.Restart(2, 3)))
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play(`
$ eventually 'tollgate status | grep "^server 1: .*tollgate salvage"'
$ tollgate vouch 1
tollgate: ...cannot help: most of this shard's disks are empty or old...
[exit ...]
$ tollgate vouch 1 --accept-loss
tollgate: ...tollgate salvage...
[exit ...]
`)
}

func TestACallToAcceptALossIsNoVouch(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	noError(t, c.WaitReady(t.Context()))
	state, err := c.Describe(t.Context(), 1)
	noError(t, err)
	_, err = c.Operate(1).Vouch(t.Context(), &pb.VouchRequest{StateVersion: state.StateVersion, AcceptLoss: true})
	if err == nil || !strings.Contains(err.Error(), "tollgate salvage") {
		t.Errorf("the answer is %v, and should name tollgate salvage", err)
	}
}

func TestAnOperatorSeesWhereAPaymentWaited(t *testing.T) {
	t.Parallel()
	_, sh := twoShardsWithAccounts(t)
	sh.play(`
$ for to in 2 3 4 5 6 7 8; do tollgate pay --as 1.1 --from 1 --to $to --amount 0.01 --currency EUR &>/dev/null; done
$ tollgate slow --for 0 | awk '$1 ~ /^(STAGE|queue|log|voters|leader)$/ { print $1, $2 }'
STAGE COUNT
queue 7
log 7
voters 0
leader 7
$ tollgate slow --for 0 | awk '$1 ~ /^(door|deliver|other_shard)$/ && $2 > 0 { print $1 }' | xargs
door deliver other_shard
$ tollgate slow --for 10ms --limit 1 --json
{"slowest":[{"id":"1.1:1:...","server":...,"wait_us":...,"stages_us":{...}...}],"stages":[{"stage":"door","count":0,"mean_ms":0,"p50_ms":0,"p99_ms":0},...]}
$ tollgate slow --as 1.1
tollgate: refused (not_permitted): ...
[exit 1]
`)
}
