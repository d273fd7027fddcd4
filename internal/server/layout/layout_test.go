package layout

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// newFile has shard 0 on servers 1 to 3, shard 1 on 4 to 6, and a door.
func newFile() *clusterfile.Config {
	return must(clusterfile.New(clusterfile.Layout{Shards: 2, Replicas: 3, Machines: 9, Doors: 1, Port: clusterfile.DefaultPort, Hosts: []clusterfile.Host{{Name: "127.0.0.1"}}}))
}

const door = 10

func edited(c *clusterfile.Config, change func(*clusterfile.Config)) *clusterfile.Config {
	c = must(clusterfile.Parse(must(c.Text())))
	change(c)
	return c
}

func tellerOf(h *Holding) Teller {
	own := h.Filed().Server(h.self)
	return Teller{own.ID, own.DoorOnly, own.Moves}
}

// compare is a call between two servers. It reports whether they may connect.
func compare(a, b **Holding) bool {
	ends, agreed := [2]*Holding{*a, *b}, true
	for i, into := range []**Holding{a, b} {
		own, other := ends[i], ends[1-i]
		next, err := own.Hear(own.Believe(tellerOf(other), other.Tell(own.self, own.Summary())))
		if err == nil {
			*into = next
			err = next.Agrees(tellerOf(other), other.Summary())
		}
		agreed = agreed && err == nil
	}
	return agreed
}

// A world has servers, copies of the cluster's folder, and shard 0's row.
type world struct {
	*testing.T
	*rand.Rand
	servers []*Holding
	disks   [][]Saved // each that a server has had
	folders []*clusterfile.Config
	log     []call.Layout // each that shard 0 has had, the present one last
	late    []*call.SetLayout
	// wentBack is set once shard 0 has lost an edition.
	wentBack bool
	counts   map[string]int
}

func (w *world) start(id domain.MachineID, file *clusterfile.Config) {
	h := must(Hold(id, edited(file, func(*clusterfile.Config) {}), Saved{}))
	if int(id) > len(w.servers) {
		w.servers = append(w.servers, nil)
		w.disks = append(w.disks, nil)
	}
	w.servers[id-1] = h
	w.disks[id-1] = []Saved{{}}
}

func (w *world) logged() call.Layout { return w.log[len(w.log)-1] }

// update checks a running server's next holding.
func (w *world) update(next *Holding) {
	was := w.servers[next.self-1]
	if next == was {
		return
	}
	if err := next.Config.Follows(was.Config); err != nil {
		w.Fatalf("server %d goes from edition %d to %d: %v", next.self, was.Logged.Edition, next.Logged.Edition, err)
	}
	onDisk := must(Decode(next.Encode()))
	w.servers[next.self-1] = next
	w.disks[next.self-1] = append(w.disks[next.self-1], onDisk)
}

func (w *world) take(h *Holding, logged call.Layout) {
	next, err := h.Take(logged)
	if err == nil {
		w.update(next)
	} else if !w.wentBack {
		w.Fatalf("server %d: %v", h.self, err)
	}
}

// meet has one server call another, if it knows where that is.
func (w *world) meet(i, j int) {
	a, b := w.servers[i], w.servers[j]
	knowsWhere := int(b.self) <= len(a.Config.Servers) && a.Config.Server(b.self) == b.Filed().Server(b.self)
	if i == j || !knowsWhere || b.Removed(a.self) {
		return
	}
	agreed := compare(&a, &b)
	holders := !tellerOf(a).DoorOnly && !tellerOf(b).DoorOnly
	switch {
	case agreed && holders && a.Logged != b.Logged:
		w.Fatalf("servers %d and %d connect with editions %d and %d", a.self, b.self, a.Logged.Edition, b.Logged.Edition)
	case !agreed && !w.wentBack:
		w.Fatalf("servers %d and %d cannot connect", a.self, b.self)
	case !agreed:
		w.counts["forks"]++
	}
	w.update(a)
	w.update(b)
}

// apply is shard 0. A call may come at any later time, and more than once.
func (w *world) apply(set *call.SetLayout) bool {
	was := w.logged()
	news, problem := set.Weigh(was)
	if !news {
		w.counts["fenced"]++
		return problem == nil
	}
	if was.Edition > 0 && !w.wentBack {
		if err := must(clusterfile.Parse(set.File)).Follows(must(clusterfile.Parse(was.File))); err != nil || set.Edition != was.Edition+1 {
			w.Fatalf("edition %d follows %d, with error %v", set.Edition, was.Edition, err)
		}
	}
	w.log = append(w.log, set.Layout)
	w.counts["editions"]++
	return true
}

