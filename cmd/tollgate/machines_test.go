package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	rand "github.com/tollgate-clearing/tollgate/internal/base/randtest"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const sharedAccounts = 64

// sharedCluster has shards 0 and 2 on servers 1 to 3, and shards 1 and 3 on servers 4 to 6. Doors follow those.
func sharedCluster(t *testing.T, doors int) (*localcluster.Cluster, *shell) {
	c := localtest.Start(t, localcluster.Options{Shards: 4, Spread: localcluster.Spread{Machines: 6, Doors: doors}})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: sharedAccounts, Owner: 1, Currency: "EUR", OpeningBalance: 1e6})
	env := []string{"TOLLGATE_CLUSTER=" + c.Dir, "C=" + c.Dir}
	for _, s := range c.Config.Servers {
		env = append(env, fmt.Sprintf("DOOR%d=%s", s.ID, s.Door), fmt.Sprintf("MONITOR%d=%s", s.ID, s.Monitor), fmt.Sprintf("PID%d=%d", s.ID, c.Pid(s.ID)))
	}
	return c, newShell(t, env...)
}

// A traffic pays all the time. It fails the test unless every payment commits, and the balances show each exactly once.
type traffic struct {
	t         *testing.T
	payer     *client.Client
	committed atomic.Int64
	balances  [sharedAccounts + 1]atomic.Int64
	end       func()
}

func startTraffic(t *testing.T, payer *client.Client) *traffic {
	tr := &traffic{t: t, payer: payer}
	var payers sync.WaitGroup
	var ending atomic.Bool
	for range 4 {
		payers.Go(func() {
			for ; !ending.Load() && !t.Failed(); time.Sleep(20 * time.Millisecond) {
				tr.pay()
			}
		})
	}
	tr.end = func() {
		ending.Store(true)
		payers.Wait()
	}
	t.Cleanup(tr.end)
	return tr
}

func (tr *traffic) pay() {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	from := 1 + rand.Uint64N(sharedAccounts)
	to := 1 + (from+rand.Uint64N(sharedAccounts-1))%sharedAccounts
	terms := client.Transfer(from, to, 1, "EUR")
	terms.VoteTimeout = time.Minute
	if p, err := tr.payer.Pay(ctx, tr.payer.NewID(terms), terms); !p.Committed() {
		tr.t.Errorf("a payment is %+v, with error %v", p, err)
		return
	}
	tr.balances[from].Add(-1)
	tr.balances[to].Add(1)
	tr.committed.Add(1)
}

// goesOn waits for so many payments that each shard must have had some.
func (tr *traffic) goesOn() {
	tr.t.Helper()
	for wanted := tr.committed.Load() + 40; tr.committed.Load() < wanted; time.Sleep(10 * time.Millisecond) {
		if tr.t.Failed() {
			tr.t.FailNow()
		}
	}
}

func (tr *traffic) check() {
	tr.t.Helper()
	tr.goesOn()
	tr.end()
	for id := uint64(1); id <= sharedAccounts; id++ {
		account, err := tr.payer.Account(tr.t.Context(), id)
		noError(tr.t, err)
		if want := 1e6 + tr.balances[id].Load(); account.Balance.Int64() != want {
			tr.t.Errorf("account %d has %v, and its payments leave %d", id, account.Balance, want)
		}
	}
}

// sparePort returns the first of three that stay reserved for the test.
func sparePort(t *testing.T) int {
	lender := localtest.Start(t, localcluster.Options{Replicas: 1})
	lender.Kill(1)
	_, digits, _ := net.SplitHostPort(lender.Config.Server(1).Door)
	port, _ := strconv.Atoi(digits)
	return port
}

