package overload

import (
	"reflect"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// capacity is the payments a second that the modelled shard can commit.
const capacity = 22_000

const second, ms = time.Second, time.Millisecond

// calmWait bounds the p99 of a shard that is not overloaded.
const calmWait = 100 * ms

// play adds a light member, which pays throughout, and returns what it and the other crowds saw.
func play(s Scene) (light *Seen, crowds []*Seen) {
	s.Limits = domain.DefaultLimits()
	s.Crowds = append(s.Crowds, Crowd{Member: 99, Clients: 6, PerSecond: 300, During: Span{0, s.Length}})
	seen := s.Run()
	return seen[len(seen)-1], seen[:len(seen)-1]
}

// fourMembers share a load equally, with 30 terminals each or with 3 gateways.
func fourMembers(load float64, during Span, gateways, impolite bool) (crowds []Crowd) {
	for member := range domain.MemberID(4) {
		c := Crowd{Member: member + 1, Clients: 30, Gateways: gateways, Impolite: impolite, PerSecond: load * capacity / 4, During: during}
		if gateways {
			c.Clients = 3
		}
		crowds = append(crowds, c)
	}
	return crowds
}

// recovery returns how far into a span the p99 comes down for good. It leaves out the last half second.
func recovery(seen *Seen, after Span) (took time.Duration) {
	const step = 250 * ms
	for at := after.From; at < after.To-2*step; at += step {
		if seen.Wait(0.99, Span{at, at + step}) > calmWait {
			took = at + step - after.From
		}
	}
	return took
}

func TestTheSameSceneHasTheSameResult(t *testing.T) {
	t.Parallel()
	scene := Scene{Seed: 7, Length: second, Crowds: fourMembers(3, Span{0, second}, false, true)}
	_, first := play(scene)
	_, again := play(scene)
	scene.Seed++
	_, other := play(scene)
	if !reflect.DeepEqual(first, again) || reflect.DeepEqual(first, other) {
		t.Error("the result does not follow from the seed alone")
	}
}

func TestBelowCapacityNothingIsHeldBack(t *testing.T) {
	t.Parallel()
	busy := Span{0, 2 * second}
	_, crowds := play(Scene{Length: 3 * second, Crowds: fourMembers(0.8, busy, false, false)})
	all := Together(crowds...)
	if wait := all.Wait(1, busy); wait > calmWait || all.Refusals > 0 {
		t.Errorf("the longest wait was %v, with %d refusals", wait, all.Refusals)
	}
}

// The design's targets for goodput are 0.9, and 0.8 with impolite clients. A floor below
// those marks a known shortfall, which docs/admission.md lists, and keeps it from growing.
func TestStorms(t *testing.T) {
	for _, c := range []struct {
		name               string
		load               float64
		gateways, impolite bool
		goodput            float64       // at least, over capacity
		recovery           time.Duration // at most
	}{
		{"polite terminals, three times", 3, false, false, 0.9, 2 * second},
		{"polite gateways, three times", 3, true, false, 0.9, 2 * second},
		{"polite terminals, ten times", 10, false, false, 0.8, 2 * second},
		{"polite gateways, ten times", 10, true, false, 0.9, 2 * second},
		{"impolite terminals, three times", 3, false, true, 0.5, 4 * second},
		{"impolite gateways, three times", 3, true, true, 0.75, 4 * second},
		{"impolite terminals, ten times", 10, false, true, 0.25, 4 * second},
		{"impolite gateways, ten times", 10, true, true, 0.4, 4 * second},
	} {
		t.Run(c.name, func(t *testing.T) {
			if testing.Short() && c.load > 3 {
				t.Skip("it takes seconds")
			}
			t.Parallel()
			storm := Span{second / 2, 4*second + second/2}
			after := Span{storm.To, storm.To + c.recovery + second}
			light, crowds := play(Scene{Length: after.To, Crowds: fourMembers(c.load, storm, c.gateways, c.impolite)})
			all := Together(append(crowds, light)...)

			goodput, took := all.Rate(domain.Committed, storm)/capacity, recovery(light, after)
			t.Logf("goodput %.2f, recovery %v, the light member's p99 %v, the slowest answer %v", goodput, took, light.Wait(0.99, storm), all.SlowestAnswer)
			if goodput < c.goodput || goodput > 1.05 {
				t.Errorf("goodput was %.2f of capacity, and should be from %v to 1", goodput, c.goodput)
			}
			if took > c.recovery {
				t.Errorf("recovery took %v", took)
			}
			if !c.impolite && (all.SlowestAnswer > 2*second || all.Unanswered > 0) {
				t.Errorf("the slowest answer took %v, and %d never came", all.SlowestAnswer, all.Unanswered)
			}
			if light.Refusals > 0 || light.Unanswered > 0 || light.SlowestAnswer > 2*second || !c.impolite && light.Wait(0.99, storm) > 500*ms {
				t.Errorf("the light member was refused %d times, and its slowest answer took %v", light.Refusals, light.SlowestAnswer)
			}
			// The excess must wait at the clients, where it costs nothing.
			if !c.impolite && c.load == 3 && all.Refusals > capacity/10 {
				t.Errorf("%d attempts were refused", all.Refusals)
			}
		})
	}
}

func TestAFloodDelaysALightMemberOnlyByWhatIsInTheLog(t *testing.T) {
	for name, impolite := range map[string]bool{"polite": false, "impolite": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			flood := Span{0, 3 * second}
			light, _ := play(Scene{Length: 4 * second, Crowds: []Crowd{
				{Member: 1, Clients: 3, Gateways: true, Impolite: impolite, PerSecond: 3 * capacity, During: flood}}})
			wait := light.Wait(1, flood)
			t.Logf("the light member's longest wait was %v", wait)
			if wait > 300*ms || light.Refusals > 0 {
				t.Errorf("it waited %v, and was refused %d times", wait, light.Refusals)
			}
		})
	}
}

