package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	rand "github.com/tollgate-clearing/tollgate/internal/base/randtest"
	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// The test finds wrong answers about old ids on real servers. It is off because it is slow; no gain was measured. Turn it
// on after changing the floor, segments or the archive, which journal/history.md is about.
var (
	runAgeing = flag.Bool("ageing", false, "run TestAgeing")
	ageingFor = flag.Duration("ageing-for", 30*time.Second, "how long TestAgeing injects faults")
)

const (
	ageingWindow   = 2 * time.Second
	longestTimeout = 12 * time.Second
	// Members 1 and 2 each own this many accounts, and pay each other. Member 3 votes, and member 4 is a stranger.
	accountsEach = 8
)

// An ageing has clients call about ids of every age, while servers and the archive fail.
// It records what they were told, which ageing_check_test.go then checks.
type ageing struct {
	*turmoil
	archive         string
	payers          [2]*client.Client
	voter, stranger *client.Client

	// These are guarded by the turmoil's mutex.
	payments []*agedPayment
	readings []reading
	faults   map[string]int
}

type agedPayment struct {
	id     client.PaymentID
	terms  client.Terms
	payer  *client.Client
	digest []byte // once the voter has seen it
	calls  []agedCall
}

type agedCall struct {
	kind       string
	start, end time.Time
	told       client.Payment
	err        error
}

// A reading is a member's whole feed, or an account's statement, oldest first.
type reading struct {
	member  int
	account uint64 // zero for a feed
	// from and until are zero, unless a statement is for a range of dates.
	from, until time.Time
	start       time.Time
	postings    []client.Posting
}

func TestAgeing(t *testing.T) {
	shorttest.Skip(t)
	if !*runAgeing {
		t.Skip("it is slow: give -ageing")
	}
	a := startAgeing(t)
	running, stop := context.WithTimeout(t.Context(), *ageingFor)
	defer stop()
	var workers sync.WaitGroup
	repeat := func(copies int, pause time.Duration, work func()) {
		for range copies {
			workers.Go(func() {
				for ; running.Err() == nil; time.Sleep(rand.N(2 * pause)) {
					work()
				}
			})
		}
	}
	repeat(8, 20*time.Millisecond, a.begin)
	repeat(24, 10*time.Millisecond, a.revisit)
	repeat(4, 200*time.Millisecond, func() { a.readAtRandom(running) })
	repeat(1, time.Second, func() { a.audit(running) })
	repeat(1, 3*time.Second, a.takeBackup)
	repeat(1, 3*time.Second, a.harmArchive)
	for shard := range domain.ShardID(a.Topology.Shards()) {
		repeat(1, time.Second, func() { a.harmShard(shard) })
	}
	following, stopFollowing := context.WithCancel(t.Context())
	var followers sync.WaitGroup
	for member := range a.payers {
		followers.Go(func() { a.follow(following, member) })
	}
	workers.Wait()
	ready := a.WaitReady(t.Context())
	time.Sleep(longestTimeout + 5*time.Second) // by when every payment must be decided, though nobody comes back to it
	stopFollowing()
	followers.Wait()
	noError(t, ready)

	outcomes := a.readOutcomes(a.operator)
	a.checkCalls(outcomes)
	a.checkReadings(outcomes)
	a.checkCoverage(outcomes)
	if output, err := a.command("audit", "--full"); err != nil {
		t.Errorf("the full audit: %v\n%s", err, output)
	}
	if a.Sum(t.Context(), "diverged") != 0 {
		t.Error("a replica's checksum differed")
	}
	a.checkRestore(outcomes)
}

