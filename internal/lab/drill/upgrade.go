package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
)

// A rollout is an upgrade in progress.
type rollout struct {
	*run
	old, new localcluster.Release
	// from and to are the releases' newest versions. They are equal if two real releases have the same rules.
	from, to version.Number
	// current is the version that every replica should be at.
	current version.Number
	told    []client.Payment
}

// upgrade rolls a loaded cluster to a release whose rules differ, back, and forward again, and
// finishes. After each step it makes payments whose outcome tells which rules are in force.
func upgrade(r *run) {
	u := r.startRollout()
	sites := len(r.cluster.Topology.MachinesOf(0))
	stop := func(ids ...domain.MachineID) { r.must(r.cluster.Stop(ids...)) }
	u.check("")

	for site := range sites {
		u.install(u.new, site, "stopped", stop)
		if site < sites-1 {
			u.check("Start the new release on server")
		}
		if site == 0 {
			u.expectNoFinish("some servers run the old release")
			u.leadFrom(site)
			u.check("Start the new release on server")
			r.killLeader(0)
			r.ready()
		}
	}
	u.check("run: tollgate upgrade finish")

	for site := range sites {
		u.install(u.old, site, "killed", r.cluster.Kill)
	}
	u.check("")

	for site := range sites {
		u.install(u.new, site, "stopped", stop)
		if site == 0 {
			u.freezeLeader(1)
		}
	}
	_, follower, _ := r.replicas(0)
	r.cluster.Kill(follower)
	r.inject("server %d is killed", follower)
	r.must(r.cluster.CopyDisk(follower))
	r.sleep(2 * time.Second) // the others take a moment to notice
	u.expectNoFinish("a server is down")
	r.must(r.cluster.Restart(follower))
	r.ready()
	u.check("run: tollgate upgrade finish")

	u.finishUpgrade()
	u.check("")
	u.expectOldReleaseRefuses(follower, "its own disk", func(id domain.MachineID) error { return r.cluster.Stop(id) })
	u.expectOldReleaseRefuses(follower, "a disk from before the finish", r.cluster.RollBackDisk)
	for site := range sites { // each applies its log's tail again
		u.install(u.new, site, "killed", r.cluster.Kill)
	}
	u.check("")

	r.finish()
	r.atMost("clean_failed", float64(r.load.clean.failed()), 0)
	r.figure("outcomes_checked", float64(len(u.told)))
}

func (r *run) startRollout() *rollout {
	this, err := os.Executable()
	r.must(err)
	this = cmp.Or(r.Binary, this)
	u := &rollout{run: r, old: localcluster.Release{Binary: r.OldBinary}, new: localcluster.Release{Binary: this}, to: version.This.Newest}
	if r.OldBinary == "" {
		u.old.Binary = this
		u.new.Flag = "--trial-release"
		u.to = version.Trial
	}
	w := r.workload()
	w.Size.Shards = sized(r, 2, w.Size.Shards)
	r.start(w, localcluster.Options{Binary: u.old.Binary}, 10*time.Second)
	state, err := r.cluster.Describe(r.ctx, 1)
	r.must(err)
	u.from = version.Number(state.Versions.GetNewest())
	u.current = u.from
	r.say("upgrading from version %v to version %v", u.from, u.to)
	return u
}

// install restarts one replica of every shard on a release.
func (u *rollout) install(release localcluster.Release, site int, told string, end func(...domain.MachineID)) {
	var ids []domain.MachineID
	for _, shard := range u.shards() {
		ids = append(ids, u.cluster.Topology.MachinesOf(shard)[site])
	}
	u.checkReplicas() // while those that are about to go can still tell
	end(ids...)
	u.cluster.Install(release, ids...)
	u.must(u.cluster.Restart(ids...))
	which := "new"
	if release == u.old {
		which = "old"
	}
	u.inject("servers %v were %s, and run the %s release", ids, told, which)
	u.ready()
	u.sleep(sized(u.run, 0, 2*time.Second))
}

// leadFrom has one site lead every shard, so that its release logs entries for the other's followers.
func (u *rollout) leadFrom(site int) {
	for _, shard := range u.shards() {
		u.handOver(shard, u.cluster.Topology.MachinesOf(shard)[site])
	}
}

func (u *rollout) freezeLeader(shard domain.ShardID) {
	leader := u.leader(shard)
	u.cluster.Freeze(leader)
	u.inject("server %d, which leads shard %d, is frozen", leader, shard)
	u.leader(shard) // waits for the successor
	u.cluster.Thaw(leader)
	u.ready()
}

// command runs the new release's command line as an operator.
func (u *rollout) command(args ...string) (output string, err error) {
	args = append(args, "--cluster", u.cluster.Dir, "--as", "operator")
	text, err := exec.CommandContext(u.ctx, u.new.Binary, args...).CombinedOutput()
	u.must(nil)
	return strings.TrimSpace(string(text)), err
}

func (u *rollout) finishUpgrade() {
	u.must(localcluster.Poll(u.ctx, func() error {
		output, err := u.command("upgrade", "finish")
		u.say("tollgate upgrade finish: %s", output)
		return err
	}))
	u.current = u.to
}

