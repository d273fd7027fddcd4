package server_test

import (
	"context"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// backedUpCluster returns a cluster with two accounts of member 1, and how to replace it from a backup that has them.
func backedUpCluster(t *testing.T, limits *domain.Limits) (*localcluster.Cluster, provision.Restore) {
	return backedUpClusterOf(t, localcluster.Options{Replicas: 1, Limits: limits})
}

func backedUpClusterOf(t *testing.T, options localcluster.Options) (*localcluster.Cluster, provision.Restore) {
	c := localtest.Start(t, options)
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 2, Owner: 1, Currency: "EUR", OpeningBalance: 1000})
	r := provision.Restore{Backup: filepath.Join(t.TempDir(), "backup"), Replaces: c.Dir}
	if output, err := exec.Command(c.Binary, "backup", r.Backup, "--cluster", c.Dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return c, r
}

// readsAccount returns nil if a cluster serves the holder of some credentials within a second.
func readsAccount(ctx context.Context, c *localcluster.Cluster, dir string) error {
	credentials, err := client.LoadCredentials(dir)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	terminal, err := client.Dial(ctx, client.Config{Servers: c.Config.Doors(), TLS: credentials})
	if err != nil {
		return err
	}
	defer terminal.Close()
	_, err = terminal.Account(ctx, 1)
	return err
}

func TestARestoredClusterWaitsOutTheLostOnesLeases(t *testing.T) {
	limits := domain.DefaultLimits()
	limits.Shard.MaxLease = 5 * time.Second
	old, r := backedUpCluster(t, &limits)
	held, err := localtest.Dial(t, old, "1.1", client.Config{}).Acquire(t.Context(), client.Resource{Account: 1}, client.LeaseOptions{TTL: limits.Shard.MaxLease, NoRenewal: true})
	check(t, err)
	old.Kill(1)
	c := localtest.Start(t, localcluster.Options{Replicas: 1, Restore: r})
	_, err = localtest.Dial(t, c, "1.2", client.Config{}).Acquire(t.Context(), client.Resource{Account: 1}, client.LeaseOptions{})
	check(t, err)
	if left := time.Until(held.Expiry()); left > 0 {
		t.Errorf("the account was granted while its old holder was certain for another %v", left)
	}
}

// The old servers are elsewhere, so the restore finds no list, and the revocation did not go through the folder.
func TestEarlierTerminalsAreKeptOutUntilTheRevocationsAreRepeated(t *testing.T) {
	old, r := backedUpCluster(t, nil)
	honest, stolen := localtest.Enrol(t, old, "1.1"), localtest.Enrol(t, old, "1.2")
	check(t, localtest.Operator(t, old).Revoke(t.Context(), client.Terminal{Member: 1, Number: 2}))
	old.Kill(1)
	list := filepath.Join(t.TempDir(), "list")
	check(t, os.Rename(filepath.Join(old.DataDir(1), backup.RevokedFile), list))

	check(t, os.RemoveAll(registerOf(old)))
	c := localtest.Start(t, localcluster.Options{Replicas: 1, Restore: r})
	if readsAccount(t.Context(), c, stolen) == nil {
		t.Error("the revoked terminal was served")
	}
	if output, err := exec.Command(c.Binary, "activate", "--dir", c.Dir, "--revoked", list).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	localtest.Eventually(t, func(ctx context.Context) error { return readsAccount(ctx, c, honest) })
	if readsAccount(t.Context(), c, stolen) == nil {
		t.Error("the revoked terminal was served once the others were")
	}
}