func startAgeing(t *testing.T) *ageing {
	limits := domain.DefaultLimits()
	limits.Shard.Window = ageingWindow
	limits.Shard.SegmentRows = 200
	limits.Budget.TerminalKeptBytes = limits.Budget.GatewayKeptBytes
	place := clusterfile.Place{Name: "folder", Address: filepath.Join(t.TempDir(), "archive"), Replicated: true}
	noError(t, os.Mkdir(place.Address, 0o700))
	archive := clusterfile.Archive{Places: []clusterfile.Place{place}, KeepBytes: 64 << 10, KeepFor: time.Hour}
	c := localtest.Start(t, localcluster.Options{Shards: 2, Partitionable: true, Limits: &limits, Archive: &archive})
	localtest.Open(t, c,
		client.AccountRun{First: 1, Count: accountsEach, Owner: 1, Currency: "EUR", Floor: -1e9},
		client.AccountRun{First: 1 + accountsEach, Count: accountsEach, Owner: 2, Currency: "EUR", Floor: -1e9})
	dial := func(name string) *client.Client { return localtest.Dial(t, c, name, client.Config{}) }
	return &ageing{turmoil: &turmoil{Cluster: c, t: t, operator: localtest.Operator(t, c)}, archive: place.Address,
		payers: [2]*client.Client{dial("1.1"), dial("2.1")}, voter: dial("3.1"), stranger: dial("4.1"), faults: map[string]int{}}
}

// call records one call. Some are abandoned, at whatever point they have reached.
func (a *ageing) call(p *agedPayment, kind string, do func(context.Context) (client.Payment, error)) client.Payment {
	ctx, cancel := context.WithTimeout(a.t.Context(), time.Duration(1+rand.N(40))*time.Duration(1+rand.N(40))*time.Millisecond)
	defer cancel()
	c := agedCall{kind: kind, start: time.Now()}
	c.told, c.err = do(ctx)
	c.end = time.Now()
	a.record(func() { p.calls = append(p.calls, c) })
	return c.told
}

// begin makes an id. Some wait for a vote or a capture, for several windows, and some are not sent until they are revisited.
func (a *ageing) begin() {
	member, accounts := rand.N(2), rand.Perm(2*accountsEach)
	from := uint64(1 + member*accountsEach + rand.N(accountsEach))
	accounts = slices.DeleteFunc(accounts, func(i int) bool { return uint64(1+i) == from })
	p := &agedPayment{payer: a.payers[member], terms: client.Transfer(from, uint64(1+accounts[0]), 1+rand.Int64N(1000), "EUR")}
	p.terms.VoteTimeout = longestTimeout
	p.terms.VoteLater = rand.N(5) == 0
	if rand.N(5) == 0 {
		p.terms.Voters = []client.Terminal{a.voter.Self()}
	}
	p.id = p.payer.NewID(p.terms)
	a.record(func() { a.payments = append(a.payments, p) })
	if rand.N(8) != 0 {
		a.call(p, "propose", func(ctx context.Context) (client.Payment, error) { return p.payer.Propose(ctx, p.id, p.terms) })
	}
}

// revisit makes any call about any id. Half of them are from around the floor.
func (a *ageing) revisit() {
	var p *agedPayment
	var digest []byte
	a.record(func() {
		among := a.payments
		if rand.N(2) == 0 {
			among = among[max(0, len(among)-1500):]
		}
		if len(among) > 0 {
			p = among[rand.N(len(among))]
			digest = p.digest
		}
	})
	if p == nil {
		return
	}
	switch rand.N(8) {
	case 0, 1:
		a.call(p, "propose", func(ctx context.Context) (client.Payment, error) { return p.payer.Propose(ctx, p.id, p.terms) })
	case 2:
		a.call(p, "cancel", func(ctx context.Context) (client.Payment, error) { return p.payer.Cancel(ctx, p.id) })
	case 3:
		a.call(p, "status", func(ctx context.Context) (client.Payment, error) { return p.payer.Status(ctx, p.id) })
	case 4:
		a.call(p, "stranger", func(ctx context.Context) (client.Payment, error) { return a.stranger.Explain(ctx, p.id) })
	case 5:
		a.call(p, "capture", func(ctx context.Context) (client.Payment, error) { return p.payer.Capture(ctx, p.id) })
	default:
		a.voteOrReuse(p, digest)
	}
}