func TestMembersShareEquallyHoweverManyClientsTheyHave(t *testing.T) {
	t.Parallel()
	busy, settled := Span{0, 4 * second}, Span{second, 4 * second}
	_, crowds := play(Scene{Length: busy.To, Crowds: []Crowd{
		{Member: 1, Clients: 2, Gateways: true, PerSecond: capacity, During: busy},
		{Member: 2, Clients: 60, PerSecond: 2 * capacity, During: busy},
	}})
	few, many := crowds[0].Rate(domain.Committed, settled), crowds[1].Rate(domain.Committed, settled)
	t.Logf("they committed %.0f and %.0f a second", few, many)
	if min(few, many) < 0.45*capacity {
		t.Error("one had less than its share")
	}
}

func TestAShortStallIsNotOverload(t *testing.T) {
	t.Parallel()
	stalled, after := Span{second, second + 600*ms}, Span{second + 600*ms, 4 * second}
	light, crowds := play(Scene{Length: after.To, Stalled: stalled, Crowds: fourMembers(0.5, Span{0, after.To}, false, false)})
	all := Together(append(crowds, light)...)
	if took := recovery(all, after); took > second || all.Refusals > 0 {
		t.Errorf("recovery took %v, and %d attempts were refused", took, all.Refusals)
	}
}

func TestRecoveryAfterTheLogStalls(t *testing.T) {
	t.Parallel()
	stalled, after := Span{second, 4 * second}, Span{4 * second, 9 * second}
	light, crowds := play(Scene{Length: after.To, Stalled: stalled, Crowds: fourMembers(0.5, Span{0, after.To}, false, false)})
	all := Together(append(crowds, light)...)
	took := recovery(all, after)
	t.Logf("recovery took %v, and the slowest answer %v", took, all.SlowestAnswer)
	if took > 3*second || all.SlowestAnswer > 2*second || all.Unanswered > 0 {
		t.Errorf("that is too long, or %d attempts were never answered", all.Unanswered)
	}
}

func TestOnlyATerminalThatCommitsLittleIsHeldToItsDeposits(t *testing.T) {
	t.Parallel()
	const rate = 1000
	busy, late := Span{0, 20 * second}, Span{10 * second, 20 * second}
	_, crowds := play(Scene{Length: busy.To, Crowds: []Crowd{
		{Member: 1, Clients: 1, PerSecond: rate, During: busy, Aborts: 0.17},
		{Member: 2, Clients: 1, PerSecond: rate, During: busy, Aborts: 1, Impolite: true},
	}})
	unlucky, wasteful := crowds[0], crowds[1]
	if unlucky.Refusals > 0 {
		t.Errorf("a terminal that commits five payments in six was refused %d times", unlucky.Refusals)
	}
	const depositBytes = 92
	aborts, allowed := wasteful.Rate(domain.Aborted, late), float64(domain.DefaultLimits().Budget.TerminalKeptBytes)/depositBytes
	if aborts > 1.1*allowed || aborts < allowed/2 {
		t.Errorf("one that commits nothing left %.0f payments a second, on a budget for %.0f", aborts, allowed)
	}
}

// Slow voters keep thousands of calls under way, and so a window that shrinks too far takes seconds to open again.
func TestGatewaysWithSlowVotersKeepTheLeaderBusy(t *testing.T) {
	t.Parallel()
	const votedCapacity = 13_500 // when every payment has a vote to log
	busy, settled := Span{0, 4 * second}, Span{second, 4 * second}
	_, crowds := play(Scene{Length: busy.To, Crowds: []Crowd{
		{Member: 1, Clients: 3, Gateways: true, PerSecond: 1.5 * votedCapacity, During: busy, Think: 100 * ms}}})
	goodput := crowds[0].Rate(domain.Committed, settled) / votedCapacity
	t.Logf("goodput %.2f", goodput)
	if goodput < 0.9 || goodput > 1.05 {
		t.Error("it should be from 0.9 to 1")
	}
}