func TestATerminalThatIsKeptOutIsToldWhyAndHearsNothingUntilItIsLetIn(t *testing.T) {
	old, r := backedUpCluster(t, nil)
	credentials, err := client.LoadCredentials(localtest.Enrol(t, old, "1.1"))
	check(t, err)
	old.Kill(1)
	list := filepath.Join(t.TempDir(), "list")
	check(t, os.Rename(filepath.Join(old.DataDir(1), backup.RevokedFile), list))
	c := localtest.Start(t, localcluster.Options{Replicas: 1, Restore: r})

	var invitations atomic.Int32
	early, err := client.Dial(t.Context(), client.Config{Servers: c.Config.Doors(), TLS: credentials, Vote: func(context.Context, client.Invitation) (bool, error) {
		invitations.Add(1)
		return true, nil
	}})
	check(t, err)
	defer early.Close()
	read := &pb.Request{Body: &pb.Request_GetAccount{GetAccount: &pb.GetAccountRequest{Account: 1}}}
	for range 3 {
		if _, err := askOnce(t, early, read); err == nil || !strings.Contains(err.Error(), "enrolled before the restore") {
			t.Errorf("a read gave %v", err)
		}
	}
	payer, terms := localtest.Dial(t, c, "1.3", client.Config{}), client.Transfer(1, 2, 1, "EUR")
	terms.Voters = []client.Terminal{early.Self()}
	terms.VoteTimeout = time.Second
	if p, err := payer.Pay(t.Context(), payer.NewID(terms), terms); err != nil || p.Committed() || invitations.Load() != 0 {
		t.Errorf("it had %d invitations, and the payment gave %+v, %v", invitations.Load(), p, err)
	}

	if output, err := exec.Command(c.Binary, "activate", "--dir", c.Dir, "--revoked", list).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	terms.VoteTimeout = time.Minute
	if p, err := payer.Pay(t.Context(), payer.NewID(terms), terms); !p.Committed() {
		t.Errorf("once it was let in, a payment that needs its vote gave %+v, %v", p, err)
	}
}

func TestAnEarlierOperatorCanHelpARestoredServerThatWaits(t *testing.T) {
	old, r := backedUpCluster(t, nil)
	credentials, err := client.LoadCredentials(old.OperatorDir())
	check(t, err)
	old.Kill(1)
	c := localtest.Start(t, localcluster.Options{Replicas: 3, Restore: r})
	localtest.Admit(t, c)
	line := func(id domain.MachineID) *client.Server {
		server, err := client.OpenServer(c.Config.Server(id).Door, client.Config{TLS: credentials})
		check(t, err)
		t.Cleanup(server.Close)
		return server
	}
	for _, id := range c.Servers() {
		server := line(id)
		localtest.Eventually(t, func(ctx context.Context) error {
			_, err := server.Top(ctx, 0)
			return err
		})
	}
	time.Sleep(5 * time.Second) // far less than rows usually wait for a flush

	c.Kill(c.Servers()...)
	check(t, c.WipeDisk(3))
	check(t, c.Restart(3))
	empty := line(3)
	localtest.Eventually(t, func(ctx context.Context) error {
		_, err := empty.Describe(ctx)
		return err
	})

	c.Kill(3)
	check(t, errors.Join(c.DropSyncMarker(1), c.DropSyncMarker(2), c.Restart(1, 2)))
	localtest.Eventually(t, line(1).Vouch)
}

func TestARestoredDoorThatKnowsNothingGivesNoIDFromTheGap(t *testing.T) {
	old, r := backedUpCluster(t, nil)
	old.Kill(1)
	c := localtest.Start(t, localcluster.Options{Replicas: 3, Restore: r})
	c.Kill(c.Servers()...)
	check(t, c.WipeDisk(1))
	check(t, c.Restart(1))
	localtest.Eventually(t, func(ctx context.Context) error {
		if c.States(ctx, 1)[0] == nil {
			return errors.New("it is not up")
		}
		return nil
	})
	credentials, err := c.Authority.Issue(identity.Terminal(domain.Terminal(1, 1)))
	check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if payer, err := client.Dial(ctx, client.Config{Servers: c.Config.Doors()[:1], TLS: credentials.ClientTLS()}); err == nil {
		defer payer.Close()
		if id := payer.NewID(client.Transfer(1, 2, 1, "EUR")); domain.IDTime(id.Time).Generation() == 0 {
			t.Errorf("it gave the time %d, which is in the gap", id.Time)
		}
	}
}

