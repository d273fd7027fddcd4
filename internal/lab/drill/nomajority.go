package drill

import (
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/local"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func noMajority(r *run) {
	w := r.workload()
	w.Liars.Terminals = 0 // a liar that hangs up would count as unanswered
	length := sized(r, 3*time.Second, 10*time.Second)
	r.start(w, local.Options{Cuttable: true}, 2*length+5*time.Second)
	c, shard := r.cluster, r.busiest(w)

	var spans []span
	outage := func(told string, lose, regain func(leader, second, third domain.ServerID)) {
		earlier := r.commitOn(shard)
		leader, second, third := r.replicas(shard)
		lose(leader, second, third)
		r.inject("shard %d: %s", shard, told)
		from := r.now()
		r.expectRefusal(shard, earlier, length)
		spans = append(spans, span{from, r.now()})
		regain(leader, second, third)
		r.ready()
		r.sleep(length / 3)
	}
	outage("both followers are killed",
		func(_, second, third domain.ServerID) { c.Kill(second, third) },
		func(_, second, third domain.ServerID) { r.must(c.Restart(second, third)) })
	outage("the replicas are cut off from each other",
		func(leader, second, third domain.ServerID) { c.Cut(leader, second, third); c.Cut(second, third) },
		func(_, _, _ domain.ServerID) { c.Heal() })
	outage("every replica is killed",
		func(leader, second, third domain.ServerID) { c.Kill(leader, second, third) },
		func(leader, second, third domain.ServerID) { r.must(c.Restart(leader, second, third)) })

	report := r.finish().Report
	r.atMost("refusal_max_ms", ms(report.RefusalMax), 2000)
	r.atMost("unanswered", float64(report.Unanswered), 0)
	r.atMost("late_answers", float64(report.LateAnswers), 0)
	r.atMost("unresolved", float64(report.Unresolved), 0)

	var due, committed timeline
	bystanders := r.load.clean.avoiding(shard)
	for _, s := range spans {
		due, committed = append(due, bystanders.dueIn(s)...), append(committed, bystanders.committedIn(s)...)
	}
	r.atLeast("bystander_pace_ratio", float64(len(committed))/float64(max(1, len(due))), 0.95)
	r.atMost("bystander_failed", float64(due.failed()), 0)
	r.figure("bystander_p99_ms", ms(due.wait(0.99)))
}

// expectRefusal keeps asking a shard that has no true majority, through its own
// doors and another shard's. It must give no result, except that an earlier
// payment has committed, which is true for ever.
func (r *run) expectRefusal(shard domain.ShardID, earlier client.PaymentID, length time.Duration) {
	p, other := r.prober(), (shard+1)%domain.ShardID(len(r.shards()))
	doors := append([]domain.ServerID{r.cluster.Topology.Replicas(other)[0]}, r.cluster.Topology.Replicas(shard)...)
	ask := func(door domain.ServerID) {
		within, inward := p.transfer(shard, shard), p.transfer(other, shard)
		answers := r.ask(door, statusRequest(earlier), accountRequest(p.accounts[shard][0]),
			payRequest(p.NewID(within), within), payRequest(p.NewID(inward), inward))
		if a := answers[0]; a != nil && a.GetPayment().GetState() != pb.State_STATE_COMMITTED {
			r.violate("server %d forgot that %s committed: %v", door, earlier, a)
		}
		if answers[1] != nil {
			r.violate("server %d read an account of shard %d without a majority: %v", door, shard, answers[1])
		}
		for _, a := range answers[2:] {
			if a.GetPayment().GetState() == pb.State_STATE_COMMITTED {
				r.violate("server %d committed on shard %d without a majority: %v", door, shard, a)
			}
		}
	}
	var stops []func()
	for _, door := range doors {
		stops = append(stops, r.repeat(200*time.Millisecond, func() { ask(door) }))
	}
	r.sleep(length)
	for _, stop := range stops {
		defer r.spawn(stop)()
	}
}
