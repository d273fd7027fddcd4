package sim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// gatheredStory has some shards on one trio, whose machines are preferred in the order 2, 3, 1.
func gatheredStory(t *testing.T, shards int) *story {
	shape := calm(shards, 3)
	l := &shape.founding
	l.Machines = []domain.MachineID{1, 2, 3}
	l.Home.Order = []domain.MachineID{2, 3, 1}
	for shard := range domain.ShardID(shards) {
		for _, id := range l.Machines {
			l.Replicas = append(l.Replicas, domain.Place{Shard: shard, Machine: id})
		}
	}
	s := newStory(t, shape)
	if led := s.ledOn(2); led != shards {
		t.Fatalf("the preferred machine begins with %d of %d shards", led, shards)
	}
	return s
}

func (s *story) ledOn(id domain.MachineID) (n int) {
	for shard := range domain.ShardID(s.shards) {
		if leader := s.leaderOf(shard); leader != nil && leader.id == id {
			n++
		}
	}
	return n
}

func (s *story) sumOfTerms() (sum uint64) {
	for shard := range domain.ShardID(s.shards) {
		sum += s.replicasOf(shard)[0].status().Term
	}
	return sum
}

// measureProcessors has each machine report, every second, what a function says.
func (s *story) measureProcessors(of func(id domain.MachineID, leads int) peer.Processors) {
	var measure func()
	measure = func() {
		for _, host := range s.hosts {
			host.door().core.Mesh.SetProcessors(of(host.id, s.ledOn(host.id)))
		}
		s.after(time.Second, measure)
	}
	measure()
}

func TestLeadersStayTogetherThroughTheLossOfTheirMachineAndItsReturn(t *testing.T) {
	for how, lose := range map[string]func(*story, *server) (regain func()){
		"power":   func(_ *story, host *server) func() { host.powerOff(); return host.start },
		"network": func(s *story, host *server) func() { return s.network.isolate(host) },
	} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			s := gatheredStory(t, 4)
			s.runFor(20 * time.Second) // until no machine has only just started
			regain := lose(s, s.server(2))
			s.within(time.Second, "the next machine leads every shard", func() bool { return s.ledOn(3) == 4 })
			s.runFor(time.Second)
			regain()
			s.throughout(19*time.Second, "a machine that was lately lost leads nothing", func() bool { return s.ledOn(2) == 0 })
			s.within(2*time.Minute, "they are back", func() bool { return s.ledOn(2) == 4 })
			s.end()
		})
	}
}

func TestACrowdedMachineKeepsOnlyTheLeadersThatItHasTimeFor(t *testing.T) {
	t.Parallel()
	s := gatheredStory(t, 6)
	s.runFor(20 * time.Second) // until no machine has only just started
	following := peer.Millicores(200)
	s.measureProcessors(func(_ domain.MachineID, leads int) peer.Processors {
		used := following * peer.Millicores(6+2*leads)
		return peer.Processors{Used: used, Spare: 7000 - used}
	})
	s.runFor(20 * time.Second)
	if led := s.ledOn(2); led < 3 || led > 4 || s.ledOn(3) != 6-led {
		t.Fatalf("the machines lead %d, %d and %d shards, and the first has time for 4", led, s.ledOn(3), s.ledOn(1))
	}
	terms := s.sumOfTerms()
	s.runFor(80 * time.Second)
	if moves := s.sumOfTerms() - terms; moves != 0 {
		t.Fatalf("leaders moved %d times more under a steady load", moves)
	}
	following = 100
	s.within(20*time.Second, "they gather again", func() bool { return s.ledOn(2) == 6 })
}

func TestTwoBusyLeadersPart(t *testing.T) {
	t.Parallel()
	s := gatheredStory(t, 2)
	s.measureProcessors(func(_ domain.MachineID, leads int) peer.Processors {
		used := peer.Millicores(800 + 800*leads)
		return peer.Processors{Used: used, Spare: 4000 - used}
	})
	apart := func() bool { return s.ledOn(2) == 1 && s.ledOn(3) == 1 }
	s.within(30*time.Second, "they are apart", apart)
	s.throughout(70*time.Second, "they are apart", apart)
}

func TestALeaderThatWouldCrowdAnyMachineStays(t *testing.T) {
	t.Parallel()
	s := gatheredStory(t, 1)
	s.measureProcessors(func(_ domain.MachineID, leads int) peer.Processors {
		used := peer.Millicores(200 + 1700*leads)
		return peer.Processors{Used: used, Spare: 2000 - used}
	})
	s.throughout(30*time.Second, "it leads", func() bool { return s.ledOn(2) == 1 })
}

// The host starves it only while it has work, so it always seems sound again.
func TestLeadersLeaveAStarvedMachineAndReturnEverMoreSeldom(t *testing.T) {
	t.Parallel()
	s := gatheredStory(t, 1)
	s.measureProcessors(func(id domain.MachineID, leads int) peer.Processors {
		if id == 2 && leads > 0 {
			return peer.Processors{Withheld: 35}
		}
		return peer.Processors{Withheld: 5}
	})
	for _, absence := range []time.Duration{time.Minute, 2 * time.Minute} {
		s.within(3*time.Second, "the next machine leads", func() bool { return s.ledOn(3) == 1 })
		s.throughout(absence-time.Second, "that one leads", func() bool { return s.ledOn(3) == 1 })
		s.within(10*time.Second, "the first is tried again", func() bool { return s.ledOn(2) == 1 })
	}
}