func TestAFollowerOfTheFeedIsToldOfARestoreAndCanGoOn(t *testing.T) {
	old, r := backedUpCluster(t, nil)
	terms := client.Transfer(1, 2, 1, "EUR")
	pay := func(payer *client.Client) client.PaymentID {
		p, err := payer.Pay(t.Context(), payer.NewID(terms), terms)
		check(t, err)
		return p.ID
	}
	shop := localtest.Dial(t, old, "1.1", client.Config{})
	inBackup, err := shop.Feed(t.Context(), "", 0)
	check(t, err)
	pay(shop)
	lost, err := shop.Feed(t.Context(), inBackup.Cursor, 0)
	check(t, err)
	old.Kill(1)

	shop = localtest.Dial(t, localtest.Start(t, localcluster.Options{Replicas: 1, Restore: r}), "1.1", client.Config{})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	want, seen := pay(shop), 0
	for page, err := range shop.Follow(ctx, inBackup.Cursor) {
		check(t, err)
		for _, posting := range page.Postings {
			if posting.Payment == want && posting.Amount > 0 {
				seen++
				want = pay(shop)
			}
		}
		if seen == 5 {
			break
		}
	}
	for _, err := range shop.Follow(ctx, lost.Cursor) {
		if !errors.Is(err, client.Lost) {
			t.Errorf("following from a lost cursor gave error %v", err)
		}
		break
	}
}

// The first cluster's list is lost, so the second's servers never hear of its revocation.
func TestASecondRestoreKeepsOutThoseWhomTheFirstDid(t *testing.T) {
	old, r := backedUpCluster(t, nil)
	stolen := localtest.Enrol(t, old, "1.2")
	check(t, localtest.Operator(t, old).Revoke(t.Context(), client.Terminal{Member: 1, Number: 2}))
	check(t, old.WipeDisk(1))
	second := localtest.Start(t, localcluster.Options{Replicas: 1, Restore: r})
	second.Kill(1)
	r.Replaces = second.Dir
	if third := localtest.Start(t, localcluster.Options{Replicas: 1, Restore: r}); readsAccount(t.Context(), third, stolen) == nil {
		t.Error("the revoked terminal was served")
	}
}

func TestASecondRestoreLetsInThoseWhomTheFirstDid(t *testing.T) {
	c, r := backedUpCluster(t, nil)
	honest := localtest.Enrol(t, c, "1.1")
	for range 2 {
		c.Kill(1)
		r.Replaces = c.Dir
		c = localtest.Start(t, localcluster.Options{Replicas: 1, Restore: r})
		localtest.Admit(t, c)
		localtest.Eventually(t, func(ctx context.Context) error { return readsAccount(ctx, c, honest) })
	}
}

// Of the two servers that have the revocation, one loses its disk, and the other's goes back.
func TestAMajorityOfListsIsNotTakenForWhole(t *testing.T) {
	old, r := backedUpClusterOf(t, localcluster.Options{Replicas: 3})
	stolen := localtest.Enrol(t, old, "1.2")
	old.Kill(2, 3)
	check(t, old.CopyDisk(2))
	check(t, old.Restart(2))
	check(t, old.WaitReady(t.Context()))
	check(t, localtest.Operator(t, old).Revoke(t.Context(), client.Terminal{Member: 1, Number: 2}))
	check(t, old.WipeDisk(1))
	check(t, old.RollBackDisk(2))
	check(t, os.RemoveAll(registerOf(old)))
	if c := localtest.Start(t, localcluster.Options{Replicas: 1, Restore: r}); readsAccount(t.Context(), c, stolen) == nil {
		t.Error("the revoked terminal was served")
	}
}

