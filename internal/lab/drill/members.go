package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/attack"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/scripted"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
	"github.com/tollgate-clearing/tollgate/internal/server/netpoll"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// honestPatience is how long an honest payment is tried before it has failed.
const honestPatience = 5 * time.Second

// A siege is the hostile drill in progress.
type siege struct {
	*run
	*bystanders
	attackers  *scripted.Process
	length     time.Duration // of each attack
	lastMember domain.MemberID
	weighed    int // bytes of the attackers' rows
}

// A round is one attack by so many members, or by none.
type round struct {
	attack.Attack
	members int
	span    span

	sent, elections int
	requests        float64 // a second, that the doors took
	cores, rssMB    float64 // of the server that used most
	revoke          time.Duration
	keptPerS        float64
}

// hostileMembers has new members make each attack in turn, so that each begins with all its budget.
func hostileMembers(r *run) {
	attacks := r.chosenAttacks()
	w := r.workload()
	w.Size.Shards = 2
	w.Size.Terminals = sized(r, 120, 1000)
	w.SetAccounts(sized(r, 20_000, 200_000))
	w.SetRate(cmp.Or(r.Rate, sized(r, 100.0, 500)))
	w.Pools.Rate = nil
	w.Liars = workload.Liars{}
	w.Patience = honestPatience
	r.parts = 1
	r.start(w, localcluster.Options{}, 0)
	s := &siege{run: r, bystanders: r.startBystanders(), attackers: r.startScripted(), length: sized(r, time.Second, 10*time.Second), lastMember: ownMember + 10}

	// What the drill itself does to honest payments is done in the quiet spell too.
	const disturbing = attack.Election | attack.BusyBystander
	quiet := map[attack.Needs]*round{}
	for _, a := range attacks {
		if needs := a.Needs & disturbing; quiet[needs] == nil {
			quiet[needs] = s.stage(attack.Attack{Name: "quiet", Needs: needs}, 0)
		}
	}
	var rounds []*round
	for _, members := range sized(r, []int{2}, []int{1, 10}) {
		for _, a := range attacks {
			rounds = append(rounds, s.stage(a, members))
		}
	}
	s.stop()
	if s.weighed == 0 && slices.ContainsFunc(attacks, func(a attack.Attack) bool { return a.Needs&attack.Weighing != 0 }) {
		r.must(errors.New("none of the attackers' rows was found, so nothing was weighed"))
	}
	r.finish()

	honest := append(r.load.clean, s.paid...)
	worst := map[string]float64{}
	r.say("%-13s %7s %10s %6s %8s %6s %9s %6s %6s %9s %8s", "attack", "members", "requests/s", "failed", "p99 ms", "ratio", "elections", "cores", "rss MB", "revoke ms", "kept B/s")
	for _, o := range rounds {
		during := honest.dueIn(o.span)
		p99 := min(during.wait(0.99), honestPatience)
		ratio := float64(p99) / float64(max(honest.dueIn(quiet[o.Needs&disturbing].span).wait(0.99), 1))
		r.say("%-13s %7d %10.0f %6d %8.1f %6.2f %9d %6.2f %6.0f %9.0f %8.0f",
			o.Name, o.members, o.requests, during.failed(), ms(p99), ratio, o.elections, o.cores, o.rssMB, ms(o.revoke), o.keptPerS)
		for key, value := range map[string]float64{"failed": float64(during.failed()), "ratio": ratio,
			"elections": float64(o.elections), "rss": o.rssMB, "revoke": ms(o.revoke), "kept": o.keptPerS} {
			worst[key] = max(worst[key], value)
		}
	}
	if worst["failed"] > 0 {
		r.say("in the whole run, %d of the load's payments failed and %d of the bystanders', and the servers refused %d as voter_behind",
			r.load.clean.failed(), s.paid.failed(), r.cluster.Sum(r.ctx, "voter_behind_refusals_total"))
	}
	r.figure("attacks", float64(len(attacks)))
	r.atMost("honest_failed", worst["failed"], 0)
	r.atMost("honest_p99_ratio", worst["ratio"], 2)
	r.atMost("elections", worst["elections"], 0)
	r.atMost("server_rss_max_mb", worst["rss"], 1024)
	r.atMost("revoke_max_ms", worst["revoke"], 2000)
	r.atMost("kept_bytes_per_s", worst["kept"], mostKeptPerS)
}

func (r *run) chosenAttacks() (chosen []attack.Attack) {
	for _, name := range r.Attacks {
		i := slices.IndexFunc(attack.All, func(a attack.Attack) bool { return a.Name == name })
		if i < 0 {
			r.must(fmt.Errorf("no attack is called %q: internal/lab/drill/README.md lists them", name))
		}
		chosen = append(chosen, attack.All[i])
	}
	if chosen == nil {
		return attack.All
	}
	return chosen
}

