package drill

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/ops/cut"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// grow doubles the shards of a cluster that seals history, while a third of its terminals lie. Half the splits are left
// in peace, and timed. What a member had from before must still be good, and backups from before and after must restore.
func grow(r *run) {
	limits := domain.DefaultLimits()
	limits.Shard.Window = sized(r, 5*time.Second, 10*time.Second)
	limits.Shard.SegmentRows = sized(r, 300, 100_000)
	w := r.workload()
	w.Size.Shards = sized(r, 4, 8)
	w.Liars.Terminals = 1.0 / 3
	w.SetRate(cmp.Or(r.Rate, sized(r, 400.0, 40_000)))
	r.Machines = cmp.Or(r.Machines, 6)
	r.start(w, localcluster.Options{Limits: &limits}, 10*time.Second)
	founded := w.Size.Shards
	r.figure("shards_before", float64(founded))

	book := r.newPaybook()
	stopPaying := book.keepPaying()
	old := r.newKeepsakes(book.dial(), limits.Shard.Window)
	r.sleep(limits.Shard.Window)
	r.awaitFirstSeals()
	before := r.keepBackup("unsplit")

	peace := span{from: r.now()}
	r.must(r.startGrowing(founded + founded/2).Wait())
	r.followGrowth()
	r.sleep(time.Second)
	peace.to = r.now()
	r.sleep(time.Second)
	r.growUnderFire(2 * founded)
	r.figure("shards_after", float64(r.bornShards()))

	stopPaying()
	if lost := book.settle(); len(lost) > 0 {
		r.violate("%d confirmed payments were lost, such as %v", len(lost), lost[0].id)
	}
	old.check()
	r.finish()
	var pause time.Duration
	for _, shard := range r.shards() {
		pause = max(pause, r.load.clean.involving(shard).outage(peace))
	}
	r.atMost("split_pause_max_ms", ms(pause), 500)
	r.figure("split_p99_ms", ms(r.load.clean.dueIn(peace).wait(0.99)))
	r.atMost("clean_failed", float64(r.load.clean.failed()), 0)

	after := r.keepBackup("grown")
	r.restoreKept(after, &limits)
	r.restoreKept(before, &limits)
}

func (r *run) startGrowing(shards int) *localcluster.Process {
	this, err := os.Executable()
	r.must(err)
	cmd := exec.CommandContext(r.ctx, cmp.Or(r.Binary, this), "grow", "--dir", r.cluster.Dir, "--shards", fmt.Sprint(shards))
	cmd.Stdout, cmd.Stderr = sayer{r}, sayer{r}
	p, err := localcluster.Spawn(cmd)
	r.must(err)
	r.cleanups = append(r.cleanups, func() error { p.Kill(); return nil })
	return p
}

type sayer struct{ *run }

func (s sayer) Write(text []byte) (int, error) {
	s.say("tollgate grow: %s", bytes.TrimSpace(text))
	return len(text), nil
}

// followGrowth reads the cluster file again.
func (r *run) followGrowth() {
	config, err := clusterfile.Load(filepath.Join(r.cluster.Dir, clusterfile.FileName))
	r.must(err)
	for _, replica := range config.Replicas[r.cluster.Topology.ReplicaCount():] {
		r.load.outages.join(replica.ID, r.cluster.Pid(replica.Machine)) // so that no split excuses a late answer
	}
	r.must(r.cluster.Topology.Rearrange(config.Layout()))
}

func (r *run) bornShards() (born int) {
	for _, state := range r.cluster.States(r.ctx, r.cluster.Holders()...) {
		born = max(born, int(state.GetShards()))
	}
	return born
}

// growUnderFire kills the command, the parent's leader and a server of the child in turn, at random moments, until the command succeeds.
func (r *run) growUnderFire(shards int) {
	random := rand.New(rand.NewPCG(r.Seed, 0))
	command, began := r.startGrowing(shards), time.Now()
	for turn := 0; command.Running(); turn++ {
		r.sleep(time.Duration(random.Int64N(int64(sized(r, 1500*time.Millisecond, 8*time.Second)))))
		config, err := clusterfile.Load(filepath.Join(r.cluster.Dir, clusterfile.FileName))
		r.must(err)
		switch child := domain.ShardID(r.bornShards()); {
		case time.Since(began) > 3*patience:
			r.must(fmt.Errorf("shard %d is never born", child))
		case int(child) >= config.Shards():
		case turn%3 == 0:
			command.Kill()
			r.inject("tollgate grow is killed before shard %d is born, and run again", child)
			command = r.startGrowing(shards)
		case turn%3 == 1:
			r.killLeader(r.cluster.Topology.Sharding().ParentOf(child))
		default:
			servers := config.MachinesOf(child)
			victim := cmp.Or(domain.MachineID(r.stateOf(servers[0], child).GetLeader()), servers[0])
			r.cluster.Kill(victim)
			r.inject("server %d, of the unborn shard %d, is killed", victim, child)
			r.must(r.cluster.Restart(victim))
		}
		r.ready()
	}
	r.must(command.Wait())
	r.followGrowth()
}

// A keptBackup is one that is restored at the end, with the audit of its cut.
type keptBackup struct {
	which, dir string
	*cut.AuditReport
}

func (r *run) keepBackup(which string) keptBackup {
	c, dir := r.takeCut(), r.backupFolder()
	_, err := c.BackUp(r.ctx, dir)
	r.must(err)
	return keptBackup{which, dir, r.judge(c.AuditFully(r.ctx), which)}
}

func (r *run) restoreKept(b keptBackup, limits *domain.Limits) {
	r.cluster.Kill(r.cluster.Servers()...)
	if r.Dir != "" {
		r.Dir = filepath.Join(r.Dir, "restored")
	}
	r.startCluster(localcluster.Options{Shards: b.Shards, Limits: limits, Restore: provision.Restore{Backup: b.dir, Replaces: r.cluster.Dir}})
	now := r.judge(r.takeCut().AuditFully(r.ctx), "restored "+b.which)
	if now.Shards != b.Shards || now.Accounts != b.Accounts || now.Payments != b.Payments || now.Committed < b.Committed {
		r.violate("the backup had\n%sand the restored cluster has\n%s", b.AuditReport, now)
	}
	r.must(r.cluster.Crashes())
}
