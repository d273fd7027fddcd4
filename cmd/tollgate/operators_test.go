package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func TestActsShowWhoDidWhat(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 3})
	localtest.Enrol(t, c, "1.1")
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play(`
$ tollgate account open 7 --owner 1 --currency EUR --balance 10000000000000.00 >/dev/null
$ tollgate account open 7 --owner 1 --currency EUR --balance 10000000000000.00 >/dev/null
$ tollgate account delegates 7 2 >/dev/null
$ for member in 3 4 5; do tollgate account delegates 7 $member --as 1.1 >/dev/null; done
$ tollgate revoke 2.1 >/dev/null
$ tollgate drain 2 >/dev/null; tollgate drain 2 --undo >/dev/null
$ eventually 'tollgate status | grep -Eq "^ *[456] +[^ ]+ +1 +leader "'
$ eventually 'tollgate hand-over 4 || tollgate hand-over 5 || tollgate hand-over 6'
$ tollgate acts --member-changes 2 2>note
WHEN  WHO WHAT DETAILS
20... 0.1 open_accounts runs=[{first=7 count=1 owner=1 currency=EUR opening=1000000000000000 delegates=[]}]
20... 0.1 set_delegates account=7 delegates=[2]...
20... 1.1 set_delegates account=7 delegates=[4]...
20... 1.1 set_delegates account=7 delegates=[5]...
20... 0.1 revoke terminal=2.1
20... 0.1 drain done_at=20... server=2 version=...
20... 0.1 drain done_at=20... server=2 undo=true version=...
20... 0.1 hand_over done_at=20... server=... version=...
$ cat note
shard ... has 1 earlier changes by members: to see them, raise --member-changes
$ tollgate acts --json | grep revoke
{"number":...,"at":"20...","caller":"0.1","kind":"revoke","details":{"terminal":"2.1"},"shards":[0,1]}
$ tollgate acts --as 1.1
tollgate: refused (not_permitted): ...
[exit 1]
`)
}

// stateOf waits until a server says something of itself that suits.
func stateOf(t *testing.T, c *localcluster.Cluster, id domain.MachineID, suits func(*pb.ServerState) bool) (state *pb.ServerState) {
	t.Helper()
	localtest.Eventually(t, func(ctx context.Context) (err error) {
		state, err = c.Describe(ctx, id)
		if err == nil && !suits(state) {
			return fmt.Errorf("server %d is still {%v}", id, state)
		}
		return err
	})
	return state
}

func led(s *pb.ServerState) bool       { return s.Leader != 0 }
func rejoining(s *pb.ServerState) bool { return s.Role == "rejoining" }

func operatorConfig(t *testing.T, c *localcluster.Cluster, number uint32) client.Config {
	noError(t, c.Enrol(identity.Operator(number)))
	tls, err := client.LoadCredentials(c.TerminalDir(domain.Terminal(0, number)))
	noError(t, err)
	return client.Config{TLS: tls, Servers: c.Config.Doors()}
}

func serverLine(t *testing.T, c *localcluster.Cluster, id domain.MachineID, operator uint32) *client.Server {
	line, err := client.OpenServer(c.Config.Server(id).Door, operatorConfig(t, c, operator))
	noError(t, err)
	t.Cleanup(line.Close)
	return line
}

// Each late call is the request that the client would have sent at the time, delivered afterwards.
func TestALateCallToAServerIsRefused(t *testing.T) {
	t.Parallel()
	c, ctx := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 3}), t.Context()
	wantConflict := func(what string, err error) {
		t.Helper()
		if status.Code(err) != codes.Aborted {
			t.Errorf("%s: got %v, want a version conflict", what, err)
		}
	}
	leader := domain.MachineID(stateOf(t, c, 1, led).Leader)
	follower, third := leader%3+1, (leader+1)%3+1

	drain := &pb.DrainRequest{StateVersion: stateOf(t, c, follower, led).StateVersion}
	noError(t, serverLine(t, c, follower, 2).Drain(ctx, false))
	_, err := c.Operate(follower).Drain(ctx, drain)
	wantConflict("a drain after its undoing", err)
	if stateOf(t, c, follower, led).Metrics["draining"] != 0 {
		t.Error("the server is drained")
	}

	// The leader is changed through another server's door, so only the term tells the third that it is late.
	before := stateOf(t, c, third, led)
	line := serverLine(t, c, domain.MachineID(before.Leader), 3)
	localtest.Eventually(t, func(ctx context.Context) error { // since on a busy machine no replica may be fit to take over
		if stateOf(t, c, third, led).Term > before.Term {
			return nil
		}
		return errors.Join(errors.New("the term has not changed"), line.HandOver(ctx, 0))
	})
	_, err = c.Operate(third).HandOver(ctx, &pb.HandOverRequest{StateVersion: before.StateVersion})
	wantConflict("a hand-over in a later term", err)

	c.Kill(leader)
	reboot := func() *pb.ServerState {
		c.Kill(follower)
		noError(t, errors.Join(c.DropSyncMarker(follower), c.Restart(follower)))
		return stateOf(t, c, follower, rejoining)
	}
	vouch := &pb.VouchRequest{StateVersion: reboot().StateVersion}
	reboot() // perhaps on another disk
	_, err = c.Operate(follower).Vouch(ctx, vouch)
	wantConflict("a vouch after a restart", err)
	if role := stateOf(t, c, follower, func(*pb.ServerState) bool { return true }).Role; role != "rejoining" {
		t.Errorf("the server has become a %s", role)
	}
}