// command changes seats or settings through any server, however far behind. It may be killed at each step.
func (w *world) command(folder **clusterfile.Config, through *Holding) {
	if tellerOf(through).DoorOnly || through.Config.Published.Edition < (*folder).Published.Edition {
		return
	}
	file := (*folder).WithSeats(must(clusterfile.Parse(must(through.Published()))))
	someServer := func() domain.MachineID { return file.Holders()[w.IntN(len(file.Holders()))].ID }
	signed := false
	var err error
	switch w.IntN(8) {
	case 0:
		file.Limits.Shard.Claims++
		signed = true
	case 1:
		err = file.Remove(someServer())
	case 2:
		file, err = file.Grown(min(file.Shards()+1, 4))
	case 3:
		file.Unborn = 0
	default:
		shard := domain.ShardID(w.IntN(file.Shards()))
		seats := slices.Concat(file.MachinesOf(shard), file.Topology().Witnesses(shard))
		file, err = file.After(file.MoveOf(shard, seats[w.IntN(len(seats))], someServer()))
	}
	if err != nil {
		return
	}
	set, _ := through.Propose(must(file.Text()), signed)
	if set == nil {
		return
	}
	w.late = append(w.late, set)
	if w.IntN(5) == 0 || !w.apply(set) || w.IntN(5) == 0 {
		return
	}
	w.take(through, set.Layout)
	if w.IntN(5) != 0 {
		*folder = file.WithSeats(must(clusterfile.Parse(set.File)))
	}
}

// newMachine adds a server or moves one, in the one folder that has the authority.
func (w *world) newMachine(step int) {
	file, host, port := edited(w.folders[0], func(*clusterfile.Config) {}), clusterfile.Host{Name: "127.0.0.1"}, 10_000+3*step
	id := file.Present()[w.IntN(len(file.Present()))].ID
	var err error
	if w.IntN(2) == 0 {
		err = file.Move(id, host, port)
	} else {
		id, err = file.Add(host, port, w.IntN(3) == 0)
	}
	if err != nil {
		w.Fatal(err)
	}
	w.folders[0] = file
	w.start(id, file)
}

func (w *world) step(step int, shard0GoesBack bool) {
	i := w.IntN(len(w.servers))
	switch n := w.IntN(100); {
	case n < 25:
		w.command(&w.folders[w.IntN(len(w.folders))], w.servers[i])
	case n < 30 && w.late != nil:
		w.apply(w.late[w.IntN(len(w.late))])
	case n < 45:
		w.take(w.servers[i], w.logged())
	case n < 50: // an old disk, or an empty one
		h := w.servers[i]
		w.servers[i] = must(Hold(h.self, h.Filed(), w.disks[i][w.IntN(len(w.disks[i]))]))
	case n < 53:
		w.newMachine(step)
	case n < 55 && shard0GoesBack:
		w.log = w.log[:1+w.IntN(len(w.log))]
		w.wentBack = true
	default:
		w.meet(i, w.IntN(len(w.servers)))
	}
}

// settle checks that every server comes to the log's seats and settings, and to the folder's addresses.
func (w *world) settle() {
	if w.logged().Edition == 0 {
		return
	}
	want := must(clusterfile.Parse(w.logged().File))
	present := slices.IndexFunc(want.Servers, func(s clusterfile.Server) bool { return !s.Removed && !s.DoorOnly })
	w.take(w.servers[present], w.logged())
	for range 3 {
		for i := range w.servers {
			for j := range w.servers {
				w.meet(i, j)
			}
		}
	}
	for _, h := range w.servers {
		if w.servers[present].Removed(h.self) {
			continue
		}
		if h.Config.Follows(want) != nil || h.Config.Published.Edition != want.Published.Edition || want.Published.Settings > 0 && h.Config.SettingsUnlike(want) != nil {
			w.Fatalf("server %d ends with %+v, and the log with %+v", h.self, h.Config, want)
		}
		for _, s := range w.folders[0].Present() {
			if got := h.Config.Server(s.ID); !got.Removed && got != s {
				w.Fatalf("server %d takes %+v for %+v", h.self, got, s)
			}
		}
	}
}

func TestServersComeToOneLayoutThroughStaleFoldersLateCallsAndOldDisks(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			file := newFile()
			w := &world{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), folders: []*clusterfile.Config{file, file}, log: []call.Layout{{}}, counts: counts}
			for _, s := range file.Servers {
				w.start(s.ID, file)
			}
			for step := range 300 {
				w.step(step, seed%3 == 0)
			}
			if !w.wentBack {
				w.settle()
			}
		})
	}
	if counts["editions"] < 100 || counts["fenced"] < 100 || counts["forks"] == 0 {
		t.Errorf("too little has happened: %v", counts)
	}
}

func publish(t *testing.T, h *Holding, file *clusterfile.Config, signed bool) *Holding {
	t.Helper()
	set, problem := h.Propose(must(file.Text()), signed)
	if problem != nil {
		t.Fatal(problem)
	}
	return must(h.Take(set.Layout))
}

func moved(c *clusterfile.Config, from, to domain.MachineID) *clusterfile.Config {
	return must(c.After(c.MoveOf(0, from, to)))
}

