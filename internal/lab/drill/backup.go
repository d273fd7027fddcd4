package drill

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/ops/cut"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// A past is what the lost cluster told the prober about one shard.
type past struct {
	sealed    client.PaymentID // long before the backup
	committed client.PaymentID // just before it
	held      client.Fence     // during the backup
	lastToken uint64           // granted after it
}

// backupRestore backs a cluster up under load, loses it, and restores it as a new
// one, which must know what had committed and issue no token twice. Its window is so short
// that most of its history is sealed, and the backup is the second in its folder.
func backupRestore(r *run) {
	limits := domain.DefaultLimits()
	limits.Shard.Window = sized(r, 3*time.Second, 10*time.Second)
	limits.Shard.SegmentRows = sized(r, 300, 100_000)
	r.start(r.workload(), localcluster.Options{Limits: &limits}, 5*time.Second)
	dir := r.backupFolder()
	p, pasts := r.prober(), make([]past, len(r.shards()))
	for _, shard := range r.shards() {
		pasts[shard].sealed = r.commitOn(shard)
	}
	r.sleep(limits.Shard.Window + sized(r, time.Second, 10*time.Second))
	_, err := r.takeCut().BackUp(r.ctx, dir)
	r.must(err)
	r.sleep(sized(r, time.Second, 10*time.Second))
	r.awaitFirstSeals()
	leases := make([]*client.Lease, len(pasts))
	for _, shard := range r.shards() {
		leases[shard] = r.leaseOn(p, shard)
		pasts[shard].committed = r.commitOn(shard)
		pasts[shard].held = leases[shard].Fence()
	}

	before := r.backUp(dir)
	for _, shard := range r.shards() {
		_ = leases[shard].Release(r.ctx) // if this fails, the lease runs out
		leases[shard] = r.leaseOn(p, shard)
		pasts[shard].lastToken = leases[shard].Token
	}
	r.finish()
	r.cluster.Kill(r.cluster.Servers()...)
	r.inject("lost the whole cluster")

	options := localcluster.Options{Shards: len(pasts), Limits: &limits, Restore: provision.Restore{Backup: dir, Replaces: r.cluster.Dir}}
	r.refuseDamaged(options, "history-*/*")
	began := time.Now()
	r.refuseDamaged(options, "shard-*")
	if r.Dir != "" {
		r.Dir = filepath.Join(r.Dir, "restored")
	}
	r.startCluster(options)
	r.figure("restore_s", time.Since(began).Seconds())

	// No new payment has been proposed, and those that were open can only go on to commit or abort.
	after := r.judge(r.takeCut().AuditFully(r.ctx), "restored")
	if after.Accounts != before.Accounts || after.Payments != before.Payments || after.Committed < before.Committed {
		r.violate("the backup had\n%sand the restored cluster has\n%s", before, after)
	}
	credentials, err := r.cluster.Authority.Issue(identity.Gateway(domain.Terminal(ownMember, 1)))
	r.must(err)
	r.probe = &prober{Client: r.dial(client.Config{Servers: r.cluster.Config.ForTerminals(), TLS: credentials.ClientTLS()}), accounts: p.accounts}
	r.awaitOldLeases(leases, limits.Shard.MaxLease)
	for _, shard := range r.shards() {
		r.compareWithPast(shard, pasts[shard])
		r.commitOn(shard)
	}
	r.audit(r.takeCut(), "restored and used")
	r.must(r.cluster.Crashes())
}

// backupFolder makes one, which is kept if the run's data is.
func (r *run) backupFolder() string {
	if r.Dir != "" {
		r.must(os.MkdirAll(r.Dir, 0o700))
	}
	dir, err := os.MkdirTemp(r.Dir, "backup-")
	r.must(err)
	if r.Dir == "" {
		r.cleanups = append(r.cleanups, func() error { return os.RemoveAll(dir) })
	}
	return dir
}