func TestARevokedOperatorCannotUseAServerThatMissedIt(t *testing.T) {
	t.Parallel()
	c, ctx := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 3}), t.Context()
	revoked, honest := serverLine(t, c, 3, 2), serverLine(t, c, 3, 3)
	wantRefused := func(when string, code client.Code) {
		t.Helper()
		for what, err := range map[string]error{"vouch": revoked.Vouch(ctx), "drain": revoked.Drain(ctx, true), "hand-over": revoked.HandOver(ctx, 0)} {
			if e, ok := errors.AsType[*client.Error](err); !ok || e.Code != code || e.Unknown {
				t.Errorf("%s, its %s got %v, want %v", when, what, err, code)
			}
		}
	}
	stateOf(t, c, 3, func(s *pb.ServerState) bool { return s.Role == "leader" || s.Role == "follower" })
	c.Kill(3)
	noError(t, localtest.Operator(t, c).Revoke(ctx, client.Terminal{Number: 2}))
	c.Kill(1, 2)
	noError(t, errors.Join(c.DropSyncMarker(2), c.DropSyncMarker(3), c.Restart(3)))
	stateOf(t, c, 3, rejoining)
	wantRefused("with the server alone", client.Unavailable)

	// With no leader, server 2 cannot apply the end of its log, where the revocation is.
	noError(t, c.Restart(2))
	stateOf(t, c, 2, rejoining)
	localtest.Eventually(t, func(ctx context.Context) error { return honest.Drain(ctx, false) })
	wantRefused("with one peer back", client.Revoked)

	// What was done while there was no leader is recorded once there is one.
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play(`
$ tollgate vouch 2; tollgate vouch 3
vouched for server 2
vouched for server 3
$ eventually 'test $(tollgate acts | grep -c "vouch\|drain") = 3'
$ tollgate acts | awk '/vouch|drain/ { print $2, $3, $5 }' | sort
0.1 vouch server=2
0.1 vouch server=3
0.3 drain server=3
`)
}

func TestAnActIsRecordedThoughItsServerStopsFirst(t *testing.T) {
	t.Parallel()
	c, line := drainWithNoLeader(t)
	if line.HandOver(t.Context(), 0) == nil {
		t.Fatal("a server that does not lead has handed over")
	}
	c.Kill(2)
	noError(t, c.Restart(1, 2))
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play(`
$ eventually 'tollgate acts | grep drain'
$ tollgate acts | awk '/hand|drain/ { print $2, $3, $5 }'
0.1 drain server=2
`)
}

func TestARevokedOperatorCannotReadACutFromAServerThatMissedIt(t *testing.T) {
	t.Parallel()
	c, ctx := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 3, Partitionable: true}), t.Context()
	config := operatorConfig(t, c, 2)
	config.Servers = config.Servers[:2]
	other, err := client.Dial(ctx, config)
	noError(t, err)
	defer other.Close()
	cut, err := c.Operate(3).TakeCut(ctx, &pb.TakeCutRequest{})
	noError(t, err)
	_, err = c.Operate(3).ReadCut(ctx, &pb.ReadCutRequest{Cut: cut.Number})
	noError(t, err)

	c.Isolate(3)
	noError(t, other.Revoke(ctx, client.Terminal{Number: 1}))
	if _, err := c.Operate(3).ReadCut(ctx, &pb.ReadCutRequest{Cut: cut.Number}); status.Code(err) != codes.Unavailable {
		t.Errorf("got %v, want it refused as unavailable", err)
	}
}

func TestAnActIsRecordedThoughItsServerLosesItsDiskFirst(t *testing.T) {
	c, _ := drainWithNoLeader(t)
	c.Kill(2)
	noError(t, errors.Join(c.WipeDisk(2), c.Restart(1, 2), c.WaitReady(t.Context())))
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play(`
$ eventually 'tollgate acts | grep drain'
`)
}

// A file in the place of the folder stands in for a full disk.
func TestAnActNeedsRoomOnAnotherDiskButNotOnItsOwn(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 3})
	for _, id := range c.Servers() {
		noError(t, os.WriteFile(filepath.Join(c.DataDir(id), "unrecorded"), nil, 0o600))
	}
	line := serverLine(t, c, 1, 1)
	err := line.Drain(t.Context(), true)
	if e, ok := errors.AsType[*client.Error](err); !ok || e.Code != client.Unavailable || e.Unknown || stateOf(t, c, 1, led).Metrics["draining"] != 0 {
		t.Fatalf("a drain that nobody could keep gave %v", err)
	}
	noError(t, os.Remove(filepath.Join(c.DataDir(3), "unrecorded")))
	localtest.Eventually(t, func(ctx context.Context) error { return line.Drain(ctx, true) })
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play(`
$ eventually 'tollgate acts | grep drain'
$ tollgate acts | grep -c drain
1
`)
}

// drainWithNoLeader drains server 2 while no shard can record that.
func drainWithNoLeader(t *testing.T) (*localcluster.Cluster, *client.Server) {
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 3})
	noError(t, c.WaitReady(t.Context()))
	c.Kill(1, 2, 3)
	noError(t, errors.Join(c.DropSyncMarker(2), c.Restart(2, 3)))
	stateOf(t, c, 2, rejoining)
	line := serverLine(t, c, 2, 1)
	localtest.Eventually(t, func(ctx context.Context) error { return line.Drain(ctx, true) })
	return c, line
}