func (a *ageing) voteOrReuse(p *agedPayment, digest []byte) {
	if len(p.terms.Voters) == 0 {
		status := a.call(p, "status", func(ctx context.Context) (client.Payment, error) { return p.payer.Status(ctx, p.id) })
		if status.Committed() {
			other := p.terms
			other.Memo = "other terms"
			a.call(p, "reuse", func(ctx context.Context) (client.Payment, error) { return p.payer.Propose(ctx, p.id, other) })
		}
		return
	}
	if digest == nil {
		seen := a.call(p, "voter", func(ctx context.Context) (client.Payment, error) { return a.voter.Explain(ctx, p.id) })
		if seen.Detail == nil {
			return
		}
		digest = seen.Detail.Digest
		a.record(func() { p.digest = digest })
	}
	yes := rand.N(3) != 0
	a.call(p, map[bool]string{true: "yes", false: "no"}[yes], func(ctx context.Context) (client.Payment, error) { return a.voter.Cast(ctx, p.id, digest, yes) })
}

func (a *ageing) readAtRandom(ctx context.Context) {
	r := reading{member: rand.N(2)}
	if rand.N(3) != 0 {
		r.account = uint64(1 + r.member*accountsEach + rand.N(accountsEach))
	}
	if r.account != 0 && rand.N(2) == 0 {
		r.from = time.Now().Add(-rand.N(*ageingFor))
		r.until = r.from.Add(time.Second + rand.N(10*time.Second))
	}
	r, err := a.read(ctx, r, uint32(20+rand.N(180)))
	if err == nil {
		a.record(func() { a.readings = append(a.readings, r) })
	} else if ctx.Err() == nil {
		a.t.Errorf("member %d could not read account %d: %v", r.member+1, r.account, err)
	}
}

// follow has one stream through the whole run. In the end it must have everything, so it counts as a reading that began then.
func (a *ageing) follow(ctx context.Context, member int) {
	r := reading{member: member}
	for page, err := range a.payers[member].Follow(ctx, "") {
		if err != nil && ctx.Err() == nil {
			a.t.Errorf("member %d could not follow its feed: %v", member+1, err)
		}
		r.postings = append(r.postings, page.Postings...)
	}
	r.start = time.Now()
	a.record(func() { a.readings = append(a.readings, r) })
}

// read keeps its cursor through any outage.
func (a *ageing) read(ctx context.Context, r reading, limit uint32) (reading, error) {
	r.start = time.Now()
	for last := (client.Page{More: true}); last.More; {
		var page client.Page
		var err error
		if r.account == 0 {
			page, err = a.payers[r.member].Feed(ctx, last.Cursor, limit)
		} else {
			page, err = a.payers[r.member].StatementBetween(ctx, r.account, r.from, r.until, last.Cursor, limit)
		}
		if passes(err) && ctx.Err() == nil {
			continue
		}
		if err != nil {
			return r, err
		}
		r.postings = append(r.postings, page.Postings...)
		last = page
	}
	if r.account != 0 {
		slices.Reverse(r.postings)
	}
	return r, nil
}

// passes reports whether an error says only that the caller should ask again.
func passes(err error) bool {
	return slices.ContainsFunc([]error{client.ErrUnknown, client.Unavailable, client.Overloaded, client.Quota}, func(e error) bool { return errors.Is(err, e) })
}

// takeBackup builds on the last one.
func (a *ageing) takeBackup() {
	dir := filepath.Join(filepath.Dir(a.archive), "backup")
	if _, err := a.command("backup", dir); err == nil {
		a.note("backup")
	}
}

func (a *ageing) note(fault string) { a.record(func() { a.faults[fault]++ }) }