func TestSitesThatAre20MillisecondsApart(t *testing.T) {
	for previews, most := range map[bool]time.Duration{false: 75 * time.Millisecond, true: 53 * time.Millisecond} {
		t.Run(fmt.Sprint("previews ", previews), func(t *testing.T) {
			t.Parallel()
			waits := waitsBetweenDistantSites(t, previews)
			t.Logf("the p50 is %v, and the p99 %v", waits[len(waits)/2], waits[len(waits)*99/100])
			if waits[len(waits)/2] > most {
				t.Errorf("that is over %v", most)
			}
		})
	}
}

// waitsBetweenDistantSites returns them in order. Each payment has a voter, and a credit on another shard. Terminals
// sit beside the doors that find themselves near the leaders, since real doors would send them there.
func waitsBetweenDistantSites(t *testing.T, previews bool) (waits []time.Duration) {
	const shards, sites, ms = 6, 3, time.Millisecond
	shape := calm(shards, sites)
	shape.latency, shape.syncTime = 150*time.Microsecond, 400*time.Microsecond
	shape.logFileBytes, shape.keepEntries = 4<<20, 60_000
	file := clusterfile.Layout{Shards: shards, Replicas: sites, Port: clusterfile.DefaultPort}
	for i := range shards * sites {
		file.Hosts = append(file.Hosts, clusterfile.ParseHost(fmt.Sprintf("h%d=site%d", i, i%sites)))
	}
	config, err := clusterfile.New(file)
	must(err)
	shape.founding = config.Layout()
	w := emptyWorld(t, shape)
	for _, a := range w.hosts {
		for _, b := range w.hosts {
			if config.Server(a.id).Site != config.Server(b.id).Site {
				w.network.path(a, b).delay = 10 * ms
			}
		}
	}
	s := storyOf(t, w.begin())
	s.runFor(30 * time.Second)

	var doors []*server
	var voters []*terminal
	thinking := map[domain.PaymentID]time.Duration{}
	for _, door := range s.hosts {
		if door.door().core.Mesh.DistanceToLeaders() >= domain.Far {
			continue
		}
		voter := s.addTerminal(domain.Terminal(s.bob.id.Member(), 100+uint32(door.id)))
		shown := map[domain.PaymentID]time.Duration{}
		if previews {
			voter.previewed = func(i *domain.Invitation) { shown[i.ID] = s.now }
		}
		voter.listen(door)
		voter.invited = func(i *domain.Invitation) {
			thought := s.now - cmp.Or(shown[i.ID], s.now)
			s.after(max(thinking[i.ID]-thought, 0), func() { voter.send(door, &call.Vote{ID: i.ID, Digest: i.Digest, Yes: true, Wait: true}, ignore) })
		}
		doors, voters = append(doors, door), append(voters, voter)
	}
	if len(doors) != shards {
		t.Fatalf("%d doors are near the leaders, and a site has %d", len(doors), shards)
	}

	const perSecond, payments = 1800, 2700
	for i := range payments {
		payer := s.addTerminal(domain.Terminal(s.alice.id.Member(), 1000+uint32(i)))
		s.soon(payments*time.Second/perSecond, func() {
			from, began := s.rand.IntN(shards), s.now
			pay := s.transfer(payer, s.account(from, 0), s.account((from+1+s.rand.IntN(shards-1))%shards, 0))
			pay.Terms.Legs[0].Amount, pay.Terms.Legs[1].Amount = -1, 1
			needing(pay, pick(s.world, voters...))
			pay.Wait = true
			thinking[pay.ID] = s.between(20*ms, 80*ms)
			payer.send(pick(s.world, doors...), pay, func(answer call.Answer) {
				if p, ok := answer.(*domain.Payment); ok && p.State == domain.Committed {
					waits = append(waits, s.now-began-thinking[pay.ID])
				}
			})
		})
	}
	s.within(3*time.Second, "all have committed", func() bool { return len(waits) == payments })
	slices.Sort(waits)
	return waits
}

// Each host withholds a fifth on average, and drifts between none and half over some seconds.
func TestALeadDoesNotWanderAmongHostsThatAreAllBusy(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	withheld := map[domain.MachineID]float64{}
	s.measureProcessors(func(id domain.MachineID, _ int) peer.Processors {
		withheld[id] += s.rand.NormFloat64()*5 - withheld[id]/10
		return peer.Processors{Withheld: uint32(max(20+withheld[id], 0))}
	})
	s.runFor(time.Minute)
	terms := s.sumOfTerms()
	s.runFor(10 * time.Minute)
	moves := s.sumOfTerms() - terms
	t.Logf("it moved %d times in ten minutes", moves)
	if moves > 2 {
		t.Error("that is over 2")
	}
}
