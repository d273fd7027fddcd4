package drill

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
)

// noMajority takes a shard's majority away in four ways. It must refuse in time,
// and payments that avoid it must keep their pace.
func noMajority(r *run) {
	w := r.workload()
	w.Liars.Terminals = 0 // a liar that hangs up would count as unanswered
	length := sized(r, 3*time.Second, 10*time.Second)
	r.start(w, localcluster.Options{Partitionable: true}, 2*length+5*time.Second)
	c, shard := r.cluster, r.busiest(w)

	quiet := span{from: r.now()}
	r.sleep(length)
	quiet.to = r.now()

	var spans []span
	var names []string
	outage := func(name, told string, lose, regain func(leader, second, third domain.MachineID)) {
		earlier := r.commitOn(shard)
		leader, second, third := r.replicas(shard)
		lose(leader, second, third)
		r.inject("shard %d: %s", shard, told)
		from := r.now()
		r.expectRefusal(shard, earlier, length)
		spans = append(spans, span{from, r.now()})
		names = append(names, name)
		regain(leader, second, third)
		r.ready()
		r.sleep(length / 3)
	}
	outage("followers_killed", "both followers are killed",
		func(_, second, third domain.MachineID) { c.Kill(second, third) },
		func(_, second, third domain.MachineID) { r.must(c.Restart(second, third)) })
	outage("cut_apart", "the replicas are cut off from each other",
		func(leader, second, third domain.MachineID) {
			c.Partition(leader, second, third)
			c.Partition(second, third)
		},
		func(_, _, _ domain.MachineID) { c.Heal() })
	outage("killed", "every replica is killed",
		func(leader, second, third domain.MachineID) { c.Kill(leader, second, third) },
		func(leader, second, third domain.MachineID) { r.must(c.Restart(leader, second, third)) })
	outage("cut_off", "the leader and a follower are cut off from all other servers, and terminals still reach them",
		func(leader, second, _ domain.MachineID) {
			c.Isolate(leader)
			c.Isolate(second)
		},
		func(_, _, _ domain.MachineID) { c.Heal() })

	report := r.finish().Report
	r.figure("refusal_max_ms", ms(report.RefusalMax))
	r.figure("unanswered", float64(report.Unanswered))
	r.figure("late_answers", float64(report.LateAnswers))
	r.promised("unresolved", float64(report.Unresolved), 0)

	var due, committed timeline
	bystanders := r.load.clean.avoiding(shard)
	before, worst := max(bystanders.dueIn(quiet).wait(0.99), 1), time.Duration(0)
	for i, s := range spans {
		during := bystanders.dueIn(s).wait(0.99)
		r.figure("bystander_p99_"+names[i]+"_ms", ms(during))
		worst = max(worst, during)
		due = append(due, bystanders.dueIn(s)...)
		committed = append(committed, bystanders.committedIn(s)...)
	}
	r.atLeast("bystander_pace_ratio", float64(len(committed))/float64(max(1, len(due))), 0.95)
	r.atMost("bystander_failed", float64(due.failed()), 0)
	r.figure("bystander_p99_ms", ms(due.wait(0.99)))
	r.figure("bystander_p99_before_ms", ms(before))
	r.atMost("bystander_p99_ratio", float64(worst)/float64(before), 2)
}
