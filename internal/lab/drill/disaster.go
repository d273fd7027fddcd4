package drill

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/ops/salvage"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// maxLostWindow is how much a restore from the place of the backups may lose.
const maxLostWindow = 5 * time.Second

// disaster loses a loaded cluster four times in a row. Twice nothing is left but the place of its backups. Then enough
// disks survive to lose nothing, and then too few. Each new cluster must account for every payment that was ever confirmed.
func disaster(r *run) {
	place, size := r.backupFolder(), r.workload().Size
	limits := domain.DefaultLimits()
	limits.Shard.MaxLease = domain.DefaultLease // so that a restored cluster soon grants leases again
	r.startCluster(localcluster.Options{Shards: size.Shards, Limits: &limits, Backups: clusterfile.Backups{Address: place}})
	d := &disasters{run: r, place: place, book: r.newPaybook()}

	var window, slowest time.Duration
	for range 2 {
		struck := d.strike(func() []domain.MachineID { return nil })
		slowest = max(slowest, d.restore(place))
		for _, p := range d.book.settle() {
			window = max(window, struck.Sub(p.confirmed))
		}
	}
	r.promised("lost_window_ms", ms(window), ms(maxLostWindow))
	r.figure("restore_s", slowest.Seconds())
	r.figure("payments_lost", float64(d.book.lost))
	d.loseEachLeader()
	d.loseOneShard()
	r.result.Committed = d.book.confirmations
	r.must(r.cluster.Crashes())
}

type disasters struct {
	*run
	place string
	book  *paybook
	count int
}

// strike loads the cluster, kills every server at one moment, which it returns, and destroys all disks but those that last returns.
func (d *disasters) strike(last func() (survivors []domain.MachineID)) time.Time {
	d.count++
	w := d.workload()
	w.Size.FirstAccount = d.count * 100_000_000
	d.startLoad(w, 0)
	stop := d.book.keepPaying()
	d.awaitFirstPoint()
	d.sleep(sized(d.run, 3*time.Second, 20*time.Second) + time.Duration(d.Seed*uint64(d.count)*381%1000)*time.Millisecond)
	survivors := last()
	d.must(d.cluster.Crashes())

	struck := time.Now()
	d.cluster.Kill(d.cluster.Servers()...)
	stop()
	d.load.stopWatching()
	d.must(d.load.Close())
	for _, id := range d.cluster.Servers() {
		if !slices.Contains(survivors, id) {
			d.must(os.RemoveAll(d.cluster.DataDir(id)))
		}
	}
	d.must(os.RemoveAll(filepath.Join(d.cluster.Dir, clusterfile.LocalArchive)))
	d.inject("killed every server, and destroyed all but %d disks", len(survivors))
	return struck
}

// awaitFirstPoint waits for the first backups of a new cluster. Only on a slow machine has it yet to take them.
func (d *disasters) awaitFirstPoint() {
	place, err := backup.OpenPlace(d.place)
	d.must(err)
	d.must(localcluster.Poll(d.ctx, func() error {
		_, err := place.Plan(d.ctx, d.cluster.Config.ID, time.Time{})
		return err
	}))
}

// restore replaces the cluster, and returns how long it took until the new one let the terminals in.
func (d *disasters) restore(from string) time.Duration {
	if d.Dir != "" {
		d.Dir = filepath.Join(d.Dir, "restored")
	}
	began := time.Now()
	d.startCluster(localcluster.Options{Shards: len(d.shards()), Restore: provision.Restore{Backup: from, Replaces: d.cluster.Dir}})
	if !d.cluster.Admits() { // nobody was revoked
		d.must(d.cluster.AddRevoked())
		_, err := d.cluster.Activate(d.ctx, domain.Terminal(0, 1))
		d.must(err)
		d.ready()
	}
	took := time.Since(began)
	d.judge(d.takeCut().AuditFully(d.ctx), "restored")
	return took
}

// salvage runs the command on every disk that is left.
func (d *disasters) salvage() (report salvage.Report, dir string) {
	dir = filepath.Join(d.cluster.Dir, "salvaged")
	args := []string{"salvage", "--json", "--from", d.place, "--dir", d.cluster.Dir, "--to", dir}
	for _, id := range d.cluster.Holders() {
		if _, err := os.Stat(d.cluster.DataDir(id)); err == nil {
			args = append(args, d.cluster.DataDir(id))
		}
	}
	output, err := exec.CommandContext(d.ctx, d.cluster.Binary, args...).CombinedOutput()
	if err != nil {
		d.must(fmt.Errorf("tollgate salvage: %w: %s", err, output))
	}
	d.must(json.Unmarshal(output, &report))
	d.say("salvaged:\n%s", &report)
	return report, dir
}

func (d *disasters) loseEachLeader() {
	d.strike(func() (survivors []domain.MachineID) {
		for _, group := range d.groups() { // of shards that share machines, only the first is sure to lose its leader
			_, second, third := d.replicas(group[0])
			survivors = append(survivors, second, third)
		}
		return survivors
	})
	began := time.Now()
	report, dir := d.salvage()
	d.figure("salvage_s", time.Since(began).Seconds())
	d.restore(dir)
	if lost := d.book.settle(); len(lost) > 0 || !report.NothingLost {
		d.violate("most of each shard's disks survived, and yet %d payments are lost, and the salvage says:\n%s", len(lost), &report)
	}
}

// loseOneShard leaves shard 0 with one disk, which has been down for longer than the logs take to be shipped.
func (d *disasters) loseOneShard() {
	d.strike(func() []domain.MachineID {
		leader, second, third := d.replicas(0)
		d.cluster.Kill(third)
		d.inject("killed server %d, whose disk will be all that is left of shard 0", third)
		d.sleep(2500 * time.Millisecond)
		return slices.DeleteFunc(d.cluster.Servers(), func(id domain.MachineID) bool { return id == leader || id == second })
	})
	report, dir := d.salvage()
	if report.NothingLost || report.Shards[0].MayBeLost == nil {
		d.violate("too few disks survived, and the salvage says:\n%s", &report)
	}
	exported, err := os.ReadFile(filepath.Join(dir, salvage.LaterFile))
	d.must(err)
	d.figure("payments_exported", float64(report.LaterPayments))
	d.restore(dir)
	for _, p := range d.book.settle() {
		doubt := report.Shards[d.cluster.Topology.ShardOfAccount(domain.AccountID(p.id.Anchor))].MayBeLost
		if !bytes.Contains(exported, []byte(p.id.String())) && (doubt == nil || p.confirmed.Before(doubt.From)) {
			d.violate("payment %v is lost, and is neither exported nor from a time that is said to be in doubt", p.id)
		}
	}
}
