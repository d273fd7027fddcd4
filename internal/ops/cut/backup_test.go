package cut_test

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/ops/cut/cuttest"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

var alice, bob = domain.Terminal(1, 1), domain.Terminal(1, 2)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func refuses(t *testing.T, err error, phrase string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), phrase) {
		t.Fatalf("got error %v, want one that says %q", err, phrase)
	}
}

// busy returns two shards with payments at every stage of their way.
func busy(t *testing.T) *shardtest.Cluster {
	c := shardtest.New(t, 2)
	from, to := c.Account(0, 1), c.Account(1, 1)
	c.Open(from, shardtest.Euros(1, 100))
	c.Open(to, shardtest.Euros(1, 0))
	for n := range uint64(20) {
		c.Call(shardtest.Transfer(alice, n, from, to, 1))
		c.Deliver(shardtest.Link{From: domain.ShardID(n % 2), To: domain.ShardID(1 - n%2)})
	}
	return c
}

func take(t *testing.T, c *shardtest.Cluster) (dir string) {
	dir = t.TempDir()
	taken, _ := cuttest.New(c.Rows(), 1)
	_, err := taken.BackUp(t.Context(), dir)
	check(t, err)
	return dir
}

// takeAsNext backs up with the next release, which has this one's version and the trial version.
func takeAsNext(t *testing.T, c *shardtest.Cluster) (string, *backup.Manifest) {
	defer func(this version.Release) { version.This = this }(version.This)
	version.This = version.This.Next()
	dir := t.TempDir()
	taken, _ := cuttest.New(c.Rows(), 1)
	m, err := taken.BackUp(t.Context(), dir)
	check(t, err)
	return dir, m
}

func newCluster(t *testing.T, shards int) *clusterfile.Config {
	config, err := clusterfile.New(clusterfile.Layout{Shards: shards, Replicas: 1, Hosts: []clusterfile.Host{{Name: "localhost"}}, Port: clusterfile.DefaultPort})
	check(t, err)
	return config
}

// adopt returns the file of a cluster that is to start from a backup.
func adopt(t *testing.T, dir string, generation domain.Generation) *clusterfile.Config {
	m, err := backup.Verify(dir)
	check(t, err)
	config := newCluster(t, 2)
	config.Restore = &clusterfile.Restore{Backup: m.ID, FirstGeneration: generation}
	return config
}

func restore(t *testing.T, dir string, config *clusterfile.Config) []rows.Memory {
	disks := []rows.Memory{{}, {}}
	for shard, disk := range disks {
		part, err := backup.PartFor(dir, config, domain.ShardID(shard))
		check(t, err)
		check(t, backup.Fill(config, domain.ShardID(shard), part, disk, nil))
	}
	return disks
}

func activate(c *shardtest.Cluster, generation domain.Generation) (problem *domain.Problem) {
	for to := range domain.ShardID(c.Topology.Shards()) {
		answer := c.Call(call.Call{Caller: shardtest.Operator, Request: &call.Activate{OnShard: call.OnShard{To: to}, Generation: generation}})
		problem, _ = answer.(*domain.Problem)
	}
	return problem
}

func TestAGuardOutlastsARestore(t *testing.T) {
	lost := shardtest.New(t, 2)
	payer, payee, guarded := lost.Account(0, 1), lost.Account(0, 2), lost.Account(1, 1)
	lost.Open(payer, shardtest.Euros(1, 100))
	lost.Open(payee, shardtest.Euros(1, 0))
	settings := shardtest.Euros(2, 0)
	settings.Floor = -5 // which the audit works out from the row that a guard shares
	lost.Open(guarded, settings)
	lost.Call(call.Call{Caller: domain.Terminal(2, 1), Request: &call.SetGuard{OnAccount: call.OnAccount{Account: guarded}, Guarded: true}})
	dir := take(t, lost)
	c := shardtest.Load(t, restore(t, dir, adopt(t, dir, 1)))
	if problem := activate(c, 1); problem != nil {
		t.Fatal(problem)
	}
	authorise := shardtest.Transfer(alice, 1, payer, payee, 2)
	terms := &authorise.Request.(*call.Pay).Terms
	terms.Legs[1].Amount = 1
	terms.Legs = append(terms.Legs, domain.Leg{Account: guarded, Amount: 1, Currency: settings.Currency})
	terms.CaptureWithin = domain.MaxCaptureWithin
	c.Call(authorise)
	c.Flow()
	if p := c.Shard(0).Coordinator.Find(authorise.Request.(*call.Pay).ID); p.State != domain.Aborted || p.Account != guarded {
		t.Errorf("a stranger's authorisation is %+v", p.Outcome)
	}
	if r := cuttest.Audit(c.Rows()); !r.Passed() {
		t.Error(r)
	}
}

