package overload

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func servers(ids ...domain.MachineID) []domain.MachineID { return ids }

// network returns tills with standbys, and a few gateways, which all pay on a shard and wait for as long as it takes.
func network(shard domain.ShardID, tills int, perSecond float64, during Span) (crowds []Crowd) {
	for member := range domain.MemberID(4) {
		c := Crowd{Member: 10*domain.MemberID(shard) + member + 1, Clients: tills / 3, Standby: true, Staggered: true, Shard: shard,
			Patience: time.Minute, PerSecond: perSecond / 4, During: during, Think: 5 * ms}
		if member == 0 {
			c.Clients = 6
			c.Gateways = true
		}
		crowds = append(crowds, c)
	}
	return crowds
}

func run(t *testing.T, s Scene) *Seen {
	s.Limits = domain.DefaultLimits()
	all := Together(s.Run()...)
	whole := Span{0, s.Length}
	t.Logf("%d payments, %d failed, %d hanging; the longest wait %v, the slowest answer %v; %d attempts lost, %d pings, %d handshakes",
		len(all.payments), all.Failed(), all.Hanging, all.Wait(1, whole), all.SlowestAnswer, all.Unanswered, all.Pings, all.Handshakes(whole))
	return all
}

// wantTermination is what must hold whatever the fault.
func wantTermination(t *testing.T, all *Seen) {
	t.Helper()
	if all.Failed() > 0 || all.Hanging > 0 || all.SlowestAnswer > 2*second {
		t.Errorf("%d payments failed, %d hang, and the slowest answer took %v", all.Failed(), all.Hanging, all.SlowestAnswer)
	}
}

func TestTheSameFaultsHaveTheSameResult(t *testing.T) {
	t.Parallel()
	scene := Scene{Shards: 2, Length: 9 * second, Limits: domain.DefaultLimits(), Crowds: network(0, 60, 200, Span{second, 8 * second}), Faults: []Fault{
		{Dark, servers(2), Span{2 * second, 7 * second}}, {CutOff, servers(4, 5, 6), Span{3 * second, 6 * second}}, {Killed, servers(3), Span{4 * second, 5 * second}}}}
	if !reflect.DeepEqual(scene.Run(), scene.Run()) {
		t.Error("the result does not follow from the seed alone")
	}
}

// The doors need about a second for the handshakes alone, and the payments of the outage wait meanwhile.
func TestAfterABlackoutNoAnswerIsLateAndNothingHangs(t *testing.T) {
	for name, lastBack := range map[string]time.Duration{"together": 8 * second, "one by one": 10 * second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const tills = 6000
			out, after := Span{5 * second, 8 * second}, Span{8 * second, 15 * second}
			all := run(t, Scene{Length: after.To + second, Crowds: network(0, tills, 2000, Span{4 * second, after.To}),
				Faults: []Fault{{Killed, servers(1), out}, {Killed, servers(2), Span{out.From, (out.To + lastBack) / 2}}, {Killed, servers(3), Span{out.From, lastBack}}}})
			wantTermination(t, all)
			took, handshakes := recovery(all, after), all.Handshakes(after)
			t.Logf("waits were normal after %v, and %d handshakes", took, handshakes)
			if took > 5*second || handshakes > tills*3/2 {
				t.Error("that is too long, or too many")
			}
		})
	}
}

func TestAllTerminalsReturnAtOnceAndAServerDies(t *testing.T) {
	t.Parallel()
	const tills = 6000
	after := Span{5 * second, 12 * second}
	all := run(t, Scene{Length: after.To + second, Reset: after.From, Crowds: network(0, tills, 2000, Span{4 * second, after.To}),
		Faults: []Fault{{Killed, servers(3), Span{after.From + 500*ms, time.Hour}}}})
	wantTermination(t, all)
	took, handshakes := recovery(all, after), all.Handshakes(after)
	t.Logf("waits were normal after %v, and %d handshakes", took, handshakes)
	if took > 5*second || handshakes > 2*tills {
		t.Error("that is too long, or too many")
	}
}