// runServer starts one that the local cluster does not know of.
func runServer(t *testing.T, c *localcluster.Cluster, bundle string) *localcluster.Process {
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	noError(t, err)
	cmd := exec.Command(c.Binary, "server", "--bundle", bundle, "--sync-marker", t.TempDir())
	cmd.Stderr = log
	process, err := localcluster.Spawn(cmd)
	noError(t, err)
	t.Cleanup(func() {
		process.Kill()
		if text, _ := os.ReadFile(log.Name()); t.Failed() {
			t.Logf("%s:\n%s", bundle, text)
		}
	})
	return process
}

func TestOperatorsCommandsWorkWhereServersHaveSeveralReplicasOrNone(t *testing.T) {
	t.Parallel()
	c, sh := sharedCluster(t, 2)
	tr := startTraffic(t, localtest.Dial(t, c, "1.1", client.Config{}))
	sh.play(`
$ tollgate status | grep -c 'leader  \|follower'; tollgate status | grep -c ' door '
12
2
$ tollgate status --json | jq -c '[.up, .serving, (.servers[0] | .role, [.replicas[].shard], .witnessed), (.servers[7] | .role, .door_only)]'
[8,true,"replicas",[0,2],[1,3],"door",true]
$ leader() { tollgate status --json | jq ".servers[] | select(any(.replicas[]?; .shard == $1 and .role == \"leader\")) | .server"; }
$ tollgate hand-over 1; tollgate hand-over 1 --shard 1; tollgate hand-over 7; tollgate vouch 1
tollgate: server 1 has replicas of shards 0, 2: name one with --shard, or drain it
tollgate: refused (not_found): server 1 has no replica of shard 1: see tollgate status
tollgate: server 7 has no replica: see tollgate status
tollgate: no replica of server 1 waits to rejoin: see tollgate status
[exit 1]
$ eventually 'was=$(leader 3); tollgate hand-over $was --shard 3 --to $((4 + was % 3)) | grep "server $((4 + was % 3)) leads shard 3"'
$ tollgate drain 1; tollgate drain 2; leader 0; leader 2
server 1 sends terminals elsewhere, and leads no shard
server 2 sends terminals elsewhere, and leads no shard
3
3
$ curl -s $MONITOR1/readyz $MONITOR7/readyz
draining
ok
$ tollgate drain 1 --undo
server 1 serves terminals again
$ eventually 'test "$(leader 0)" != "$(leader 2)"'
$ tollgate drain 7; curl -s $MONITOR7/readyz; tollgate drain 7 --undo
server 7 sends terminals elsewhere, and leads no shard
draining
server 7 serves terminals again
$ tollgate acts --json | jq -c 'select(.kind == "drain") | .details.server' | xargs
1 2 1 7 7
$ curl -s $MONITOR4/metrics | grep '^tollgate_\(in_service\|health_problems\|open_parts\|rss_bytes\)' | cut -d' ' -f1
tollgate_health_problems{server="4"}
tollgate_in_service{server="4",shard="1"}
tollgate_in_service{server="4",shard="3"}
tollgate_open_parts{server="4",shard="1"}
tollgate_open_parts{server="4",shard="3"}
tollgate_rss_bytes{server="4"}

# An operator who knows only a door is led to the others.
$ unset TOLLGATE_CLUSTER; export TOLLGATE_SERVERS=$DOOR8 TOLLGATE_CREDENTIALS=$C/operator
$ tollgate status | grep 'servers are up'; tollgate keys | wc -l
8 of 8 servers are up, and 4 of 4 shards have a leader.
9
$ tollgate account open 900 --owner 2 --currency EUR
account 900 is open
$ tollgate top --json | jq '.members[0] | .member == 1 and .work > 0'
true
$ tollgate slow --for 0 --json | jq '[.stages[] | select(.stage == "door" or .stage == "log") | .count > 0] | all'
true
$ tollgate audit --full >/dev/null && tollgate backup b >/dev/null && tollgate backup verify b >/dev/null && tollgate upgrade finish
every server is at version 4, ...
`)
	tr.check()
}