func TestRestoredClusterFinishesWhatWasOpen(t *testing.T) {
	dir := take(t, busy(t))
	c := shardtest.Load(t, restore(t, dir, adopt(t, dir, 1)))
	if r := cuttest.Audit(c.Rows()); !r.Passed() || r.Payments != 20 || r.Postings == 41 {
		t.Fatalf("as restored:\n%s", r)
	}
	c.Flow()
	if problem := activate(c, 1); problem != nil {
		t.Fatal(problem)
	}
	c.Flow()
	if r := cuttest.Audit(c.Rows()); !r.Passed() || r.Committed != 20 || r.Postings != 41 {
		t.Fatalf("once the links have delivered:\n%s", r)
	}
}

func TestNoTokenIsIssuedTwice(t *testing.T) {
	door := call.OnResource{Resource: domain.Resource{Owner: 1, Name: "door"}}
	var serial domain.Serial
	acquire := func(c *shardtest.Cluster, who domain.TerminalID) *domain.Lease {
		serial++
		return c.Call(call.Call{Caller: who, Request: &call.Acquire{OnResource: door, Ticket: 1, Serial: serial, WaitLimit: time.Hour}}).(*domain.Standing).Lease
	}
	lost := busy(t)
	held := acquire(lost, alice)
	acquire(lost, bob)
	dir := take(t, lost)
	lost.Advance(domain.DefaultLease)
	last := acquire(lost, bob).Token

	for generation := range domain.Generation(2) { // the cluster that was restored is lost too
		config := adopt(t, dir, generation+1)
		disks := restore(t, dir, config)
		for shard, again := range restore(t, dir, config) {
			if !maps.EqualFunc(disks[shard], again, bytes.Equal) {
				t.Fatalf("two replicas of shard %d start from different rows", shard)
			}
		}
		c := shardtest.Load(t, disks)
		activate(c, generation+1)
		answer := c.Call(call.Call{Caller: alice, Request: &call.Renew{OnResource: door, Token: held.Token}})
		if p, ok := answer.(*domain.Problem); !ok || p.Reason != domain.StaleToken {
			t.Fatalf("a lease that has had a successor is current again: %+v", answer)
		}
		lease := acquire(c, alice)
		if lease == nil || lease.Token <= last {
			t.Fatalf("got %+v after token %d", lease, last)
		}
		last = lease.Token
	}
}

func TestBackupGoesOnFromAnotherReplica(t *testing.T) {
	c := busy(t)
	whole, err := backup.Verify(take(t, c))
	check(t, err)
	taken, servers := cuttest.New(c.Rows(), 3)
	servers[0].CallsLeft = 2
	servers[1].CallsLeft = 1
	m, err := taken.BackUp(t.Context(), t.TempDir())
	check(t, err)
	if m.Shards[0] != whole.Shards[0] || m.Shards[0].Rows != int64(len(c.Rows()[0])) {
		t.Fatalf("got %+v from three replicas, and %+v from one", m.Shards[0], whole.Shards[0])
	}

	servers[2].CallsLeft = 1
	dir := t.TempDir()
	_, err = taken.BackUp(t.Context(), dir)
	refuses(t, err, "no replica of shard 0")
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Fatalf("a failed backup left %v", left)
	}
}

func TestDamagedBackupsAreRefused(t *testing.T) {
	c := busy(t)
	replace := func(old, new string) func([]byte) []byte {
		return func(b []byte) []byte { return bytes.Replace(b, []byte(old), []byte(new), 1) }
	}
	for _, test := range []struct {
		file   string
		change func([]byte) []byte // nil removes the file
		phrase string
	}{
		{"manifest.json", nil, "never finished"},
		{"manifest.json", func(b []byte) []byte { return b[:len(b)/2] }, "is damaged"},
		{"manifest.json", replace(`"cut": 1`, `"cut": 2`), "is damaged"},
		{"manifest.json", replace(`"layout": `, `"layout": 9`), "run the release that wrote it"},
		{"shard-1.cut-1.rows.zst", nil, "not complete"},
		{"shard-1.cut-1.rows.zst", func(b []byte) []byte { return b[:len(b)-1] }, "bytes and should have"},
		{"shard-1.cut-1.rows.zst", func(b []byte) []byte { b[len(b)/2] ^= 1; return b }, "is damaged"},
	} {
		dir := take(t, c)
		config, path := adopt(t, dir, 1), filepath.Join(dir, test.file)
		content, err := os.ReadFile(path)
		check(t, err)
		check(t, os.Remove(path))
		if test.change != nil {
			check(t, os.WriteFile(path, test.change(content), 0o600))
		}
		_, err = backup.Verify(dir)
		refuses(t, err, test.phrase)
		_, err = backup.PartFor(dir, config, 1)
		refuses(t, err, test.phrase)
	}
}