// A payment may lose that time twice: at its proposer's door, and at its voter's.
func TestADarkDoorCostsThoseWithStandbysNoHandshakeAndLittleTime(t *testing.T) {
	for kind, longest := range map[FaultKind]time.Duration{Dark: 600 * ms, DarkToTerminals: 800 * ms} {
		t.Run(fmt.Sprint(kind), func(t *testing.T) {
			t.Parallel()
			dark := Span{3 * second, 8 * second}
			all := run(t, Scene{Length: dark.To + second, Crowds: network(0, 300, 1000, Span{second, dark.To}), Faults: []Fault{{kind, servers(2), dark}}})
			wantTermination(t, all)
			if wait := all.Wait(1, Span{0, dark.To}); wait > longest || all.Handshakes(dark) > 0 {
				t.Errorf("the longest wait was %v, with %d handshakes", wait, all.Handshakes(dark))
			}
		})
	}
}

func TestTerminalsLeaveASlowDoorForAQuickOne(t *testing.T) {
	t.Parallel()
	slow := Span{3 * second, 10 * second}
	all := run(t, Scene{Length: slow.To + second, Crowds: network(0, 1500, 6000, Span{2 * second, slow.To}), Faults: []Fault{{Slow, servers(2), slow}}})
	wantTermination(t, all)
	if wait := all.Wait(0.99, Span{slow.From + 3*second, slow.To}); wait > 500*ms || all.Handshakes(slow) > 0 {
		t.Errorf("the p99 stayed at %v, with %d handshakes", wait, all.Handshakes(slow))
	}
}

// Every terminal starts at a follower, so the doors are the bottleneck, and their queues are in their sockets.
func TestABurstAtSlowDoorsFailsNoPaymentAndCausesNoHandshake(t *testing.T) {
	const tills = 3000
	burst, after := Span{4 * second, 7 * second}, Span{7 * second, 20 * second}
	pings := map[bool]int{}
	for _, deaf := range []bool{false, true} {
		var crowds []Crowd
		for member := range domain.MemberID(10) {
			crowds = append(crowds, Crowd{Member: member + 1, Clients: tills / 10, Doors: servers(2, 3), Staggered: true, Deaf: deaf,
				Patience: time.Minute, PerSecond: 500, During: burst, Think: 50 * ms})
		}
		all := run(t, Scene{Length: after.To, Crowds: crowds, Faults: []Fault{{Slow, servers(2, 3), Span{burst.From, after.To}}}})
		pings[deaf] = all.Pings
		handshakes := all.Handshakes(Span{burst.From, after.To})
		if all.Failed() > 0 || all.Hanging > 0 || !deaf && handshakes > tills/20 {
			t.Errorf("deaf is %v: %d payments failed and %d hang, after %d handshakes", deaf, all.Failed(), all.Hanging, handshakes)
		}
	}
	if pings[false] >= pings[true] {
		t.Errorf("hearing how far behind the doors are spared no pings: %v", pings)
	}
}

// Both sides of the cut have a shard that works, and terminals that pay on each, and vote, wherever they are.
func TestTerminalsAtADoorThatMissesAShardStillPayAndVoteThere(t *testing.T) {
	for _, standby := range []bool{false, true} {
		t.Run(fmt.Sprint("standby ", standby), func(t *testing.T) {
			t.Parallel()
			cut, paying := Span{2 * second, 10 * second}, Span{second, 16 * second}
			crowds := append(network(0, 120, 200, paying), network(1, 120, 200, paying)...)
			for i := range crowds {
				crowds[i].Standby = standby
			}
			all := run(t, Scene{Shards: 2, Length: paying.To + second, Crowds: crowds, Faults: []Fault{{CutOff, servers(4, 5, 6), cut}}})
			wantTermination(t, all)
			if wait := all.Wait(1, Span{cut.From + 3*second, paying.To}); wait > 300*ms || all.Handshakes(cut) > 300 {
				t.Errorf("three seconds into the cut, a wait was still %v, after %d handshakes", wait, all.Handshakes(cut))
			}
		})
	}
}