func TestTerminalsKeepToDoorsThatComeAndGo(t *testing.T) {
	t.Parallel()
	c, sh := sharedCluster(t, 1)
	c.Kill(7) // since it is to stop by itself
	door := runServer(t, c, c.Bundle(7))
	sh.play(`
$ eventually 'curl -sf $MONITOR7/readyz'
`)
	at := func(terminal *client.Client, id uint32) {
		t.Helper()
		localtest.Eventually(t, func(ctx context.Context) error {
			_, err := terminal.Account(ctx, 1)
			if terminal.Server() != id {
				return fmt.Errorf("it is at server %d, and not at %d", terminal.Server(), id)
			}
			return err
		})
	}
	throughAHolder := func(name string, onlyThese bool) *client.Client {
		credentials, err := client.LoadCredentials(localtest.Enrol(t, c, name))
		noError(t, err)
		terminal, err := client.Dial(t.Context(), client.Config{Servers: []string{c.Config.Server(1).Door}, OnlyThese: onlyThese, TLS: credentials})
		noError(t, err)
		t.Cleanup(terminal.Close)
		return terminal
	}
	payer := throughAHolder("1.1", false)
	tr := startTraffic(t, payer)
	at(payer, 7)
	if known := slices.Compact(payer.Servers()); !slices.Equal(known, c.Config.ForTerminals()) {
		t.Errorf("it is told of %v", known)
	}
	at(throughAHolder("1.2", true), 1)

	stolen, err := client.LoadCredentials(localtest.Enrol(t, c, "1.3"))
	noError(t, err)
	localtest.Revoke(t, c, "1.3")
	port := sparePort(t)
	sh.play(fmt.Sprintf(`
$ tollgate machine add 127.0.0.1 --door-only --port %d --dir $C | head -1
Server 8 is added, at ...
`, port))
	runServer(t, c, c.Bundle(8))
	added := fmt.Sprint("127.0.0.1:", port)
	localtest.Eventually(t, func(ctx context.Context) error {
		if !slices.Contains(payer.Servers(), added) {
			return errors.New("the terminal has not heard of the new door")
		}
		conn, err := client.Connect(ctx, added, client.Config{TLS: stolen})
		if err == nil {
			conn.Close()
			t.Fatal("the new door has welcomed a terminal that was revoked before it began")
		}
		if !errors.Is(err, client.Revoked) {
			return err
		}
		return nil
	})

	sh.play(`
$ tollgate machine remove 1 --dir $C
tollgate: a shard needs 6 servers for its replicas and witnesses, and only 5 would be left: ...
[exit 1]
$ tollgate machine remove 7 --dir $C | head -1
Server 7 is removed. Next:
$ eventually '! curl -s $MONITOR7/healthz'
$ eventually 'tollgate status | grep "7 of 7 servers are up"'
$ tollgate drain 7; tollgate server --bundle $C/servers/7
tollgate: server 7 has been removed
tollgate: server 7 has been removed from the cluster: ...
[exit 1]
`)
	noError(t, door.Wait())
	at(payer, 8)
	tr.check()
}

func TestADoorsCertificateLetsItDoNothingElse(t *testing.T) {
	t.Parallel()
	c, sh := sharedCluster(t, 1)
	tr := startTraffic(t, localtest.Dial(t, c, "1.1", client.Config{}))
	sh.play(`
$ tollgate move 1 --shard 0 --to 7 --dir $C; tollgate move 4 --shard 0 --to 7 --dir $C
tollgate: server 7 is only a door, and can hold no replica and no witness: ...
tollgate: server 7 is only a door, and can hold no replica and no witness: ...
[exit 1]
$ cp -r $C/servers/7 edited; sed -i /door_only/d edited/cluster.yaml; tollgate server --bundle edited
tollgate: the certificate in edited is only a door's, ...
[exit 1]
`)
	// This client does not heed the welcome.
	if _, err := c.Operate(7).Revoke(t.Context(), &pb.RevokeRequest{Terminal: &pb.Terminal{Member: 1, Number: 1}}); err == nil || !strings.Contains(err.Error(), "only a door") {
		t.Errorf("an operator's call at the door gave %v", err)
	}

	// A server whose own file has lost the line refuses the door altogether.
	c.Kill(1)
	sh.play(`
$ cp edited/cluster.yaml $C/servers/1/
`)
	noError(t, c.Restart(1))
	sh.play(fmt.Sprintf(`
$ eventually 'grep "server 7 has the certificate of a door" %s'
`, c.LogPath(1)))
	tr.check()
}