// harmShard waits for readiness after a wipe, as an operator must. Only the first replica's segments rot.
func (a *ageing) harmShard(shard domain.ShardID) {
	replicas := a.Topology.MachinesOf(shard)
	id, lasts := replicas[rand.N(len(replicas))], rand.N(4*time.Second)
	faults := []string{"pause", "isolate", "kill", "kill all", "wipe", "rot"}
	fault := faults[rand.N(len(faults))]
	var err error
	switch fault {
	case "pause":
		a.Freeze(id)
		time.Sleep(lasts)
		a.Thaw(id)
	case "isolate":
		a.Isolate(id)
		time.Sleep(lasts)
		a.Reconnect(id, slices.DeleteFunc(a.Servers(), func(other domain.MachineID) bool { return other == id })...)
	case "kill":
		a.Kill(id)
		time.Sleep(lasts)
		err = a.Restart(id)
	case "kill all":
		a.Kill(replicas...)
		err = a.Restart(replicas...)
	case "wipe":
		err = errors.Join(a.WaitShard(a.t.Context(), shard), a.WipeDisk(id), a.Restart(id), a.WaitShard(a.t.Context(), shard))
	case "rot":
		for _, path := range segmentsIn(filepath.Join(a.DataDir(replicas[0]), history.Folder)) {
			invert(path, rand.Uint32())
		}
	}
	if err != nil {
		a.t.Errorf("%s of server %d: %v", fault, id, err)
	}
	a.note(fault)
}

// harmArchive undoes what it does, since the archive has the only copy of most segments.
func (a *ageing) harmArchive() {
	lasts := rand.N(4 * time.Second)
	if rand.N(2) == 0 {
		a.note("archive away")
		err := os.Rename(a.archive, a.archive+".away")
		time.Sleep(lasts)
		if err := errors.Join(err, os.Rename(a.archive+".away", a.archive)); err != nil {
			a.t.Error(err)
		}
		return
	}
	a.note("archive corrupt")
	paths, where := segmentsIn(a.archive), rand.Uint32()
	for _, pause := range []time.Duration{lasts, 0} {
		for _, path := range paths {
			invert(path, where)
		}
		time.Sleep(pause)
	}
}

func segmentsIn(folder string) (paths []string) {
	_ = filepath.WalkDir(folder, func(path string, _ fs.DirEntry, _ error) error { // servers remove files meanwhile
		if strings.HasSuffix(path, ".seg") {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

// invert changes one byte of a file, if that is still there.
func invert(path string, where uint32) {
	data, err := os.ReadFile(path)
	if err != nil || len(data) == 0 {
		return
	}
	if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
		at := int(where) % len(data)
		_, _ = file.WriteAt([]byte{^data[at]}, int64(at))
		_ = file.Close()
	}
}

// checkRestore takes a last backup, and wants every outcome from a cluster that has only that and the archive.
func (a *ageing) checkRestore(outcomes map[client.PaymentID]client.Payment) {
	t, dir := a.t, filepath.Join(filepath.Dir(a.archive), "backup")
	for _, args := range [][]string{{"backup", dir}, {"backup", "verify", dir}} {
		if output, err := a.command(args...); err != nil {
			t.Fatalf("%v: %v\n%s", args, err, output)
		}
	}
	a.Kill(a.Servers()...)
	c := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 1, Archive: &a.Config.Archive, Restore: provision.Restore{Backup: dir, Replaces: a.Dir}})
	for id, restored := range a.readOutcomes(localtest.Operator(t, c)) {
		if !sameOutcome(restored, outcomes[id]) {
			t.Fatalf("payment %s was %s, and is restored as %s", id, outcomeOf(outcomes[id]), outcomeOf(restored))
		}
	}
	if output, err := a.command("audit", "--full", "--cluster", c.Dir); err != nil {
		t.Errorf("the audit of the restored cluster: %v\n%s", err, output)
	}
}

func (c agedCall) String() string {
	return fmt.Sprintf("\n  %s to %s: %s got %s, %v", c.start.Format(time.StampMilli), c.end.Format(time.StampMilli), c.kind, outcomeOf(c.told), c.err)
}
