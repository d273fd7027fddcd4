package presence

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

var alice, bob = domain.Terminal(1, 1), domain.Terminal(2, 1)

func always(domain.MachineID) bool { return true }

func TestAMachineThatBeginsToLeadIsToldOnlyWhatItHasMissed(t *testing.T) {
	var a Announcer
	var told []string
	send := func(to domain.MachineID, message peer.Message) {
		m := message.(*peer.Presence)
		told = append(told, fmt.Sprint(to, m.Afresh, m.Arrived, m.Departed))
	}
	machines, leader := []domain.MachineID{2, 3}, domain.MachineID(2)
	leads := func(id domain.MachineID) bool { return id == leader }
	a.Arrive(alice, domain.Listening{})
	a.TellAll(machines, send)
	a.Arrive(bob, domain.Listening{})
	a.Tell(machines, leads, send)
	a.Depart(alice)
	a.Tell(machines, leads, send)
	leader = 3
	a.Tell(machines, leads, send)
	a.TellAll(machines, send)
	a.Retell(3)
	a.Tell(machines, leads, send)
	want := []string{"2 true [1.1] []", "3 true [1.1] []", "2 false [2.1] []", "2 false [] [1.1]", "3 false [2.1] [1.1]", "3 true [2.1] []"}
	if !slices.Equal(told, want) {
		t.Errorf("told %q, want %q", told, want)
	}
}

// Terminals come and go at five doors, which restart. Machines lead and stop, lose news, and lose and regain their replicas.
func TestEveryTableComesToAgreeWithTheDoors(t *testing.T) {
	const doors, terminals = 5, 6
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		var announcers [doors + 1]*Announcer
		for door := range announcers {
			announcers[door] = new(Announcer)
		}
		tables, all := map[domain.MachineID]*Table{1: {}, 2: {}}, []domain.MachineID{1, 2}
		sender := func(door domain.MachineID, lossy bool) func(domain.MachineID, peer.Message) {
			return func(to domain.MachineID, m peer.Message) {
				if lossy && random.IntN(5) == 0 {
					tables[to].Doubt(door)
				} else {
					tables[to].Note(door, m.(*peer.Presence))
				}
			}
		}
		for range 300 {
			door, terminal := domain.MachineID(1+random.IntN(doors)), domain.Terminal(1, 1+random.Uint32N(terminals))
			switch a := announcers[door]; random.IntN(20) {
			case 0:
				announcers[door] = new(Announcer)
			case 1, 2:
				a.TellAll(all[:1+random.IntN(2)], sender(door, true))
			case 3, 4, 5, 6:
				a.Tell(all, func(domain.MachineID) bool { return random.IntN(2) == 0 }, sender(door, true))
			case 7, 8, 9, 10, 11:
				a.Depart(terminal)
			default:
				a.Arrive(terminal, domain.Listening{ForMember: random.IntN(2) == 0})
			}
		}
		for machine, table := range tables {
			for _, door := range table.Doubted() {
				announcers[door].Retell(machine)
			}
		}
		where, stands := map[domain.TerminalID][]domain.MachineID{}, map[Stand]bool{}
		for door := domain.MachineID(1); door <= doors; door++ {
			announcers[door].TellAll(all, sender(door, false))
			for terminal, how := range announcers[door].present {
				where[terminal] = append(where[terminal], door)
				if how.ForMember {
					stands[Stand{terminal, door}] = true
				}
			}
		}
		for _, table := range tables {
			checkTable(t, seed, table, where, stands)
		}
	}
}

func checkTable(t *testing.T, seed uint64, table *Table, where map[domain.TerminalID][]domain.MachineID, stands map[Stand]bool) {
	for terminal := range table.latest {
		where[terminal] = slices.Clip(where[terminal]) // so that one which has gone is looked up too
	}
	for terminal, want := range where {
		got := table.Doors(nil, terminal, always)
		if len(got) != min(len(want), MaxDoors) || slices.ContainsFunc(got, func(door domain.MachineID) bool { return !slices.Contains(want, door) }) {
			t.Errorf("seed %d: %v is at %v, and a table says %v", seed, terminal, want, got)
		}
	}
	got := table.Stands(1)
	if len(got) != len(stands) || slices.ContainsFunc(got, func(s Stand) bool { return !stands[s] }) || len(table.Doubted()) > 0 {
		t.Errorf("seed %d: the stands are %v, and a table says %v and doubts %v", seed, stands, got, table.Doubted())
	}
}

// This is what a blackout costs each machine: 250,000 terminals come back, at 48 doors.
func BenchmarkEveryTerminalArrives(b *testing.B) {
	var news [48]peer.Presence
	for n := range uint32(250_000) {
		at := &news[n%48]
		at.Arrived = append(at.Arrived, domain.Terminal(domain.MemberID(1+n/1250), n))
	}
	b.ReportAllocs()
	for b.Loop() {
		var table Table
		for door := range news {
			table.Note(domain.MachineID(door+1), &news[door])
		}
	}
}