func TestAShardThatIsOutCostsTheOthersPaymentsNothing(t *testing.T) {
	for _, kind := range []FaultKind{Killed, Isolated} {
		t.Run(fmt.Sprint(kind), func(t *testing.T) {
			t.Parallel()
			out, paying := Span{3 * second, 40 * second}, Span{second, 39 * second}
			sound, stricken := network(0, 120, 200, paying), network(1, 120, 50, paying)
			scene := Scene{Shards: 2, Length: out.To, Limits: domain.DefaultLimits(), Crowds: append(sound, stricken...), Faults: []Fault{{kind, servers(4, 5, 6), out}}}
			all := Together(scene.Run()[:len(sound)]...)
			wantTermination(t, all)
			before, during := all.Wait(0.99, Span{paying.From, out.From - second/2}), all.Wait(0.99, Span{out.From + 3*second, paying.To})
			t.Logf("the p99 was %v before, and %v during, with %d handshakes", before, during, all.Handshakes(out))
			if during > 2*before || all.Wait(1, Span{out.From + 3*second, paying.To}) > second || all.Handshakes(out) > 8*126 {
				t.Error("that is too long, or too many")
			}
		})
	}
}

// A gateway has one window for all shards, and its calls for the one that dies are held for a while, and then repeated.
func TestCallsForADeadShardHoldBackNoneOfAGatewaysOthers(t *testing.T) {
	t.Parallel()
	out, paying := Span{2 * second, 8 * second}, Span{second, 8 * second}
	all := run(t, Scene{Shards: 2, Length: out.To + second, Faults: []Fault{{Killed, servers(4, 5, 6), out}}, Crowds: []Crowd{
		{Member: 1, Clients: 1, Gateways: true, Doors: servers(2), Aside: 0.5, Patience: time.Minute, PerSecond: 6000, During: paying}}})
	wantTermination(t, all)
	if wait := all.Wait(1, paying); wait > calmWait {
		t.Errorf("a payment on the sound shard waited %v", wait)
	}
}

// Two servers that have lost the third and the witnesses can have no leader, so nobody should try them.
func TestTerminalsDoNotAllRushAtTheServersOfAShardThatIsCutOff(t *testing.T) {
	t.Parallel()
	cut, crowd := Span{2 * second, 4500 * ms}, tills(4000, 1500, Span{2 * second, 4 * second}, 1, 2, 3)
	crowd.Standby = false
	for _, c := range []struct {
		lost        []domain.MachineID
		least, most int
	}{{servers(4, 5, 6), 100, 1000}, {servers(4, 5), 0, 0}} {
		all := run(t, Scene{Shards: 2, Length: cut.To, Crowds: []Crowd{crowd}, Faults: []Fault{{Isolated, c.lost, cut}}})
		wantTermination(t, all)
		if n := all.Handshakes(cut); n < c.least || n > c.most {
			t.Errorf("%d tried servers %v", n, c.lost)
		}
	}
}

// The gateways have held back several seconds of the slow doors' time.
func TestAfterABlackoutSlowDoorsAreGivenOnlyWhatTheyCanAnswer(t *testing.T) {
	t.Parallel()
	out := Span{2 * second, 5 * second}
	var crowds []Crowd
	for member := range domain.MemberID(40) {
		crowds = append(crowds, Crowd{Member: member + 1, Clients: 1, Gateways: true, Patience: time.Minute, PerSecond: 250, During: out})
	}
	wantTermination(t, run(t, Scene{Length: 20 * second, Doors: 1, Crowds: crowds,
		Faults: []Fault{{Killed, servers(1, 2, 3, 4), out}, {Slow, servers(4), Span{out.To + ms, time.Hour}}}}))
}
