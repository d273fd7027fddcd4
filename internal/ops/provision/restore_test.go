package provision

import (
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/ops/cut/cuttest"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// A tiny cluster has a real folder, and one shard in memory.
type tiny struct {
	*Folder
	shard *shardtest.Cluster
}

func tinyConfig() *clusterfile.Config {
	return must(clusterfile.New(clusterfile.Layout{Shards: 1, Replicas: 1, Hosts: []clusterfile.Host{{Name: "a"}}, Port: clusterfile.DefaultPort}))
}

func newTiny(t *testing.T) *tiny {
	return &tiny{must(Init(t.TempDir(), tinyConfig())), shardtest.New(t, 1)}
}

func restoreTiny(t *testing.T, r Restore) (*tiny, error) {
	folder, err := InitFromBackup(t.TempDir(), tinyConfig(), r)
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
	if err := must(backup.Filler(from, c.Config, 0))(disk, nil); err != nil {
		t.Fatal(err)
	}
	c.shard = shardtest.Load(t, []rows.Memory{disk})
}

func (c *tiny) activate() error {
	generation, err := must(Open(c.Dir)).takeGeneration()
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
		running = must(restoreTiny(t, Restore{Backup: from, Replaces: running.Dir}))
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
			generation, err := folder.takeGeneration()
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
