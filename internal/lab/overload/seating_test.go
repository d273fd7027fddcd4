package overload

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// wantNoDelay allows for a voter that is invited again, once its new door has told the leader of it.
func wantNoDelay(t *testing.T, all *Seen, during Span) {
	t.Helper()
	wantTermination(t, all)
	t.Logf("they ended at %v", all.EndedAt)
	if longest := all.Wait(1, during); longest > 60*ms || all.Unanswered > 0 {
		t.Errorf("a payment took %v, and %d attempts were given up", longest, all.Unanswered)
	}
}

// tills have no need to think, so their waits are the cluster's.
func tills(n int, perSecond float64, during Span, doors ...domain.MachineID) Crowd {
	return Crowd{Member: 1, Clients: n, Standby: true, Staggered: true, Patience: time.Minute, PerSecond: perSecond, During: during, Doors: doors}
}

func TestTerminalsLeaveTheLeadersMachineOnceTheDoorsHaveWork(t *testing.T) {
	t.Parallel()
	during := Span{8 * second, 15 * second}
	for perSecond, want := range map[float64]int{100: 100, 1500: 0} {
		all := run(t, Scene{Length: during.To + 100*ms, Crowds: []Crowd{tills(300, perSecond, during)}})
		wantNoDelay(t, all, during)
		if all.EndedAt[1] != want || all.Handshakes(during) > 0 {
			t.Errorf("at %v a second, %d are at the leader, after %d handshakes", perSecond, all.EndedAt[1], all.Handshakes(during))
		}
	}
}

func TestTerminalsLeaveAStarvedDoorAndDoNotSoonReturn(t *testing.T) {
	t.Parallel()
	during := Span{8 * second, 25 * second}
	all := run(t, Scene{Doors: 3, Length: during.To + 100*ms, Crowds: []Crowd{tills(300, 1500, during)}, Faults: []Fault{{Starved, servers(5), Span{11 * second, 16 * second}}}})
	wantNoDelay(t, all, during)
	if all.EndedAt[5] != 0 || all.Handshakes(during) > 0 {
		t.Errorf("%d are there, after %d handshakes", all.EndedAt[5], all.Handshakes(during))
	}
}

func TestNobodyMovesIfMostDoorsAreStarved(t *testing.T) {
	t.Parallel()
	during := Span{10 * second, 15 * second}
	all := run(t, Scene{Doors: 3, Length: during.To, Crowds: []Crowd{tills(300, 1500, during)}, Faults: []Fault{{Starved, servers(4, 5), during}}})
	if all.EndedAt[6] != 100 {
		t.Errorf("they ended at %v", all.EndedAt)
	}
}

func TestTerminalsAndGatewaysSpreadToDoorsThatHaveNone(t *testing.T) {
	during := Span{8 * second, 30 * second}
	gateways := tills(8, 3200, during, 4)
	gateways.Gateways = true
	for name, crowd := range map[string]Crowd{"tills": tills(400, 3200, during, 4, 5, 6), "gateways": gateways} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			all := run(t, Scene{Doors: 4, Length: during.To + 100*ms, Crowds: []Crowd{crowd}})
			wantNoDelay(t, all, during)
			for _, door := range servers(4, 5, 6, 7) {
				if share := 4 * float64(all.EndedAt[door]) / float64(crowd.Clients); share < 0.65 || share > 1.35 {
					t.Errorf("door %d has %.2f times its share", door, share)
				}
			}
			if late := all.Handshakes(Span{25 * second, during.To}); late > 0 || all.Handshakes(during) > crowd.Clients {
				t.Errorf("there were %d handshakes, and %d of them at the end", all.Handshakes(during), late)
			}
		})
	}
}

func TestMovesThatNeedHandshakesWaitWhileTheDoorsHostIsCrowded(t *testing.T) {
	t.Parallel()
	during, crowded := Span{10 * second, 18 * second}, Span{9 * second, 15 * second}
	all := run(t, Scene{Doors: 4, Length: during.To + 100*ms, Crowds: []Crowd{tills(400, 3200, during, 4)}, Faults: []Fault{{Crowded, servers(4, 5, 6, 7), crowded}}})
	wantNoDelay(t, all, during)
	if meanwhile, later := all.Handshakes(crowded), all.Handshakes(Span{crowded.To, during.To}); meanwhile > 0 || later == 0 {
		t.Errorf("there were %d handshakes meanwhile, and %d later", meanwhile, later)
	}
}

// Its idle voters have no reason to ping it. They move when their standbys' doors tell them to.
func TestAServerThatIsOnlyADoorIsSoonMissed(t *testing.T) {
	t.Parallel()
	dark := Span{3 * second, 5 * second}
	all := run(t, Scene{Doors: 6, Length: dark.To, Crowds: []Crowd{tills(1200, 2000, Span{2 * second, 4 * second})}, Faults: []Fault{{Dark, servers(5), dark}}})
	wantTermination(t, all)
	if longest := all.Wait(1, Span{0, dark.To}); longest > 250*ms {
		t.Errorf("a payment took %v", longest)
	}
}
