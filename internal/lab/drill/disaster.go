package drill

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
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

// disaster loses a loaded cluster five times in a row. Twice nothing is left but the place of its backups, and once only a mirror of that.
// Then enough disks survive to lose nothing, and then too few. Each new cluster must account for every payment that was ever confirmed.
func disaster(r *run) {
	place, size := r.backupFolder(), r.workload().Size
	limits := domain.DefaultLimits()
	limits.Shard.MaxLease = domain.DefaultLease // so that a restored cluster soon grants leases again
	r.startCluster(localcluster.Options{Shards: size.Shards, Limits: &limits, Backups: clusterfile.Backups{Address: place}})
	d := &disasters{run: r, place: place, book: r.newPaybook()}

	var window, slowest time.Duration
	for range 2 {
		struck := d.strike(func() []domain.MachineID { return nil })
		slowest = max(slowest, d.restore(place, time.Time{}))
		for _, p := range d.book.settle() {
			window = max(window, struck.Sub(p.confirmed))
		}
	}
	r.promised("lost_window_ms", ms(window), ms(maxLostWindow))
	r.figure("restore_s", slowest.Seconds())
	r.figure("payments_lost", float64(d.book.lost))
	d.loseTheRegion()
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
	d.awaitPoint(time.Time{})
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

// awaitPoint waits until the cluster can be restored to after a time. Only on a slow machine has a new one yet to take its first backups.
func (r *run) awaitPoint(after time.Time) {
	place, err := backup.OpenPlace(r.cluster.Config.Backups.Address)
	r.must(err)
	r.must(localcluster.Poll(r.ctx, func() error {
		plan, err := place.Plan(r.ctx, r.cluster.Config.ID, time.Time{})
		if err == nil && !plan.Time.After(after) {
			return fmt.Errorf("the newest point that can be restored is at %v", plan.Time)
		}
		return err
	}))
}

// restore replaces the cluster, and returns how long it took until the new one let the terminals in. The zero time is the newest point.
func (r *run) restore(from string, until time.Time) time.Duration {
	if r.Dir != "" {
		r.Dir = filepath.Join(r.Dir, "restored")
	}
	began := time.Now()
	r.startCluster(localcluster.Options{Shards: len(r.shards()), Restore: provision.Restore{Backup: from, Until: until, Replaces: r.cluster.Dir}})
	if !r.cluster.Admits() { // nobody was revoked
		r.must(r.cluster.AddRevoked())
		_, err := r.cluster.Activate(r.ctx, domain.Terminal(0, 1))
		r.must(err)
		r.ready()
	}
	took := time.Since(began)
	r.judge(r.takeCut().AuditFully(r.ctx), "restored")
	return took
}

// loseTheRegion destroys the place too. Its mirror has been killed and started again under the load.
func (d *disasters) loseTheRegion() {
	mirror := d.backupFolder()
	d.awaitPoint(time.Time{})
	kill := d.startMirror(mirror)
	struck := d.strike(func() []domain.MachineID {
		kill()
		kill = d.startMirror(mirror)
		return nil
	})
	d.must(os.RemoveAll(d.place))
	kill()
	d.place = mirror
	d.atMost("takeover_s", d.restore(mirror, time.Time{}).Seconds(), 60)
	var window time.Duration
	for _, p := range d.book.settle() {
		window = max(window, struck.Sub(p.confirmed))
	}
	d.promised("takeover_lost_window_ms", ms(window), ms(maxLostWindow))
}

// startMirror runs the command, and returns once that has applied all that came before its start.
func (d *disasters) startMirror(to string) (kill func()) {
	began := time.Now()
	cmd := exec.CommandContext(d.ctx, d.cluster.Binary, "mirror", "--json", "--from", d.place, "--to", to, "--scratch", d.cluster.Dir, "--every", sized(d.run, "1s", "15s"))
	var complaint bytes.Buffer
	cmd.Stderr = &complaint
	out, err := cmd.StdoutPipe()
	d.must(err)
	d.must(cmd.Start())
	kill = sync.OnceFunc(func() {
		_ = cmd.Process.Kill() // Wait says if it had ended already
		if err := cmd.Wait(); cmd.ProcessState.Exited() {
			d.violate("the mirror ended by itself, with %v: %s", err, &complaint)
		}
	})
	d.cleanups = append(d.cleanups, func() error { kill(); return nil })
	lines := json.NewDecoder(out)
	for lag := new(salvage.Lag); lag.Applied.Before(began); {
		if err := lines.Decode(lag); err != nil {
			kill()
			d.must(fmt.Errorf("tollgate mirror: %w", err))
		}
	}
	return kill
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
	d.restore(dir, time.Time{})
	if lost := d.book.settle(); len(lost) > 0 || report.LaterPayments > 0 {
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
	exported, err := os.ReadFile(filepath.Join(dir, salvage.LaterFile))
	d.must(err)
	d.figure("payments_exported", float64(report.LaterPayments))
	d.restore(dir, time.Time{})
	for _, p := range d.book.settle() {
		of := report.Shards[d.cluster.Topology.ShardOfAccount(domain.AccountID(p.id.Anchor))]
		if p.confirmed.Before(of.KeptThrough) {
			d.violate("payment %v is lost, and its shard is said to be kept through %v", p.id, of.KeptThrough)
		}
		if !bytes.Contains(exported, []byte(p.id.String())) && p.confirmed.Before(of.KnownThrough) {
			d.violate("payment %v is lost, and is neither exported nor from a time that is said to be in doubt", p.id)
		}
	}
}