func TestABackupOfALaterVersionIsRefusedByName(t *testing.T) {
	c := busy(t)
	c.Version = version.Trial
	c.Apply(1, shard.Entry{})
	dir, _ := takeAsNext(t, c)
	_, err := backup.Verify(dir)
	refuses(t, err, "is at version trial")
	_, err = backup.PartFor(dir, newCluster(t, 2), 0)
	refuses(t, err, "is at version trial")
}

func TestWrongClustersAreRefused(t *testing.T) {
	dir := take(t, busy(t))
	larger := newCluster(t, 3)
	larger.Restore = adopt(t, dir, 1).Restore
	_, err := backup.PartFor(dir, larger, 0)
	refuses(t, err, "--shards 2")
	_, err = backup.PartFor(dir, adopt(t, dir, 0), 0)
	refuses(t, err, "has been used already")
	_, err = backup.PartFor(dir, newCluster(t, 2), 0)
	refuses(t, err, "not made for a restore")
	_, err = backup.PartFor(take(t, shardtest.New(t, 2)), adopt(t, dir, 1), 0)
	refuses(t, err, "give every server that one")

	taken, _ := cuttest.New(busy(t).Rows(), 1)
	_, err = taken.BackUp(t.Context(), dir)
	refuses(t, err, "not before cut 1")
	_, err = taken.BackUp(t.Context(), filepath.Dir(dir))
	refuses(t, err, "not empty")
}

func TestAGenerationThatTheRowsHaveSeenIsRefused(t *testing.T) {
	first := take(t, busy(t))
	c := shardtest.Load(t, restore(t, first, adopt(t, first, 2)))
	for range 2 {
		if problem := activate(c, 2); problem != nil {
			t.Fatal(problem)
		}
	}
	second := take(t, c)
	_, err := backup.PartFor(second, adopt(t, second, 2), 0)
	refuses(t, err, "has been used already")

	c = shardtest.Load(t, restore(t, second, adopt(t, second, 3)))
	for _, generation := range []domain.Generation{0, 1, 2, domain.MaxGeneration + 1} {
		if activate(c, generation) == nil {
			t.Errorf("a backup of generation 2 was activated with %d", generation)
		}
	}
}

// counters stands in for the row of a lease table that has granted for decades.
type counters struct {
	lastToken domain.Token
	arrivals  uint64
}

func (n *counters) Fields(c *codec.Coder) {
	codec.Uint(c, &n.lastToken)
	codec.Uint(c, &n.arrivals)
}

func TestTokensStayWithinTheirGeneration(t *testing.T) {
	disks, last := busy(t).Rows(), domain.MaxGeneration.LastToken()
	for _, disk := range disks {
		disk.Set(rows.Globals.Key('c'), codec.Append([]byte{byte(version.First)}, &counters{lastToken: last - 2}))
	}
	c := shardtest.Load(t, disks)
	door := call.OnResource{Resource: domain.Resource{Owner: 1, Name: "door"}}
	var highest domain.Token
	for ticket := range domain.Ticket(4) { // one holds, and the rest would wait
		c.Call(call.Call{Caller: alice, Request: &call.Acquire{OnResource: door, Ticket: ticket + 1, Serial: 1, WaitLimit: time.Hour}})
	}
	for ticket := range domain.Ticket(4) {
		answer := c.Call(call.Call{Caller: alice, Request: &call.Acquire{OnResource: door, Ticket: ticket + 1, Serial: domain.Serial(ticket + 2), WaitLimit: time.Hour}})
		if standing, ok := answer.(*domain.Standing); ok {
			highest = standing.Lease.Token
		}
		c.Advance(domain.DefaultLease)
	}
	if highest != last || last >= 1<<53 {
		t.Fatalf("the highest token was %d, and the last of the last generation is %d", highest, last)
	}
}

