package provision

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/ops/cut/cuttest"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// A tiny cluster has a real folder, and one shard in memory.
type tiny struct {
	*Folder
	shard *shardtest.Cluster
}

// tinyConfig has a door that is closed, and no register.
func tinyConfig() *clusterfile.Config {
	config := must(clusterfile.New(clusterfile.Layout{Shards: 1, Replicas: 1, Hosts: []clusterfile.Host{{Name: "127.0.0.1"}}, Port: 1}))
	config.Archive = clusterfile.Archive{}
	return config
}

func newTiny(t *testing.T) *tiny {
	return &tiny{must(Init(t.TempDir(), tinyConfig())), shardtest.New(t, 1)}
}

func restoreTiny(t *testing.T, r Restore) (*tiny, error) {
	folder, err := InitFromBackup(t.Context(), t.TempDir(), tinyConfig(), r)
	if err != nil {
		return nil, err
	}
	c := &tiny{Folder: must(Open(folder.Dir))}
	c.fill(t, r.Backup)
	if err := c.activate(); (err != nil) != r.Rehearsal {
		t.Fatalf("%+v: activating gave error %v", r, err)
	}
	return c, nil
}

// fill is tollgate restore, on an empty server.
func (c *tiny) fill(t *testing.T, from string) {
	disk := rows.Memory{}
	if err := backup.Fill(c.Config, 0, must(backup.PartFor(from, c.Config, 0)), disk, nil); err != nil {
		t.Fatal(err)
	}
	c.shard = shardtest.Load(t, []rows.Memory{disk})
}

func (c *tiny) activate() error {
	note := ""
	if shard.CatalogueOf(c.shard.Rows()[0]).AwaitsActivation {
		note = endsGap
	}
	generation, err := must(Open(c.Dir)).takeGeneration(note)
	if err != nil {
		return err
	}
	if problem, refused := c.shard.Call(call.Call{Caller: shardtest.Operator, Request: &call.Activate{Generation: generation}}).(*domain.Problem); refused {
		return problem
	}
	return nil
}

// backUp gives its cut a huge number, which must mean nothing to a restore.
func (c *tiny) backUp(t *testing.T) (dir string) {
	taken, _ := cuttest.New(c.shard.Rows(), 1)
	taken.Number = 1 << 62
	taken.Origin = c.Config.Origin()
	dir = t.TempDir()
	must(taken.BackUp(t.Context(), dir))
	return dir
}

// grant returns the token of a new lease, or 0 if it is refused.
func (c *tiny) grant(ticket int) domain.Token {
	c.shard.Advance(domain.DefaultLease)
	acquire := &call.Acquire{OnResource: call.OnResource{Resource: domain.Resource{Owner: 1, Name: "door"}}, Ticket: domain.Ticket(ticket), Serial: domain.Serial(ticket)}
	if standing, ok := c.shard.Call(call.Call{Caller: domain.Terminal(1, 1), Request: acquire}).(*domain.Standing); ok {
		return standing.Lease.Token
	}
	return 0
}

