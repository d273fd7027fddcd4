package drill

import (
	"errors"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// A delay is a way for attempts to be held up on their way through a server.
type delay struct {
	key, told  string
	length     time.Duration
	begin, end func(server domain.MachineID)
}

func (r *run) delays() []delay {
	c, nothing := r.cluster, func(domain.MachineID) {}
	return []delay{
		{"frozen", "in a frozen server", sized(r, time.Second, 20*time.Second),
			func(id domain.MachineID) { c.Freeze(id) }, func(id domain.MachineID) { c.Thaw(id) }},
		// This one is short, since the server soon gives up on an attempt, and then nobody hears its fate.
		{"between_servers", "by a partition between servers", 100 * time.Millisecond, c.Isolate, func(domain.MachineID) { c.Heal() }},
		// The traps play this one by themselves.
		{"before_the_server", "by a partition between clients and their server", 0, nothing, nothing},
	}
}

// lateCalls has clients abandon attempts and move on, and then lets the attempts arrive.
// One counts as injected only if its answer shows that it was not just lost or shed.
func lateCalls(r *run) {
	w := r.workload()
	w.Size.Shards = sized(r, 2, w.Size.Shards)
	r.start(w, localcluster.Options{Partitionable: true}, electionStall+5*time.Second)
	operator := r.dial(client.Config{Servers: r.cluster.Config.ForOperators(), TLS: r.cluster.Operator.ClientTLS()})

	late := map[string]bool{} // by story
	cast := 0
	for _, d := range r.delays() {
		_, follower, _ := r.replicas(0)
		var stragglers []*straggler
		for range sized(r, 1, 16) {
			for _, story := range lateStories {
				cast++
				stragglers = append(stragglers, r.newStraggler(story, cast, operator, follower))
			}
		}
		r.delayAttempts(d, follower, stragglers, late)
	}
	r.delayActs()

	neverLate := 0
	for _, story := range lateStories {
		if !late[story.name] {
			r.say("never seen to arrive late: %s", story.name)
			neverLate++
		}
	}
	r.atMost("stories_never_late", float64(neverLate), 0)
	r.finish()
}

// delayAttempts plays every straggler's story through one delay.
func (r *run) delayAttempts(d delay, server domain.MachineID, stragglers []*straggler, late map[string]bool) {
	checks := make([]func() error, len(stragglers))
	movedOn := r.crowd(len(stragglers), func(i int) { checks[i] = stragglers[i].story.play(stragglers[i]) })
	for _, s := range stragglers {
		r.awaitCatch(s.trap)
	}
	d.begin(server)
	r.say("%d attempts through server %d are held up %s", len(stragglers), server, d.told)
	for _, s := range stragglers {
		s.trap.hangUp()
		s.giveUp()
	}
	// They go on only now, so that none can be early: a freeze takes a moment to reach every thread.
	movedOn()
	for _, s := range stragglers {
		s.trap.letGo()
	}
	r.sleep(d.length)
	d.end(server)

	arrived := 0
	for _, s := range stragglers {
		if r.awaitFate(s.trap) != lost {
			late[s.story.name] = true
			arrived++
		}
	}
	r.count(arrived)
	r.figure("late_"+d.key, float64(arrived))
	r.say("their clients have moved on, and %d of them arrived after that", arrived)
	r.ready()
	r.each(len(stragglers), 16, func(i int) {
		if err := checks[i](); err != nil {
			r.violate("%s, held up %s: %v", stragglers[i].story.name, d.told, err)
		}
	})
}

// delayActs holds up a Drain and a HandOver on their way to a leader. The operator drains it by another
// path, undoes that and has it lead again. Freezing would not do: only that server can take the later calls.
func (r *run) delayActs() {
	id := r.leader(0)
	abandon := func(call string, act func(*client.Server) error) *trap {
		t := r.setTrap(call, identity.Operator(1), id)
		server, err := client.OpenServer(t.address, t.config)
		r.must(err)
		defer server.Close()
		abandoned := r.spawn(func() { _ = act(server) })
		r.awaitCatch(t)
		t.hangUp()
		abandoned()
		return t
	}
	traps := []*trap{ // in this order, since a drained server would refuse to hand over anyway
		abandon("HandOver", func(s *client.Server) error { return s.HandOver(r.ctx, 0) }),
		abandon("Drain", func(s *client.Server) error { return s.Drain(r.ctx, true) }),
	}
	r.setDrained(true, id)
	r.setDrained(false, id)
	r.handOver(0, id)

	for _, t := range traps {
		t.letGo()
		fate := r.awaitFate(t)
		if fate != lost {
			r.inject("a %s reached server %d after it had been drained and put back", t.call, id)
		}
		if fate == accepted {
			r.violate("server %d carried out an abandoned %s, after later calls", id, t.call)
		}
	}
}

// handOver makes a server the leader of its shard.
func (r *run) handOver(shard domain.ShardID, to domain.MachineID) {
	r.must(localcluster.Poll(r.ctx, func() error {
		leader := r.leader(shard)
		if leader == to {
			return nil
		}
		server, err := client.OpenServer(r.cluster.Config.Server(leader).Door, client.Config{TLS: r.cluster.Operator.ClientTLS()})
		r.must(err)
		defer server.Close()
		return errors.Join(errors.New("another server leads"), server.HandOver(r.ctx, uint32(to)))
	}))
}