func TestAReplicaAndAWitnessMoveUnderLoad(t *testing.T) {
	t.Parallel()
	c, sh := sharedCluster(t, 0)
	tr := startTraffic(t, localtest.Dial(t, c, "1.1", client.Config{}))
	sh.play(fmt.Sprintf(`
$ move() { tollgate move --dir $C "$@" 2>&1 | head -1; }
$ move 1 --shard 0 --to 4; move 4 --shard 0 --to 1; move 1 --shard 0 --to 2; move 1 --shard 0 --to 9
tollgate: machine 4 has both a replica and a witness of shard 0, ...
tollgate: machine 1 has both a replica and a witness of shard 0, ...
tollgate: machine 2 has two replicas of shard 0, ...
tollgate: replica 1 is on machine 9, which is not listed
$ tollgate machine add 127.0.0.1 --port %d --dir $C | head -1; move 1 --shard 0 --to 7
Server 7 is added, at ...
tollgate: nothing was moved: start the server that is to have it: ...
`, sparePort(t)))
	added := runServer(t, c, c.Bundle(7))
	sh.play(fromFiles + `
$ well() { tollgate status --json | jq -e '.up == 7 and .serving and ([.servers[] | .health_problems[]?, .replicas[]?.health_problems[]?] == [])'; }
$ eventually well; eventually 'tollgate move --dir $C 1 --shard 0 --to 7'
$ eventually 'tollgate status --json | jq -e ".servers[6] | .role == \"follower\" or .role == \"leader\""'; eventually well
$ tollgate status --json | jq -c '[.servers[0, 6].shard]'; ls $C/servers/1/data/shard-0/MOVED
[2,0]
.../MOVED
`)
	tr.goesOn()

	// Only server 1 hears at first that it takes over from server 4 as a witness.
	sh.play(`
$ cp -r $C draft 2>/dev/null; eventually 'tollgate move --dir draft 4 --shard 0 --to 1'
$ publish() { cp draft/cluster.yaml $1/new; mv $1/new $1/cluster.yaml; }
$ publish $C/servers/1; eventually 'tollgate status | grep "server 1: it does not witness shard 0 yet"'
$ for dir in $C $C/servers/*; do publish $dir; done; eventually well
$ eventually 'test -e $C/servers/4/data/witness-moved-from-shard-0'
$ tollgate status --json | jq -c '[.servers[0, 3].witnessed]'
[[0,1,3],[2]]
`)
	// Shard 0 now needs its new replica and its new witness.
	c.Kill(2, 5)
	tr.goesOn()
	sh.play(`
$ move 3 --shard 0 --to 4
tollgate: nothing was moved: most of shard 0's replicas must stay in service meanwhile: server 2: ...
`)
	noError(t, c.Restart(2, 5))
	sh.play(`
$ eventually well; eventually 'tollgate audit'
`)
	tr.check()

	// What the moves have left behind does not mislead a salvage.
	c.Kill(c.Servers()...)
	added.Kill()
	sh.play(`
$ tollgate salvage $C/servers/*/data --to $C/salvaged | grep -o 'not kept: .*'
not kept: 0 payments and 0 acts.
`)
	tr.checkBackup(filepath.Join(c.Dir, "salvaged"))
}

