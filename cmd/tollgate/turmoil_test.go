package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	rand "github.com/tollgate-clearing/tollgate/internal/base/randtest"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
)

// The test finds what features do to each other. It is off because it is slow; no gain was measured. Turn it on after
// changing acts, cuts or upgrades. journal/early-bugs.md says what it has found.
var turmoilFor = flag.Duration("turmoil", 0, "how long TestTurmoil injects faults, before its upgrade and again after it")

// A turmoil has features meet that the drills try one at a time: processes that share an identity, the record
// of acts, openings, audits, backups and an upgrade. It records what its clients were told, and checks that.
type turmoil struct {
	*localcluster.Cluster
	t        *testing.T
	operator *client.Client

	mu      sync.Mutex
	changes []delegatesChange
	holds   []hold
	opened  map[uint64]error
	backups []takenBackup
	paid    []client.PaymentID // that committed, in the order in which that was heard
	audits  int
}

// A delegatesChange makes a member, which no other change names, the only delegate of account 1.
type delegatesChange struct {
	member     uint32
	start, end time.Time
	version    uint32
	err        error
}

type hold struct {
	token    uint64
	from, to time.Time
}

type takenBackup struct {
	dir  string
	paid int // how many payments were known to have committed when it began
}

func TestTurmoil(t *testing.T) {
	if *turmoilFor == 0 {
		t.Skip("it is slow: give -turmoil 20s")
	}
	c := localtest.Start(t, localcluster.Options{Shards: 2, Partitionable: true})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 8, Owner: 1, Currency: "EUR", OpeningBalance: 1e9})
	u := &turmoil{Cluster: c, t: t, operator: localtest.Operator(t, c), opened: map[uint64]error{}}

	running, stop := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	repeat := func(work func(context.Context)) {
		workers.Go(func() {
			for running.Err() == nil {
				// Many calls are abandoned, at whatever point they have reached.
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(1+rand.N(50))*time.Duration(1+rand.N(50))*time.Millisecond)
				work(ctx)
				cancel()
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	for range 4 {
		twin := localtest.Dial(t, c, "1.1", client.Config{})
		repeat(func(ctx context.Context) { u.changeDelegates(ctx, twin) })
		repeat(func(ctx context.Context) { u.holdLock(ctx, twin) })
		repeat(func(ctx context.Context) { u.pay(ctx, twin) })
	}
	repeat(u.open)
	repeat(u.audit)
	repeat(u.backUp)

	u.injectFaults()
	u.upgrade()
	u.injectFaults()
	stop()
	workers.Wait()
	noError(t, c.WaitReady(t.Context()))

	u.checkDelegates()
	u.checkHolds()
	u.checkOpenings()
	if output, err := u.command("audit"); err != nil {
		t.Errorf("the last audit: %v\n%s", err, output)
	}
	if c.Sum(t.Context(), "diverged") != 0 {
		t.Error("a replica's checksum differed")
	}
	restored := u.checkBackups()
	t.Logf("%d changes of delegates, %d leases, %d payments, %d openings, %d audits, and %d backups of which %d were restored",
		len(u.changes), len(u.holds), len(u.paid), len(u.opened), u.audits, len(u.backups), restored)
}

func (u *turmoil) record(change func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	change()
}

func (u *turmoil) command(args ...string) ([]byte, error) {
	cmd := exec.Command(localtest.Binary(u.t), args...)
	cmd.Env = append(os.Environ(), "TOLLGATE_CLUSTER="+u.Dir)
	return cmd.CombinedOutput()
}

func (u *turmoil) injectFaults() {
	for end := time.Now().Add(*turmoilFor); time.Now().Before(end); time.Sleep(rand.N(time.Second)) {
		id, lasts := u.Servers()[rand.N(len(u.Servers()))], rand.N(3*time.Second)
		switch rand.N(3) {
		case 0:
			u.Freeze(id)
			time.Sleep(lasts)
			u.Thaw(id)
		case 1:
			u.Isolate(id)
			time.Sleep(lasts)
			u.Heal()
		case 2:
			u.Kill(id)
			time.Sleep(lasts / 3)
			noError(u.t, u.Restart(id))
		}
	}
}

func (u *turmoil) upgrade() {
	u.Install(localcluster.Release{Binary: u.Binary, Flag: "--trial-release"}, u.Servers()...)
	for _, id := range u.Servers() {
		noError(u.t, u.Restart(id))
		noError(u.t, u.WaitReady(u.t.Context()))
	}
	localtest.Eventually(u.t, func(context.Context) error {
		if output, err := u.command("upgrade", "finish"); err != nil || !strings.Contains(string(output), fmt.Sprint("version ", version.Trial)) {
			return errors.Join(fmt.Errorf("it says: %s", output), err)
		}
		return nil
	})
}

func (u *turmoil) changeDelegates(ctx context.Context, owner *client.Client) {
	var place int
	u.record(func() {
		place = len(u.changes)
		u.changes = append(u.changes, delegatesChange{})
	})
	change := delegatesChange{member: uint32(100 + place), start: time.Now()}
	account, err := owner.SetDelegates(ctx, 1, change.member)
	change.end = time.Now()
	change.version = account.DelegatesVersion
	change.err = err
	u.record(func() { u.changes[place] = change })
}

func (u *turmoil) holdLock(ctx context.Context, holder *client.Client) {
	lease, err := holder.Acquire(ctx, client.Resource{Name: "lock"}, client.LeaseOptions{TTL: time.Second, Try: rand.N(4) == 0})
	if err != nil {
		if !errors.Is(err, client.Busy) && !errors.Is(err, client.Unavailable) && !errors.Is(err, client.Overloaded) && !errors.Is(err, client.ErrUnknown) {
			u.t.Errorf("an acquisition was refused: %v", err)
		}
		return
	}
	held := hold{token: lease.Token, from: time.Now()}
	time.Sleep(2 * time.Millisecond)
	held.to = time.Now()
	if lease.Err() == nil {
		u.record(func() { u.holds = append(u.holds, held) })
	}
	lease.Release(ctx)
}

func (u *turmoil) pay(ctx context.Context, payer *client.Client) {
	accounts := rand.Perm(8)
	terms := client.Transfer(uint64(1+accounts[0]), uint64(1+accounts[1]), 1, "EUR")
	if p, _ := payer.Pay(ctx, payer.NewID(terms), terms); p.Committed() {
		u.record(func() { u.paid = append(u.paid, p.ID) })
	}
}

// open gives an account its own number as its balance.
func (u *turmoil) open(ctx context.Context) {
	account := uint64(100 + len(u.opened))
	u.opened[account] = u.operator.OpenAccounts(ctx, client.AccountRun{First: account, Count: 1, Owner: 2, Currency: "EUR", OpeningBalance: int64(account)})
	time.Sleep(20 * time.Millisecond)
}

func (u *turmoil) audit(context.Context) {
	output, err := u.command("audit", "--json")
	if err == nil {
		u.audits++
	} else if slices.Contains(output, '{') && !containsAny(output, `"differences":[]`, `{"error"`) {
		u.t.Errorf("an audit found differences: %s", output)
	}
}

func (u *turmoil) backUp(context.Context) {
	taken := takenBackup{dir: u.t.TempDir()}
	u.record(func() { taken.paid = len(u.paid) })
	if _, err := u.command("backup", taken.dir); err == nil {
		u.backups = append(u.backups, taken)
	}
	time.Sleep(500 * time.Millisecond) // a server keeps only a few cuts, and the audit needs its own
}

// checkDelegates wants one act for each version, from a call that was not refused, and none out of order.
func (u *turmoil) checkDelegates() {
	t := u.t
	account, err := u.operator.Account(t.Context(), 1)
	noError(t, err)
	versionOf := map[uint32]uint32{}
	for count := uint64(0); count < uint64(account.DelegatesVersion); {
		page, err := u.operator.Acts(t.Context(), uint32(u.Topology.ShardOfAccount(1)), client.ByMembers, count)
		noError(t, err)
		if page.Count != uint64(account.DelegatesVersion) {
			t.Fatalf("the delegates are at version %d, and %d changes are on record", account.DelegatesVersion, page.Count)
		}
		for _, act := range page.Acts {
			var member uint32
			_, err := fmt.Sscanf(act.Details["delegates"], "[%d]", &member)
			noError(t, err)
			if versionOf[member] != 0 {
				t.Errorf("one call took effect as versions %d and %d", versionOf[member], act.Number)
			}
			versionOf[member] = uint32(act.Number)
			count = act.Number
		}
	}
	for _, change := range u.changes {
		version := versionOf[change.member]
		if version != change.version && !errors.Is(change.err, client.ErrUnknown) {
			t.Errorf("%+v is on record as version %d", change, version)
		}
		for _, later := range u.changes {
			if later.err == nil && later.start.After(change.end) && later.version <= version {
				t.Fatalf("%+v took effect as version %d, after %+v", change, version, later)
			}
		}
	}
}

func (u *turmoil) checkHolds() {
	slices.SortFunc(u.holds, func(a, b hold) int { return a.from.Compare(b.from) })
	for i := 1; i < len(u.holds); i++ {
		if before, after := u.holds[i-1], u.holds[i]; after.token <= before.token || after.from.Before(before.to) {
			u.t.Errorf("%+v was followed by %+v", before, after)
		}
	}
}

func (u *turmoil) checkOpenings() {
	for account, told := range u.opened {
		page, err := u.operator.Statement(u.t.Context(), account, "", 0)
		open := err == nil && len(page.Postings) == 1 && page.Postings[0].Amount == int64(account) && page.Postings[0].Act != 0
		absent := errors.Is(err, client.UnknownAccount)
		if !open && (told == nil || !absent) || open && told != nil && !errors.Is(told, client.ErrUnknown) {
			u.t.Errorf("opening account %d gave %v, and its statement %+v, %v", account, told, page, err)
		}
	}
}

// checkBackups restores the last few that this release accepts, which were taken just before the upgrade finished.
func (u *turmoil) checkBackups() (restored int) {
	t, replaces := u.t, u.Dir
	var verdicts [][]byte
	for _, taken := range u.backups {
		output, _ := u.command("backup", "verify", taken.dir)
		verdicts = append(verdicts, output)
	}
	highest := u.holds[len(u.holds)-1].token
	u.Kill(u.Servers()...)
	for i, taken := range slices.Backward(u.backups) {
		if restored == 3 || containsAny(verdicts[i], "is at version trial") {
			continue
		}
		restored++
		c := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 1, Restore: provision.Restore{Backup: taken.dir, Replaces: replaces}})
		replaces = c.Dir
		member := localtest.Dial(t, c, "1.1", client.Config{})
		for _, id := range u.paid[max(0, taken.paid-100):taken.paid] {
			if p, err := member.Status(t.Context(), id); !p.Committed() {
				t.Errorf("a payment had committed before a backup, and is restored as %v, %v", p, err)
			}
		}
		lease, err := member.Acquire(t.Context(), client.Resource{Name: "lock"}, client.LeaseOptions{})
		noError(t, err)
		if lease.Token <= highest {
			t.Errorf("token %d came after %d", lease.Token, highest)
		}
		highest = lease.Token
		if output, err := u.command("audit", "--cluster", c.Dir); err != nil {
			t.Errorf("the audit of a restored cluster: %v\n%s", err, output)
		}
	}
	if restored == 0 {
		t.Error("no backup could be restored")
	}
	return restored
}

func containsAny(text []byte, parts ...string) bool {
	return slices.ContainsFunc(parts, func(part string) bool { return bytes.Contains(text, []byte(part)) })
}