// stage runs a round. Half way through, an operator revokes one of the attacking terminals.
func (s *siege) stage(a attack.Attack, members int) *round {
	o := &round{Attack: a, members: members}
	band := s.enrol(members)
	if a.Needs&attack.Revocation != 0 {
		s.revokeAll(band)
	}
	length, weighing := s.length, a.Needs&attack.Weighing != 0
	if s.Full && weighing && members == 1 {
		length = weighFor
	}
	terms, began := s.terms(), time.Now()
	o.span.from = s.now()
	stopGauging := s.gauge(o)
	ctx, cancel := context.WithTimeout(s.ctx, length)
	defer cancel()
	attackers := s.spawn(func() { o.sent = s.attack(a.Name, band, length) })
	if a.Needs&attack.BusyBystander != 0 {
		defer s.spawn(func() { s.payHard(ctx) })()
	}

	s.sleep(length / 2)
	if a.Needs&attack.Election != 0 {
		terms += s.handOverEveryShard()
	}
	if members > 0 {
		o.revoke = s.revoke(domain.Terminal(band[0].ID, s.hostileCallers()-1))
	}
	<-ctx.Done()
	attackers()
	s.sleep(s.length / 5) // while what they left open falls due
	o.span.to = s.now()
	stopGauging()
	if weighing {
		o.keptPerS = float64(s.weigh(a.Name, band, began)) / min(length+savedFor, weighFor).Seconds()
	}
	s.revokeAll(band) // or doors would go on reading what they had sent, during the next round
	s.ready()
	o.elections = int(s.terms() - terms)
	s.count(o.sent)
	s.say("%s, by %d members: they sent %d; the busiest server used %.2f cores, the largest %.0f MB; %d elections", a.Name, members, o.sent, o.cores, o.rssMB, o.elections)
	return o
}

// attack returns how much the members sent.
func (s *siege) attack(name string, band []*attack.Member, length time.Duration) int {
	if len(band) == 0 {
		return 0
	}
	order := scripted.AttackOrder{Name: name, Target: band[0].Target, Accounts: map[domain.MemberID][][]uint64{}, Callers: s.hostileCallers(), For: length}
	for _, m := range band {
		order.Accounts[m.ID] = m.Accounts
	}
	sent, err := s.attackers.Attack(order)
	s.must(err)
	return sent
}

// hostileCallers is how many each hostile member has: its terminals, and last its gateway.
func (r *run) hostileCallers() uint32 { return sized[uint32](r, 3, 50) + 1 }

// enrol makes hostile members, each with its accounts.
func (s *siege) enrol(members int) []*attack.Member {
	target := attack.Target{Victim: victim, VictimAccount: s.savings, Files: sized(s.run, 200, netpoll.MaxFiles()*3/4/max(members, 1))}
	target.Time = domain.IDTimeAt(0, domain.WallTime(time.Now().Add(-5*time.Minute).UnixNano()))
	for _, server := range s.cluster.Config.Servers {
		target.Doors = append(target.Doors, server.Door)
		target.Peers = append(target.Peers, server.Peer)
		target.Monitors = append(target.Monitors, server.Monitor)
	}
	band := make([]*attack.Member, members)
	s.each(members, members, func(i int) {
		m := &attack.Member{Target: target, ID: s.lastMember + domain.MemberID(i+1)}
		_, m.Accounts = s.openUnrecorded(m.ID, 64)
		band[i] = m
	})
	s.lastMember += domain.MemberID(members)
	return band
}

func (r *run) revokeAll(band []*attack.Member) {
	callers := int(r.hostileCallers())
	for _, m := range band {
		r.each(callers, callers, func(i int) { r.revoke(domain.Terminal(m.ID, uint32(i+1))) })
	}
}

// revoke returns how long an operator needed, trying one server after another.
func (r *run) revoke(id domain.TerminalID) time.Duration {
	began, servers := time.Now(), r.cluster.Servers()
	next := int(id.Member())
	r.must(localcluster.Poll(r.ctx, func() error {
		next++
		ctx, cancel := context.WithTimeout(r.ctx, 5*time.Second)
		defer cancel()
		_, err := r.cluster.Operate(servers[next%len(servers)]).Revoke(ctx, &pb.RevokeRequest{Terminal: name(id).Proto()})
		return err
	}))
	return time.Since(began)
}

// handOverEveryShard gives each shard a new leader, and returns how many elections that needs.
func (r *run) handOverEveryShard() (elections uint64) {
	for _, shard := range r.shards() {
		old := r.leader(shard)
		r.must(localcluster.Poll(r.ctx, func() error {
			if r.leader(shard) != old {
				return nil
			}
			state, err := r.cluster.Describe(r.ctx, old)
			if err == nil {
				_, err = r.cluster.Operate(old).HandOver(r.ctx, &pb.HandOverRequest{StateVersion: state.StateVersion})
			}
			return cmp.Or(err, fmt.Errorf("server %d still leads", old))
		}))
		elections++
	}
	return elections
}

// gauge follows the servers' memory, processor time and requests, until the function that it returns is called.
func (r *run) gauge(o *round) (stop func()) {
	began, servers := time.Now(), r.cluster.Servers()
	first, last := make([]map[string]int64, len(servers)), make([]map[string]int64, len(servers))
	look := func() {
		for i, state := range r.cluster.States(r.ctx, servers...) {
			if state == nil {
				continue
			}
			last[i] = state.Metrics
			if first[i] == nil {
				first[i] = state.Metrics
			}
			o.rssMB = max(o.rssMB, float64(state.Metrics["rss_bytes"])/(1<<20))
		}
	}
	stopLooking := r.repeat(250*time.Millisecond, look)
	return func() {
		stopLooking()
		look()
		for i := range servers {
			perSecond := func(metric string) float64 {
				return float64(last[i][metric]-first[i][metric]) / time.Since(began).Seconds()
			}
			o.cores = max(o.cores, perSecond("cpu_us_total")/1e6)
			o.requests += perSecond("requests_total")
		}
	}
}