func TestStatusNamesTheServersThatHaveNotFollowedAMove(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 2, Spread: localcluster.Spread{Machines: 9}})
	newShell(t, "C="+c.Dir).play(fromFiles + `
$ behind() { tollgate status --cluster $1 | grep 'yet to follow' | cut -d: -f1 | xargs; }
$ cp -r $C draft 2>/dev/null; eventually 'tollgate move --dir draft 1 --shard 0 --to 7'
$ eventually 'behind draft | grep "^server 1 .* server 9$"'
$ publish() { cp draft/cluster.yaml $1/new; mv $1/new $1/cluster.yaml; }
$ for n in 1 2 3 4 5 6 7 9; do publish $C/servers/$n; done; eventually 'test "$(behind $C)" = "server 8"'
$ publish $C/servers/8; eventually 'test -z "$(behind draft)"'
`)
}

func TestAMoveDoesNotCountOnAReplicaThatAnEarlierMoveWillEmpty(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 2, Spread: localcluster.Spread{Machines: 9}})
	newShell(t, "C="+c.Dir).play(fromFiles + `
$ move() { tollgate move --dir draft --shard 0 "$@"; }
$ cp -r $C draft 2>/dev/null; eventually 'move 1 --to 7'; eventually 'move 7 --to 1'
$ move 2 --to 7
tollgate: nothing was moved: most of shard 0's replicas must stay in service meanwhile: server 1: it has yet to follow a move ...
[exit 1]
$ for dir in $C/servers/*; do cp draft/cluster.yaml $dir/new; mv $dir/new $dir/cluster.yaml; done; eventually 'move 2 --to 7'
`)
}

// failSyncs makes a process's syncs of some files fail, until they are mended.
func failSyncs(t *testing.T, pid int, files ...string) (mend func()) {
	if _, err := exec.LookPath("strace"); err != nil {
		t.Skip("it needs strace")
	}
	args := []string{"-qqf", "-o", os.DevNull, "-p", strconv.Itoa(pid), "-e", "inject=fsync,fdatasync:error=EIO"}
	for _, file := range files {
		args = append(args, "-P", file)
	}
	fault, err := localcluster.Spawn(exec.Command("strace", args...))
	noError(t, err)
	t.Cleanup(fault.Kill)
	return func() {
		noError(t, syscall.Kill(fault.Pid(), syscall.SIGTERM))
		_ = fault.Wait() // which ends by that signal
	}
}

func TestAFailedDiskStopsOnlyItsReplica(t *testing.T) {
	t.Parallel()
	c, sh := sharedCluster(t, 0)
	tr := startTraffic(t, localtest.Dial(t, c, "1.1", client.Config{}))
	folder := filepath.Join(c.DataDir(1), "shard-0")
	logs, _ := filepath.Glob(filepath.Join(folder, "log", "*"))
	mend := failSyncs(t, c.Pid(1), append(logs, folder)...)
	sh.play(`
$ eventually 'tollgate status | grep "server 1, shard 0: .*input/output error.*keeps trying"'
$ eventually 'curl -s $MONITOR1/metrics | grep "^tollgate_in_service{server=\"1\",shard=\"0\"} 0"'
$ eventually 'curl -s $MONITOR1/readyz | grep "^shard 0: stopped"'
$ eventually 'tollgate status | grep " stopped  .*  -  *-  "'
`)
	mend()
	sh.play(`
$ kill -HUP $PID1; eventually 'curl -sf $MONITOR1/readyz'
`)
	c.Kill(2) // so shard 0 needs that replica again
	tr.check()
}

func TestAWitnessWorksAgainOnceItsDiskDoes(t *testing.T) {
	t.Parallel()
	c, sh := sharedCluster(t, 0)
	tr := startTraffic(t, localtest.Dial(t, c, "1.1", client.Config{}))
	mend := failSyncs(t, c.Pid(4), filepath.Join(c.DataDir(4), "witness", "records.witness"))
	sh.play(`
$ eventually 'tollgate status | grep "server 4: it witnesses nothing.*input/output error"'
`)
	mend()
	sh.play(`
$ eventually '! tollgate status | grep "server 4: "'
`)
	c.Kill(3, 6) // so shards 0 and 2 need that witness
	tr.check()
}

