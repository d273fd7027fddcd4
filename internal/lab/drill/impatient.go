package drill

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

const (
	// A busy terminal starts a payment at each busyInterval, whatever has become of the earlier ones.
	busyInterval = 5 * time.Millisecond
	// impatience is how long it waits for any call.
	impatience = 100 * time.Millisecond
)

// impatient takes a shard's majority away from terminals that never pause. Their
// backlog has them calling far faster than a door allows. They must still be answered,
// and recover when the shard does, and payments that avoid the shard must not notice.
func impatient(r *run) {
	w := r.workload()
	w.Liars.Terminals = 0 // a liar that hangs up would count as unanswered
	length := sized(r, 4*time.Second, 10*time.Second)
	r.start(w, localcluster.Options{Partitionable: true}, 2*length+5*time.Second)
	shard := r.busiest(w)
	terminals := r.busyTerminals(sized(r, 2, 12), shard)

	storm, calmDown := context.WithCancel(r.ctx)
	defer calmDown()
	settled := r.crowd(len(terminals), func(i int) { terminals[i].payUntil(storm) })
	r.sleep(time.Second)
	quiet := span{from: r.now()}
	r.sleep(length)
	quiet.to = r.now()

	leader, second, third := r.replicas(shard)
	r.cluster.Partition(leader, second, third)
	r.cluster.Partition(second, third)
	r.inject("the replicas of shard %d are cut off from each other", shard)
	outage := span{from: r.now()}
	r.sleep(length)
	r.cluster.Heal()
	outage.to = r.now()
	r.say("shard %d has its majority again", shard)

	after := span{outage.to, outage.to + sized(r, 7*time.Second, 15*time.Second)}
	r.sleep(after.to - r.now())
	calmDown()
	settled()
	r.must(nil)

	var busy timeline
	abandoned, lag := 0, time.Duration(0)
	for _, t := range terminals {
		busy = append(busy, t.payments...)
		abandoned += t.abandoned
		lag = max(lag, t.lag)
	}
	r.count(abandoned)
	report := r.finish().Report
	r.validUpTo("busy_lag_max_ms", ms(lag), 500) // as for the load: this process may have read as late an answer that came in time
	r.figure("busy_payments", float64(len(busy)))
	r.figure("busy_aborted", float64(busy.failed()))
	r.figure("unanswered", float64(report.Unanswered+report.LateAnswers))
	r.figure("refusal_max_ms", ms(report.RefusalMax))

	recovery := max(busy.recovery(after, impatience), r.load.clean.recovery(after, impatience))
	for _, p := range busy.dueIn(outage) {
		recovery = max(recovery, p.done-after.from)
	}
	r.atMost("recovery_s", recovery.Seconds(), 2)
	r.figure("outage_ms", ms(busy.outage(span{outage.from, after.to})))

	bystanders := r.load.clean.avoiding(shard)
	before, during := bystanders.dueIn(quiet).wait(0.99), bystanders.dueIn(span{outage.from, outage.to + recovery}).wait(0.99)
	r.figure("bystander_p99_before_ms", ms(before))
	r.figure("bystander_p99_ms", ms(during))
	r.atMost("bystander_p99_ratio", float64(during)/float64(max(before, 1)), 2)
}

// A busyTerminal uses the Go client as a hasty program would.
type busyTerminal struct {
	*run
	client *client.Client
	terms  []client.Terms // which it pays in turn

	mu        sync.Mutex
	payments  timeline
	abandoned int           // calls
	lag       time.Duration // the most that it was late in giving one up
}

// busyTerminals each have a member of their own. Every payment of theirs needs the
// shard: half stay within it, and half are coordinated by another.
func (r *run) busyTerminals(n int, shard domain.ShardID) []*busyTerminal {
	terminals := make([]*busyTerminal, n)
	other := (shard + 1) % domain.ShardID(len(r.shards()))
	for i := range terminals {
		member := lessor + domain.MemberID(i)
		accounts := r.open(member, 2)
		t := &busyTerminal{run: r, client: r.dial(r.config(identity.Terminal(domain.Terminal(member, 1))))}
		gateway := r.gateway(member, 2)
		for _, payer := range []uint64{accounts[shard][0], accounts[other][0]} {
			_, err := gateway.SetDelegates(r.ctx, payer, 1)
			r.must(err)
			t.terms = append(t.terms, client.Transfer(payer, accounts[shard][1], 1, workload.Currency))
		}
		terminals[i] = t
	}
	return terminals
}

// payUntil starts payments until the storm is over, and returns when all have an outcome.
func (t *busyTerminal) payUntil(storm context.Context) {
	var paying sync.WaitGroup
	defer paying.Wait()
	for n, due := 0, t.now(); storm.Err() == nil; n, due = n+1, due+busyInterval {
		t.sleep(due - t.now())
		paying.Go(func() { t.pay(storm, t.terms[n%len(t.terms)], due) })
	}
}

// pay proposes and polls by turns, with no pause. After the storm it waits for as long as it takes.
func (t *busyTerminal) pay(storm context.Context, terms client.Terms, due time.Duration) {
	id := t.client.NewID(terms)
	var outcome client.Payment
	for turn := 0; !outcome.Decided() && storm.Err() == nil; turn++ {
		ctx, cancel := context.WithTimeout(t.ctx, impatience)
		began := time.Now()
		var err error
		if turn%2 == 0 {
			outcome, err = t.client.Pay(ctx, id, terms)
		} else {
			outcome, err = t.client.Status(ctx, id)
		}
		cancel()
		if errors.Is(err, context.DeadlineExceeded) {
			t.mu.Lock()
			t.abandoned++
			t.lag = max(t.lag, time.Since(began)-impatience)
			t.mu.Unlock()
		} else if !errors.Is(err, client.NotFound) {
			t.must(err)
		}
	}
	if !outcome.Decided() {
		ctx, cancel := context.WithTimeout(t.ctx, patience)
		defer cancel()
		var err error
		outcome, err = t.client.Pay(ctx, id, terms)
		t.must(err)
	}
	done := t.now()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.payments = append(t.payments, payment{due: due, done: done, wait: done - due, committed: outcome.Committed()})
}