// A careless operator restores any backup, old or new, names any folder as the one
// that ran last, rehearses in between, and restores the same servers again. Whatever is accepted issues higher tokens.
func TestNoSeriesOfRestoresRepeatsAToken(t *testing.T) {
	random, running := rand.New(rand.NewPCG(1, 2)), newTiny(t)
	folders, backups := []string{running.Dir, newTiny(t).Dir}, []string{running.backUp(t)}
	var highest domain.Token
	for step := 1; step <= 20; step++ {
		token := running.grant(step)
		if token <= highest {
			t.Fatalf("generation %d issued token %d after %d", token.Generation(), token, highest)
		}
		highest = token
		backups = append(backups, running.backUp(t))

		from := backups[random.IntN(len(backups))]
		if step%4 == 0 {
			rehearsal := must(restoreTiny(t, Restore{Backup: from, Rehearsal: true}))
			if token := rehearsal.grant(1000); token != 0 {
				t.Fatalf("a rehearsal issued token %d", token)
			}
			folders = append(folders, rehearsal.Dir)
			backups = append(backups, rehearsal.backUp(t))
		}
		for _, folder := range folders {
			if folder == running.Dir {
				continue
			}
			if _, err := restoreTiny(t, Restore{Backup: from, Replaces: folder}); err == nil {
				t.Fatalf("step %d: a cluster that did not run last was replaced", step)
			}
		}
		if must(backup.Verify(from)).Rehearsal { // only the operator's word restores that
			last := running
			running = must(restoreTiny(t, Restore{Backup: from, Generation: must(last.lastTaken("")) + 1}))
			do(t, markReplaced(last.Dir, running.Dir, running.Config))
		} else {
			running = must(restoreTiny(t, Restore{Backup: from, Replaces: running.Dir}))
		}
		folders = append(folders, running.Dir)
		for again := range step % 3 {
			highest = max(highest, running.grant(100+again))
			running.fill(t, from)
			if token := running.grant(200); token != 0 {
				t.Fatalf("a cluster that was restored again issued token %d before it was activated", token)
			}
			if err := running.activate(); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestRestoringWithoutTheLastFolder(t *testing.T) {
	first := newTiny(t)
	second := must(restoreTiny(t, Restore{Backup: first.backUp(t), Generation: 5}))
	from := second.backUp(t)
	if err := os.RemoveAll(second.Dir); err != nil {
		t.Fatal(err)
	}
	for phrase, r := range map[string]Restore{
		"a backup cannot know":    {Backup: from},
		"give either":             {Backup: from, Replaces: first.Dir, Generation: 6},
		"older than the backup's": {Backup: from, Replaces: first.Dir},
		"has been used already":   {Backup: from, Generation: 5},
		"too large for JSON":      {Backup: from, Generation: domain.MaxGeneration + 1},
		"name the backup":         {Generation: 6},
	} {
		if _, err := restoreTiny(t, r); err == nil || !strings.Contains(err.Error(), phrase) {
			t.Errorf("%+v: got error %v, want one that says %q", r, err, phrase)
		}
	}
	if token := must(restoreTiny(t, Restore{Backup: from, Generation: 9})).grant(1); token != 90_000_000_000_001 {
		t.Errorf("generation 9 began with token %d", token)
	}
}

func TestNoTwoCommandsTakeOneGeneration(t *testing.T) {
	folder := newTiny(t).Folder
	var taken sync.Map
	var group sync.WaitGroup
	for range 16 {
		group.Go(func() {
			generation, err := folder.takeGeneration("")
			if err != nil {
				return
			}
			_, twice := taken.LoadOrStore(generation, true)
			if twice {
				t.Errorf("generation %d was taken twice", generation)
			}
		})
	}
	group.Wait()
	if _, ok := taken.Load(domain.Generation(1)); !ok {
		t.Error("nobody took generation 1")
	}
}

// age lets the floor rise as far as it will, and returns it.
func (c *tiny) age() domain.IDTime {
	for range 2 {
		c.shard.Advance(2 * time.Minute)
	}
	return c.catalogue().Floor
}

func (c *tiny) catalogue() *shard.Catalogue { return shard.CatalogueOf(c.shard.Rows()[0]) }

func newAging(t *testing.T) *tiny {
	c, limits := newTiny(t), domain.DefaultLimits().Shard
	limits.Window = time.Minute
	c.shard.SetLimits(limits)
	return c
}

func (c *tiny) closeGap() call.Answer {
	return c.shard.Call(call.Call{Caller: shardtest.Operator, Request: &call.CloseGap{}})
}

func (c *tiny) expectGaps(t *testing.T, when string, want ...domain.Gap) {
	t.Helper()
	if got := c.catalogue().Gaps; !slices.Equal(got, want) {
		t.Errorf("%s, the gaps are %v, and should be %v", when, got, want)
	}
}

func start(g domain.Generation) domain.IDTime { return domain.IDTimeAt(g, 0) }

func TestTheFloorWaitsForAnOperator(t *testing.T) {
	first := newAging(t)
	floor := first.age()
	from := first.backUp(t)
	c := &tiny{Folder: must(InitFromBackup(t.Context(), t.TempDir(), tinyConfig(), Restore{Backup: from, Replaces: first.Dir}))}
	c.fill(t, from)
	if k := c.catalogue(); k.Gaps.Has(k.IDClock) || k.IDClock.Generation() != 1 {
		t.Errorf("before it is activated, it would hand out the time %d, and has the gaps %v", k.IDClock, k.Gaps)
	}
	if _, refused := c.closeGap().(*domain.Problem); !refused {
		t.Error("the gap was closed before it had an end")
	}
	if err := c.activate(); err != nil || c.age() != floor {
		t.Fatalf("the floor went from %d to %d, with error %v", floor, c.catalogue().Floor, err)
	}
	c.closeGap()
	if got := c.age(); got < start(1) {
		t.Errorf("after the gap was closed, the floor is %d", got)
	}
}

func TestGapsOutliveLaterRestores(t *testing.T) {
	first := newAging(t)
	earlyFloor, early := first.age(), first.backUp(t)
	lateFloor, late := first.age(), first.backUp(t)
	if earlyFloor == 0 || lateFloor <= earlyFloor {
		t.Fatalf("the floor went from %d to %d", earlyFloor, lateFloor)
	}

	second := must(restoreTiny(t, Restore{Backup: early, Replaces: first.Dir}))
	second.expectGaps(t, "after one restore", domain.Gap{From: earlyFloor, To: start(1)})
	second.closeGap()
	second.shard.Apply(0, shard.Entry{})
	second.age()
	ofFirstLife := second.backUp(t)

	second.fill(t, early)
	for range 2 { // the second is on a live cluster
		if err := second.activate(); err != nil {
			t.Fatal(err)
		}
		second.expectGaps(t, "when the same servers were restored again", domain.Gap{From: earlyFloor, To: start(2)})
	}
	gaps := must(Restore{}.gaps(&backup.Manifest{Floors: []domain.IDTime{start(3)}, Gaps: []domain.Gaps{nil}}, second.Folder, 4))
	if want := (domain.Gaps{{From: earlyFloor, To: start(2)}, {From: start(3), To: start(4)}}); !slices.Equal(gaps[0], want) {
		t.Errorf("its folder would hand on the gaps %v, and should %v", gaps[0], want)
	}

	// The second cluster may have committed ids that the late backup has below its floor.
	third := must(restoreTiny(t, Restore{Backup: late, Replaces: second.Dir}))
	third.expectGaps(t, "after a later backup replaced it", domain.Gap{From: earlyFloor, To: start(4)})

	must(restoreTiny(t, Restore{Backup: late, Generation: 1})).expectGaps(t, "with no restore before", domain.Gap{From: lateFloor, To: start(1)})
	must(restoreTiny(t, Restore{Backup: ofFirstLife, Generation: 9})).expectGaps(t, "with restores that are not known", domain.Gap{To: start(9)})
}

func TestARestoreKeepsTheAuthority(t *testing.T) {
	first := newTiny(t)
	from := first.backUp(t)
	second := must(restoreTiny(t, Restore{Backup: from, Replaces: first.Dir}))
	third := must(restoreTiny(t, Restore{Backup: from, Generation: 5, Authority: authorityDir(second.Dir)}))
	for _, c := range []*tiny{second, third} {
		if c.Authority.Cluster() != first.Config.ID {
			t.Errorf("generation %d has another authority", c.Config.FirstGeneration())
		}
	}
	for _, r := range []Restore{{Backup: from, Rehearsal: true}, {Backup: from, Replaces: third.Dir, NewAuthority: true}} {
		if must(restoreTiny(t, r)).Authority.Cluster() == first.Config.ID {
			t.Errorf("%+v has the old authority", r)
		}
	}
}

func TestNoPeriodClosesWhileLostPaymentsCanBeMadeAgain(t *testing.T) {
	closes := func(c *tiny, period domain.Period) bool {
		_, done := c.shard.Call(call.Call{Caller: shardtest.Operator, Request: &call.ClosePeriod{Period: period}}).(*domain.Done)
		return done
	}
	first := newAging(t)
	closes(first, 1)
	from := first.backUp(t)
	closes(first, 2) // which is lost
	c := must(restoreTiny(t, Restore{Backup: from, Replaces: first.Dir}))
	if closes(c, 2) {
		t.Error("a period closed while the gap was open")
	}
	c.closeGap()
	if closes(c, 2) {
		t.Error("a period closed before the floor had passed the gap")
	}
	c.age()
	for i, want := range []bool{false, true, false} {
		period := domain.Period(i + 1)
		if !closes(c, period) || c.shard.Shard(0).Ledger.Settlement(period, 0, 0).Restored != want {
			t.Errorf("period %d did not close, or its mark of a restore is not %v", period, want)
		}
	}
}

func requestedKey(f *Folder) []byte {
	block, _ := pem.Decode(must(f.RequestAuthority()))
	return must(x509.ParseCertificateRequest(block.Bytes)).RawSubjectPublicKeyInfo
}

func TestARestoreKeepsTheKeyOfAPendingRequestWithItsAuthority(t *testing.T) {
	for name, test := range map[string]struct {
		restore func(old *Folder) Restore
		kept    bool
	}{
		"--replaces":      {func(old *Folder) Restore { return Restore{Replaces: old.Dir} }, true},
		"--authority":     {func(old *Folder) Restore { return Restore{Generation: 1, Authority: old.AuthorityDir()} }, true},
		"--new-authority": {func(old *Folder) Restore { return Restore{Replaces: old.Dir, NewAuthority: true} }, false},
	} {
		old := newTiny(t)
		asked, r := requestedKey(old.Folder), test.restore(old.Folder)
		r.Backup = old.backUp(t)
		if kept := bytes.Equal(asked, requestedKey(must(restoreTiny(t, r)).Folder)); kept != test.kept {
			t.Errorf("with %s, the key was kept: %v", name, kept)
		}
	}
}

func TestEachClosingOfAGapIsAnAct(t *testing.T) {
	c := newAging(t)
	for restores := 1; restores <= 2; restores++ {
		c = must(restoreTiny(t, Restore{Backup: c.backUp(t), Replaces: c.Dir}))
		waited := c.catalogue().FloorWaits
		c.closeGap()
		if !waited || c.catalogue().FloorWaits {
			t.Fatal("close-gap changed nothing")
		}
		recorded := 0
		for _, act := range c.shard.Call(call.Call{Caller: shardtest.Operator, Request: &call.ListActs{}}).(*call.Acts).Acts {
			if _, closes := act.Request.(*call.CloseGap); closes {
				recorded++
			}
		}
		if recorded != restores {
			t.Errorf("%d gaps have been closed, and the record of acts has %d of them", restores, recorded)
		}
	}
}