func TestTerminalsCanBeLetInAmongTheLastGenerations(t *testing.T) {
	old, r := backedUpCluster(t, nil)
	honest := localtest.Enrol(t, old, "1.1")
	old.Kill(1)
	c := localtest.Start(t, localcluster.Options{Replicas: 1, Restore: provision.Restore{Backup: r.Backup, Generation: domain.LastSpareGeneration, Authority: old.AuthorityDir()}})
	if output, err := exec.Command(c.Binary, "activate", "--dir", c.Dir, "--revoked", filepath.Join(old.DataDir(1), backup.RevokedFile)).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	localtest.Eventually(t, func(ctx context.Context) error { return readsAccount(ctx, c, honest) })
}

// restoreWithoutLists returns a cluster that keeps out an operator and a terminal of the one before, and their folders there.
// The terminal was revoked, but not through the folder.
func restoreWithoutLists(t *testing.T) (c *localcluster.Cluster, operator, stolen string) {
	old, r := backedUpCluster(t, nil)
	stolen = localtest.Enrol(t, old, "1.2")
	check(t, localtest.Operator(t, old).Revoke(t.Context(), client.Terminal{Member: 1, Number: 2}))
	check(t, old.WipeDisk(1))
	check(t, os.RemoveAll(registerOf(old)))
	return localtest.Start(t, localcluster.Options{Replicas: 1, Restore: r}), old.OperatorDir(), stolen
}

func TestAnOperatorWhoIsKeptOutGetsNoProfile(t *testing.T) {
	c, earlier, _ := restoreWithoutLists(t)
	for dir, want := range map[string]int{c.OperatorDir(): http.StatusOK, earlier: http.StatusForbidden} {
		credentials, err := client.LoadCredentials(dir)
		check(t, err)
		caller := http.Client{Transport: &http.Transport{TLSClientConfig: credentials}}
		answer, err := caller.Get("https://" + c.Config.Server(1).Monitor + "/debug/pprof/heap")
		check(t, err)
		answer.Body.Close()
		if answer.StatusCode != want {
			t.Errorf("the operator in %s got status %d, want %d", dir, answer.StatusCode, want)
		}
	}
}