// awaitFirstSeals waits until every shard has sealed some history. Only on a slow machine has one yet to.
func (r *run) awaitFirstSeals() {
	for _, shard := range r.shards() {
		r.must(localcluster.Poll(r.ctx, func() error {
			if r.stateOf(r.leader(shard), shard).GetMetrics()["segments_sealed"] == 0 {
				return fmt.Errorf("shard %d seals no history", shard)
			}
			return nil
		}))
	}
}

// awaitOldLeases asks for what the lost cluster had leased on each shard, which must not be granted while its holder is still certain.
func (r *run) awaitOldLeases(old []*client.Lease, longest time.Duration) {
	ctx, cancel := context.WithTimeout(r.ctx, longest+patience)
	defer cancel()
	for _, held := range old {
		lease, err := r.probe.Acquire(ctx, held.Resource, client.LeaseOptions{})
		r.must(err)
		if left := time.Until(held.Expiry()); left > 0 {
			r.violate("%s was granted while the lost cluster's lease was certain for another %v", held.Resource, left)
		}
		r.must(lease.Release(ctx))
	}
}

// backUp takes a backup under load, and returns the audit of the same cut.
func (r *run) backUp(dir string) *cut.AuditReport {
	c := r.takeCut()
	began := time.Now()
	report := r.audit(c, "loaded")
	r.figure("audit_s", time.Since(began).Seconds())
	r.figure("payments_backed_up", float64(report.Payments))
	if len(report.Chains) < report.Shards {
		r.must(fmt.Errorf("only %d shards have sealed any history, so the backup would prove too little", len(report.Chains)))
	}

	victim := r.cluster.Topology.MachinesOf(0)[0]
	r.cluster.Kill(victim)
	r.inject("killed server %d, which the backup would have read", victim)
	began = time.Now()
	m, err := c.BackUp(r.ctx, dir)
	r.must(err)
	r.figure("backup_s", time.Since(began).Seconds())
	r.figure("backup_mb", float64(m.Bytes())/1e6)
	r.say("took backup %s", m.ID)
	r.must(r.cluster.Restart(victim))
	return report
}

// leaseOn leases the prober's second account on a shard, which it never debits.
func (r *run) leaseOn(p *prober, shard domain.ShardID) *client.Lease {
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	lease, err := p.Acquire(ctx, client.Resource{Account: p.accounts[shard][1]}, client.LeaseOptions{TTL: time.Minute, NoRenewal: true})
	r.must(err)
	return lease
}

// refuseDamaged flips a bit of the backup's first file that matches a pattern, for one attempt to restore it.
func (r *run) refuseDamaged(options localcluster.Options, pattern string) {
	files, err := filepath.Glob(filepath.Join(options.Restore.Backup, pattern))
	r.must(err)
	content, err := os.ReadFile(files[0])
	r.must(err)
	flip := func() {
		content[len(content)/2] ^= 1
		r.must(os.WriteFile(files[0], content, 0o600))
	}
	flip()
	r.inject("flipped a bit of the backup's %s", filepath.Base(files[0]))
	options.Binary = r.Binary
	if c, err := localcluster.Start(r.ctx, options); err == nil {
		r.violate("a cluster started from a damaged backup")
		r.must(c.Close())
	}
	flip()
}

func (r *run) compareWithPast(shard domain.ShardID, past past) {
	p := r.prober()
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	for _, id := range []client.PaymentID{past.sealed, past.committed} {
		if payment, err := p.Status(ctx, id); !payment.Committed() {
			r.violate("payment %v committed before the backup, and is now %v (%v)", id, payment.State, err)
		}
	}
	if _, err := p.CheckToken(ctx, past.held); !errors.Is(err, client.StaleToken) {
		r.violate("token %d had a successor on shard %d, and checking it now gives error %v", past.held.Token, shard, err)
	} else if token := r.leaseOn(p, shard).Token; token <= past.lastToken {
		r.violate("shard %d issued token %d, and had issued %d before it was lost", shard, token, past.lastToken)
	}
}