func TestAServerStartsWithoutAReplicaThatCannotBeOpened(t *testing.T) {
	t.Parallel()
	c, sh := sharedCluster(t, 0)
	tr := startTraffic(t, localtest.Dial(t, c, "1.1", client.Config{}))
	c.Kill(1)
	folder := filepath.Join(c.DataDir(1), "shard-0")
	noError(t, errors.Join(os.RemoveAll(folder), os.Symlink("/nowhere/unmounted", folder), c.Restart(1)))
	sh.play(`
$ eventually 'tollgate status --json | jq -e "[.servers[0].replicas[].role] | . == [\"stopped\", \"follower\"] or . == [\"stopped\", \"leader\"]"'
$ rm $C/servers/1/data/shard-0; eventually 'curl -sf $MONITOR1/readyz'
`)
	tr.check()
}

func TestAdviceNamesServersAndAVouchNamesAShard(t *testing.T) {
	need(t, "jq")
	t.Parallel()
	c, sh := sharedCluster(t, 0)
	tr := startTraffic(t, localtest.Dial(t, c, "1.1", client.Config{}))
	tr.goesOn()
	// After a blackout, a site stays down. Shard 2's replicas are numbered 7 to 9.
	c.Kill(c.Servers()...)
	for _, id := range c.Servers() {
		noError(t, c.DropSyncMarker(id))
	}
	noError(t, c.Restart(1, 2, 4, 5))
	sh.play(`
$ eventually 'tollgate status | grep "server 1, shard 2: .*hear from servers \[3\].*tollgate vouch 1$"'
$ eventually 'tollgate vouch 1 --shard 2'
$ eventually 'tollgate status --json | jq -e "[.servers[0].replicas[].role == \"rejoining\"] == [true, false]"'
$ vouchForAll() { for n in 1 2 4 5; do tollgate vouch $n; done; tollgate status; }; eventually vouchForAll
`)
	tr.check()
}

func TestSharedMachinesAreRecoveredFromTheirDisksIntoAnotherLayout(t *testing.T) {
	t.Parallel()
	old, sh, next := lostCluster(t, localcluster.Options{Spread: localcluster.Spread{Machines: 9, Doors: 1}})
	old.Kill(old.Servers()...)
	// Shard 1 is on servers 4 to 6. It is left with one disk, and with witnesses on servers that have no replica.
	sh.play(`
$ disks() { for n; do echo --disk "$OLD/servers/$n/data"; done; }
$ tollgate recover --replaces "$OLD" --dir "$NEXT" $(disks 1 2 4 7 8 10) --machines 3 --doors 2 2>&1 | grep -o 'not kept: .*\|step . of 5'
not kept: 0 payments and 0 acts.
step 2 of 5
$ for bundle in "$NEXT"/servers/*; do tollgate restore --bundle "$bundle" >/dev/null 2>&1 || echo failed; done
`)
	expectPaymentSalvaged(t, next)
	path := filepath.Join(next, clusterfile.FileName)
	config, err := clusterfile.LoadAsWritten(path)
	noError(t, err)
	for i := range config.Servers { // ports that no other test has
		was := old.Config.Server(domain.MachineID(i + 1))
		config.Servers[i].Door = was.Door
		config.Servers[i].Peer = was.Peer
		config.Servers[i].Monitor = was.Monitor
	}
	noError(t, config.Save(path))
	localtest.Start(t, localcluster.Options{Dir: next})
	sh.play(`
$ tollgate recover --dir "$NEXT" --admit --revoked /dev/null 2>&1 | grep -o 'step . of 5'
step 5 of 5
$ tollgate pay --cluster "$NEXT" --as 1.1 --from 8 --to 7 --amount 2.50 --currency EUR >/dev/null 2>&1; echo $?
0
$ tollgate status --cluster "$NEXT" | grep 'servers are up\|^note'
5 of 5 servers are up, and 2 of 2 shards have a leader.
note: 2 of the 2 shards have no witnesses, ...
`)
}