// The shards change version one by one, so a cut can fall before, between or after.
func TestABackupNamesTheVersionsThatItsRowsNeed(t *testing.T) {
	old, next := version.This.Newest, version.Trial
	c := busy(t)
	expect := func(when string, oldest, newest version.Number) {
		t.Helper()
		_, m := takeAsNext(t, c)
		if m.OldestVersion != oldest || m.Version != newest {
			t.Errorf("%s, the manifest names versions %v to %v, and the rows need %v to %v", when, m.OldestVersion, m.Version, oldest, newest)
		}
	}
	expect("before the upgrade", old, old)
	c.Version = next
	c.Apply(0, shard.Entry{})
	expect("with one shard upgraded", old, next)
	c.Apply(1, shard.Entry{})
	expect("with old messages on their way", old, next)
	c.Flow()
	expect("after the upgrade", next, next)
}

func TestNoBackupIsTakenOfMessagesThatAreTooOld(t *testing.T) {
	was := version.This.Newest
	c := busy(t)
	c.Version = version.Trial
	c.Apply(0, shard.Entry{})
	c.Apply(1, shard.Entry{})
	defer func(this version.Release) { version.This = this }(version.This)
	version.This.Oldest = version.Trial
	version.This.Newest = version.Trial
	taken, _ := cuttest.New(c.Rows(), 1)
	_, err := taken.BackUp(t.Context(), t.TempDir())
	refuses(t, err, "is at version "+was.String())
}

func TestABackupWithAShardThatIsTooOldIsRefused(t *testing.T) {
	was := version.This.Newest
	c := busy(t)
	c.Version = version.Trial
	c.Apply(0, shard.Entry{})
	dir, _ := takeAsNext(t, c)
	defer func(this version.Release) { version.This = this }(version.This)
	version.This.Oldest = version.Trial
	version.This.Newest = version.Trial
	_, err := backup.Verify(dir)
	refuses(t, err, "is at version "+was.String())
}

func TestAnAuthorisationIsCapturedInPartAfterARestore(t *testing.T) {
	lost := shardtest.New(t, 2)
	from, to := lost.Account(0, 1), lost.Account(1, 1)
	lost.Open(from, shardtest.Euros(1, 100))
	lost.Open(to, shardtest.Euros(1, 0))
	authorise := shardtest.Transfer(alice, 1, from, to, 100)
	pay := authorise.Request.(*call.Pay)
	pay.Terms.CaptureWithin = domain.MaxCaptureWithin
	lost.Call(authorise)
	lost.Flow()

	dir := take(t, lost)
	c := shardtest.Load(t, restore(t, dir, adopt(t, dir, 1)))
	c.Call(call.Call{Caller: bob, Request: &call.Vote{ID: pay.ID, Yes: true, Amount: 60}})
	c.Flow()
	expect(t, cuttest.Audit(c.Rows()))
	payer, payee := c.Shard(0).Ledger.Account(from), c.Shard(1).Ledger.Account(to)
	if payer.Available() != domain.SumOf(40) || payee.Balance != domain.SumOf(60) || payee.Incoming != (domain.Sum{}) {
		t.Errorf("the payer has %+v, and the payee %+v", payer, payee)
	}
}

// The folder has the backup that the alarm says to restore.
func TestABackupOfShardsThatDisagreeFailsAndLeavesTheEarlierOne(t *testing.T) {
	pay := func(c *shardtest.Cluster, n uint64, amount int64) []rows.Memory {
		c.Call(shardtest.Transfer(alice, n, c.Account(0, 1), c.Account(1, 1), amount))
		c.Flow()
		return c.Rows()
	}
	old, later, forked := busy(t).Rows(), pay(busy(t), 20, 1), pay(busy(t), 20, 2)
	forgetful := busy(t)
	forgetful.Apply(0, shard.Entry{Forgotten: true})
	for name, disks := range map[string][]rows.Memory{
		"the sender is old":        {old[0], later[1]},
		"the receiver is old":      {later[0], old[1]},
		"numbers were given again": {forked[0], later[1]},
		"a shard knows its loss":   forgetful.Rows(),
	} {
		t.Run(name, func(t *testing.T) {
			dir := take(t, busy(t))
			taken, _ := cuttest.New(disks, 1)
			taken.Number++
			_, err := taken.BackUp(t.Context(), dir)
			refuses(t, err, "lost confirmed data")
			m, err := backup.Verify(dir)
			check(t, err)
			if files, _ := filepath.Glob(filepath.Join(dir, "shard-*")); m.Cut == taken.Number || len(files) != 2 {
				t.Errorf("the folder has cut %d, and the files %v", m.Cut, files)
			}
		})
	}
}