func (u *rollout) expectNoFinish(because string) {
	if u.from == u.to {
		return
	}
	output, err := u.command("upgrade", "finish")
	u.say("tollgate upgrade finish, while %s: %s", because, output)
	if err == nil || !strings.Contains(output, "start the new release on them first") {
		u.violate("finishing was not refused for the reason that %s: %s", because, output)
	}
}

// expectOldReleaseRefuses starts the old release on a server of the upgraded cluster.
func (u *rollout) expectOldReleaseRefuses(id domain.MachineID, disk string, end diskFault) {
	if u.from == u.to {
		return
	}
	u.must(end(id))
	u.cluster.Install(u.old, id)
	ctx, cancel := context.WithTimeout(u.ctx, 30*time.Second)
	defer cancel()
	log, err := u.cluster.RunUntilExit(ctx, id)
	u.must(nil)
	u.inject("server %d was started on the old release, with %s", id, disk)
	_, exited := errors.AsType[*exec.ExitError](err)
	named := strings.Contains(log, fmt.Sprint("is at version ", u.to)) && strings.Contains(log, fmt.Sprint("ends at version ", u.from))
	if !exited || !named || strings.Contains(log, "panic") {
		u.violate("the old release did not refuse by naming both versions (%v):\n%s", err, log)
	}
	if strings.Contains(log, "empty its disk") {
		u.violate("the old release tells its operator to empty a sound disk:\n%s", log)
	}

	u.cluster.Install(u.new, id)
	u.must(u.cluster.Restart(id))
	u.ready()
	for _, sign := range []string{"DAMAGED", "damaged"} {
		if _, err := os.Stat(filepath.Join(u.cluster.DataDir(id), sign)); err == nil {
			u.violate("server %d took its data for damaged, after the old release had seen it", id)
		}
	}
}

// check makes every check that holds between two steps. Advice is part of what status should say, if anything.
func (u *rollout) check(advice string) {
	u.checkRules()
	u.checkPast()
	u.checkReplicas()
	u.checkAdvice(advice)
}

// checkRules has each shard coordinate a payment, to the next shard, that only the trial rules abort.
func (u *rollout) checkRules() {
	p, shards := u.prober(), u.shards()
	for i, shard := range shards {
		terms := p.transfer(shard, shards[(i+1)%len(shards)])
		terms.Memo = commit.TrialMemo
		var payment client.Payment
		for payment.Reason == client.TimedOut || !payment.Decided() { // a timeout says nothing about the rules
			ctx, cancel := context.WithTimeout(u.ctx, patience)
			var err error
			payment, err = p.Pay(ctx, p.NewID(terms), terms)
			cancel()
			u.must(err)
			u.told = append(u.told, payment)
		}
		if payment.Committed() == (u.current == version.Trial) {
			u.violate("shard %d should be at version %v, and a payment that only the trial rules abort is %v", shard, u.current, payment.State)
		}
	}
}

// checkPast sees that every outcome is still as it was told, and that the prober's accounts hold what they began with.
func (u *rollout) checkPast() {
	p := u.prober()
	for _, told := range u.told {
		now, err := p.Status(u.ctx, told.ID)
		u.must(nil)
		if now.State != told.State {
			u.violate("%s was %v, and is now %v, with error %v", told.ID, told.State, now.State, err)
		}
	}
	var gained int64
	for _, accounts := range p.accounts {
		for _, id := range accounts {
			account, err := p.Account(u.ctx, id)
			u.must(err)
			gained += account.Balance.Int64() - workload.OpeningBalance
		}
	}
	if gained != 0 {
		u.violate("payments among one member's accounts changed their sum by %d", gained)
	}
}

func (u *rollout) checkReplicas() {
	for _, id := range u.cluster.Servers() {
		u.must(localcluster.Poll(u.ctx, func() error {
			state, err := u.cluster.Describe(u.ctx, id)
			if err != nil {
				return err
			}
			if state.Metrics["diverged"] != 0 {
				u.violate("server %d has diverged: %q", id, state.HealthProblems)
			}
			if at := version.Number(state.Versions.GetCurrent()); at != u.current {
				u.violate("server %d is at version %v, and should be at %v", id, at, u.current)
			}
			return nil
		}))
	}
}

func (u *rollout) checkAdvice(advice string) {
	if u.from == u.to {
		advice = ""
	}
	var output string
	everyServer := fmt.Sprintf("\n%d of %[1]d servers are up", len(u.cluster.Servers()))
	u.must(localcluster.Poll(u.ctx, func() (err error) {
		output, err = u.command("status")
		if err != nil || !strings.Contains(output, everyServer) {
			return fmt.Errorf("tollgate status (%v): %s", err, output)
		}
		return nil
	}))
	if !strings.Contains(output, advice) || advice == "" && strings.Contains(output, "upgrade ") {
		u.violate("the advice of tollgate status should be %q:\n%s", advice, output)
	}
}