// A renewal is for the same key, which the thief has, and a certificate is no secret.
func TestARenewalDoesNotLetInThoseWhoAreKeptOut(t *testing.T) {
	shorttest.Skip(t)
	c, _, stolen := restoreWithoutLists(t)
	renewed := filepath.Join(c.Dir, "terminals", filepath.Base(stolen))
	if output, err := exec.Command(c.Binary, "renew", "--terminals", "--dir", c.Dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	if readsAccount(t.Context(), c, renewed) == nil {
		t.Error("the revoked terminal was served")
	}
	localtest.Eventually(t, func(ctx context.Context) error { return readsAccount(ctx, c, c.OperatorDir()) })
}

func TestEnrollingAKeyAgainDoesNotLetItInWhileItIsKeptOut(t *testing.T) {
	for _, lost := range []string{"the disk", "the terminal's folder", "the cluster's folder"} {
		t.Run(lost, func(t *testing.T) {
			old, r := backedUpCluster(t, nil)
			till := t.TempDir()
			request, err := identity.Request(till)
			check(t, err)
			enrol := func(c *localcluster.Cluster) {
				who := identity.Identity{Role: identity.RoleTerminal, Terminal: domain.Terminal(1, 2)}
				check(t, c.EnrolRequest(who, request))
				for _, file := range []string{"ca.pem", "cert.pem"} {
					check(t, os.Rename(filepath.Join(c.TerminalDir(who.Terminal), file), filepath.Join(till, file)))
				}
				check(t, c.EnrolRequest(who, request)) // for the folder to keep
			}
			enrol(old)
			check(t, localtest.Operator(t, old).Revoke(t.Context(), client.Terminal{Member: 1, Number: 2}))
			check(t, old.WipeDisk(1))
			check(t, os.RemoveAll(registerOf(old)))
			switch lost {
			case "the terminal's folder":
				check(t, os.RemoveAll(old.TerminalDir(domain.Terminal(1, 2))))
			case "the cluster's folder":
				r = provision.Restore{Backup: r.Backup, Generation: 5, Authority: old.AuthorityDir()}
			}
			c := localtest.Start(t, localcluster.Options{Replicas: 1, Restore: r})
			enrol(c)
			if readsAccount(t.Context(), c, till) == nil {
				t.Error("the revoked key was served")
			}
			check(t, c.AddRevoked())
			_, err = c.Activate(t.Context(), identity.Operator(1).Terminal)
			check(t, err)
			localtest.Eventually(t, func(ctx context.Context) error { return readsAccount(ctx, c, till) })
		})
	}
}

// A restored shard knows only its backup's revocations until it is activated, and serves operators meanwhile.
func TestARevocationHoldsWhileTheSameServersAreRestoredAgain(t *testing.T) {
	old, r := backedUpCluster(t, nil)
	old.Kill(1)
	c := localtest.Start(t, localcluster.Options{Replicas: 1, Restore: r})
	check(t, c.Enrol(identity.Operator(2)))
	run := func(arguments ...string) {
		if output, err := exec.Command(c.Binary, arguments...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
	}
	run("revoke", "0.2", "--cluster", c.Dir)
	check(t, c.WipeDisk(1))
	check(t, c.DropSyncMarker(1))
	run("restore", "--bundle", c.Bundle(1), "--from", r.Backup)
	check(t, c.Restart(1))
	check(t, c.WaitReady(t.Context()))

	credentials, err := client.LoadCredentials(c.TerminalDir(identity.Operator(2).Terminal))
	check(t, err)
	thief, err := client.Dial(t.Context(), client.Config{Servers: c.Config.Doors(), TLS: credentials})
	if err == nil {
		defer thief.Close()
		_, err = thief.Survey(t.Context(), 0, 1)
	}
	if !errors.Is(err, client.Revoked) {
		t.Errorf("the revoked operator got error %v", err)
	}
}

// Server 1 has an empty disk, which it cannot fill while server 2 is down. So it cannot tell that earlier terminals have been let in.
func TestAVoterLeavesADoorThatCannotLetItListen(t *testing.T) {
	old, r := backedUpCluster(t, nil)
	credentials, err := client.LoadCredentials(localtest.Enrol(t, old, "1.1"))
	check(t, err)
	old.Kill(1)
	c := localtest.Start(t, localcluster.Options{Replicas: 3, Restore: r})
	localtest.Admit(t, c)
	dial := func(config client.Config, doors ...domain.MachineID) (*client.Client, error) {
		config.TLS, config.OnlyThese, config.NoStandby = credentials, true, true
		config.First = c.Config.Server(doors[0]).Door
		for _, id := range doors {
			config.Servers = append(config.Servers, c.Config.Server(id).Door)
		}
		return client.Dial(t.Context(), config)
	}
	terminal, err := dial(client.Config{}, 3)
	check(t, err)
	_, err = terminal.Account(t.Context(), 1)
	check(t, err)
	terminal.Close()
	c.Kill(2)
	check(t, c.WipeDisk(1))
	check(t, c.Restart(1))
	terminal, err = dial(client.Config{}, 1)
	check(t, err)
	terminal.Close()

	voter, err := dial(client.Config{Listen: true}, 1, 3)
	check(t, err)
	defer voter.Close()
	if at := voter.Server(); at != 3 {
		t.Errorf("the voter listens at server %d", at)
	}
}

func TestALocalClusterIsRestoredAlthoughItsFirstOperatorIsRevoked(t *testing.T) {
	old, r := backedUpCluster(t, nil)
	honest := localtest.Enrol(t, old, "1.1")
	check(t, old.Enrol(identity.Operator(2)))
	if output, err := exec.Command(old.Binary, "revoke", "0.1", "--as", "0.2", "--cluster", old.Dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	old.Kill(1)
	c := localtest.Start(t, localcluster.Options{Replicas: 1, Restore: r})
	localtest.Admit(t, c)
	localtest.Eventually(t, func(ctx context.Context) error { return readsAccount(ctx, c, honest) })
}