func TestWithoutTheAuthorityOnlySeatsChange(t *testing.T) {
	file := newFile()
	h := publish(t, must(Hold(1, file, Saved{})), edited(moved(file, 2, 7), func(c *clusterfile.Config) {
		c.Backups.Address = "/elsewhere"
		c.Servers[2].Peer = "127.0.0.1:1"
		c.Servers[2].Moves = 5
		must(c.Add(clusterfile.Host{Name: "127.0.0.1"}, 2, false))
	}), false)
	logged := must(clusterfile.Parse(h.Logged.File))
	if logged.Replica(2).Machine != 7 || logged.SettingsUnlike(file) != nil || !slices.Equal(logged.Servers, file.Servers) {
		t.Errorf("it logs %+v", logged)
	}
}

func TestWhatAServerRefusesToPublish(t *testing.T) {
	file := newFile()
	h := publish(t, must(Hold(1, file, Saved{})), moved(file, 1, 7), false)
	added := edited(h.Config, func(c *clusterfile.Config) { must(c.Add(clusterfile.Host{Name: "127.0.0.1"}, 2, false)) })
	for want, wanted := range map[string]*clusterfile.Config{
		"not made from":     moved(file, 2, 8),
		"several moves":     moved(moved(h.Config, 2, 8), 3, 9),
		"not met server 11": moved(added, 2, 11),
		"inside its server": edited(moved(h.Config, 2, 8), func(c *clusterfile.Config) { c.Replicas[1].Data = "/etc" }),
		"another cluster":   edited(h.Config, func(c *clusterfile.Config) { c.ID = "other" }),
		"yet to hear":       edited(h.Config, func(c *clusterfile.Config) { c.Published.Edition++ }),
	} {
		if _, problem := h.Propose(must(wanted.Text()), false); problem == nil || !strings.Contains(problem.Message, want) {
			t.Errorf("in place of %q, it says %v", want, problem)
		}
	}
	if set, problem := h.Propose(must(moved(file, 1, 7).Text()), false); set != nil || problem != nil {
		t.Errorf("a repeat gives %v and %v", set, problem)
	}
}

func TestALayoutThatARestoreBringsBackCountsForNothing(t *testing.T) {
	file := newFile()
	before := publish(t, must(Hold(1, file, Saved{})), moved(file, 1, 7), false)
	old, restored := before.Logged, must(before.Config.Successor(clusterfile.Layout{}))
	h := must(Hold(1, restored, Saved{}))
	if next, err := h.Take(old); next != h || err != nil {
		t.Errorf("it is taken, with error %v", err)
	}
	set, _ := h.Propose(must(restored.Text()), false)
	if news, problem := set.Weigh(old); !news || set.Edition != 1 {
		t.Errorf("the new cluster's first edition is refused: %v", problem)
	}
}

func TestADoorIsBelievedOnlyAboutItself(t *testing.T) {
	file := newFile()
	h, from := must(Hold(2, file, Saved{})), Teller{ID: door, DoorOnly: true, Moves: 1}
	elsewhere := edited(file, func(c *clusterfile.Config) {
		for _, id := range []domain.MachineID{1, door} {
			must(0, c.Move(id, clusterfile.Host{Name: "127.0.0.1"}, 100*int(id)))
		}
	})
	lies := News{Logged: publish(t, h, moved(file, 1, 7), false).Logged, Machines: elsewhere.Servers, Dismissed: true}
	believed := h.Believe(from, lies)
	if believed.Dismissed || believed.Logged.Edition != 0 || !slices.Equal(believed.Machines, []clusterfile.Server{elsewhere.Server(door)}) {
		t.Errorf("it believes %+v", believed)
	}
	from.Moves = 0
	if believed := h.Believe(from, lies); len(believed.Machines) > 0 {
		t.Errorf("with the old machine's certificate, it believes %+v", believed)
	}
}

func TestTheLaterOfAnEditAndAPublishingWins(t *testing.T) {
	file := newFile()
	withLease := func(c *clusterfile.Config, d time.Duration) *clusterfile.Config {
		return edited(c, func(c *clusterfile.Config) { c.Limits.Shard.MaxLease = d })
	}
	h := must(Hold(1, withLease(file, 2*time.Second), Saved{}))
	expect := func(lease time.Duration, problems int) {
		t.Helper()
		if got := h.Config.Limits.Shard.MaxLease; got != lease || len(h.Problems()) != problems {
			t.Errorf("it has %v, and problems %q", got, h.Problems())
		}
	}
	h = publish(t, h, moved(file, 1, 7), false)
	expect(2*time.Second, 0)
	h = publish(t, h, withLease(h.Config, 3*time.Second), true)
	expect(3*time.Second, 0)
	h = must(h.Refile(withLease(file, 4*time.Second)))
	expect(4*time.Second, 1)
	h = publish(t, h, moved(h.Config, 2, 8), false)
	expect(4*time.Second, 1)
	h = publish(t, h, withLease(h.Config, 3*time.Second), true)
	expect(3*time.Second, 0)
}
