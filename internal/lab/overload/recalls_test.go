package overload

import (
	"fmt"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// The tills are back before the host is starved. Then even one call from each is more than their doors can read in 2 s.
func TestAfterABlackoutOnAStarvedHostNoAnswerIsLate(t *testing.T) {
	t.Parallel()
	out := Span{3 * second, 6 * second}
	all := run(t, Scene{Length: 14 * second, Crowds: network(0, 6000, 2000, Span{out.From, 12 * second}),
		Faults: []Fault{{Killed, servers(1), Span{out.From, out.To + 3*second}}, {Killed, servers(2, 3), out}, {Slow, servers(2, 3), Span{out.To + 3*second, time.Hour}}}})
	if all.SlowestAnswer > 2*second {
		t.Errorf("the slowest answer took %v", all.SlowestAnswer)
	}
}

// Each payment would otherwise be refused again and again, and the last would come back seconds after the shard.
func TestPaymentsWaitOutAnOutageWithoutRepeats(t *testing.T) {
	t.Parallel()
	out := Span{2 * second, 22 * second}
	all := run(t, Scene{Length: out.To + 2*second, Crowds: network(0, 300, 50, out), Faults: []Fault{{Killed, servers(1), out}}})
	wantTermination(t, all)
	if all.Refusals > 2*len(all.payments) {
		t.Errorf("%d payments were refused %d times", len(all.payments), all.Refusals)
	}
}

// A till that waits for its recall sends no call, so only its pings can tell it.
func TestADoorThatGoesDarkInAnOutageFailsNoPayment(t *testing.T) {
	for _, standby := range []bool{false, true} {
		t.Run(fmt.Sprint("standby=", standby), func(t *testing.T) {
			t.Parallel()
			out := Span{2 * second, 6 * second}
			tills := Crowd{Member: 1, Clients: 300, Standby: standby, Staggered: true, Doors: servers(2), Patience: 8 * second, PerSecond: 60, During: Span{3 * second, 5 * second}}
			wantTermination(t, run(t, Scene{Length: 15 * second, Crowds: []Crowd{tills},
				Faults: []Fault{{Killed, servers(1), out}, {DarkToTerminals, servers(2), Span{out.To - 500*ms, time.Hour}}}}))
		})
	}
}

// Every till has a call in its socket, so no window can help.
func TestABurstOfTillsAtSlowDoorsIsAnsweredInTime(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			burst := Span{4 * second, 7 * second}
			var crowds []Crowd
			for member := range domain.MemberID(10) {
				crowds = append(crowds, Crowd{Member: member + 1, Clients: 300, Doors: servers(2, 3), Staggered: true,
					Patience: time.Minute, PerSecond: 500, During: burst, Think: 50 * ms})
			}
			wantTermination(t, run(t, Scene{Seed: seed, Length: 25 * second, Crowds: crowds, Faults: []Fault{{Slow, servers(2, 3), Span{burst.From, time.Hour}}}}))
		})
	}
}

// One member's tills offer two slow doors more than they can take, for longer than anyone's patience.
// Meanwhile another shard is out for 3 s, and its payments must come back through the same doors.
func TestALastingFloodOfTillsFailsOnlyItsOwnExcess(t *testing.T) {
	t.Parallel()
	const patience = 10 * second
	out, flood := Span{2 * second, 5 * second}, Span{2 * second, 18 * second}
	seen := Scene{Length: flood.To + patience + 2*second, Shards: 2, Doors: 2, Limits: domain.DefaultLimits(),
		Faults: []Fault{{Killed, servers(1), out}, {Slow, servers(7, 8), Span{flood.From, time.Hour}}},
		Crowds: []Crowd{
			{Member: 1, Clients: 3000, Shard: 1, Staggered: true, Patience: patience, PerSecond: 5000, During: flood},
			{Member: 2, Clients: 100, Shard: 1, Staggered: true, Patience: patience, PerSecond: 30, During: flood},
			{Member: 3, Clients: 1500, Staggered: true, Patience: patience, PerSecond: 300, During: out},
			{Member: 4, Clients: 2, Gateways: true, Staggered: true, Patience: patience, PerSecond: 50, During: flood},
		}}.Run()
	flooder := seen[0]
	t.Logf("%d of the flood's %d payments failed, after %d refusals", flooder.Failed(), len(flooder.payments), flooder.Refusals)
	if flooder.Failed() > len(flooder.payments)/4 || flooder.Hanging > 0 || flooder.SlowestAnswer > 2*second {
		t.Errorf("that is too many, or %d hang, or the slowest answer took %v", flooder.Hanging, flooder.SlowestAnswer)
	}
	wantTermination(t, Together(seen[1:]...))
}
