package rejoin

import (
	"encoding/hex"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// TestScripts runs the files in testdata. Each command describes what replica 1 has heard, with a line for each server:
//
//	replica N [sound | vouched | waits=TERM.INDEX] [lost] [empty] [unborn=NONCE] [end=TERM.INDEX] ...
//	witness N proven|unproven|blank [floor=TERM.INDEX] ...
//
// Unless a line says otherwise, a replica is asking, all are of life 1 and term 2, and logs and floors end at 2.10.
// The output is the finding, what replica 1 then does, and what it tells an operator.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			replicas, witnesses, rounds := 3, 3, patience+1
			d.MaybeScanArgs(t, "replicas", &replicas)
			d.MaybeScanArgs(t, "witnesses", &witnesses)
			d.MaybeScanArgs(t, "rounds", &rounds)
			s := newScene(replicas, witnesses, rounds)
			for line := range strings.Lines(d.Input) {
				s.add(line)
			}
			return s.outcome(d.Cmd == "vouch", d.HasArg("advice"))
		})
	})
}

type scene struct {
	Shard
	Hearing
	memory Memory
	log    Log
	ledIn  uint64
}

func newScene(replicas, witnesses, rounds int) *scene {
	s := new(scene)
	for i := range replicas {
		s.Replicas = append(s.Replicas, domain.ReplicaID(1+i))
	}
	for i := range witnesses {
		s.Witnesses = append(s.Witnesses, domain.MachineID(11+i))
	}
	for range rounds {
		s.NextRound(Asking)
	}
	return s
}

func number(text string) uint64 {
	n, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		panic(err)
	}
	return n
}

func numbers(text, between string) (all []uint64) {
	for part := range strings.SplitSeq(text, between) {
		all = append(all, number(part))
	}
	return all
}

func position(text string) domain.Position {
	parts := numbers(text, ".")
	return domain.Position{Term: parts[0], Index: parts[1]}
}

func (s *scene) add(line string) {
	words := strings.Fields(line)
	m, log, standing := Recall(nil, len(s.Replicas)), Log{Term: 2, End: position("2.10")}, Blank
	m.Life = 1
	m.Rejoining = true
	var ledIn uint64
	for _, word := range words[2:] {
		switch key, value, _ := strings.Cut(word, "="); key {
		case "sound", "vouched":
			m.Rejoining = false
		case "waits":
			m.Rejoining = false
			m.RecoveryPoint = position(value)
		case "lost":
			m.Lost = true
		case "beaten":
			m.Lost = true
			m.BeatenIn = number(value)
		case "led":
			ledIn = number(value)
		case "empty":
			m.Lost = true
			m.Life = 0
			log = Log{}
		case "unborn":
			m.Life = 0
			log = Log{Format: number(value), End: position("1.1")}
		case "life":
			m.Life = domain.LifeID(number(value))
		case "founders":
			m.Founders = numbers(value, ",")
		case "activated":
			m.Activated = domain.Generation(number(value))
		case "heard":
			m.Heard = numbers(value, ",")
		case "knows":
			for rank, n := range numbers(value, ",") {
				m.Known[rank].Number = n
			}
		case "nonces":
			for rank, n := range numbers(value, ",") {
				m.Known[rank].Nonce = n
			}
		case "term":
			log.Term = number(value)
		case "end", "floor":
			log.End = position(value)
		case "sum":
			log.Sum = number(value)
		case "disowned": // the sums of what followed the log's end
			m.Disowned = Disowned{Kept: domain.SummedPosition{Position: log.End, Sum: log.Sum}, Term: log.Term, Sums: numbers(value, ",")}
		case "applied":
			log.Applied = position(value)
		case "proven":
			standing = Proven
		case "unproven":
			standing = Unproven
		case "blank":
			m.Life = 0
			log = Log{}
		default:
			panic("unknown word: " + word)
		}
	}
	switch id := domain.ReplicaID(number(words[1])); {
	case words[0] == "witness":
		s.HearWitness(domain.MachineID(id), Testimony{Standing: standing, Life: m.Life, Term: log.Term, Known: m.Known, Floor: domain.SummedPosition{Position: log.End, Sum: log.Sum}})
	case id == 1:
		s.memory = m
		s.log = log
		s.ledIn = ledIn
	default:
		report := m.Report(log)
		report.LedIn = ledIn
		if slices.Contains(words, "vouched") {
			report.Phase = Vouched
		}
		s.Hear(id, report)
	}
}

func (s *scene) verdict() *Verdict {
	own := s.memory.Report(s.log)
	own.LedIn = s.ledIn
	return s.Judge(s.Shard, own)
}

func (s *scene) outcome(vouch, advice bool) string {
	v, m := s.verdict(), &s.memory
	out := []string{"wait", "go on", "torn", "other life", "most lost", "below the floor"}[v.Finding]
	if advice {
		out += "\n" + v.Advice(m)
	}
	switch {
	case vouch && v.CheckVouch(m) != nil:
		return out + "\nthe vouch is refused"
	case v.Abandoned():
		return out + "\nits disk is set aside"
	case m.Phase() == Asking && (vouch || v.Finding == GoOn):
		term := m.Finish(s.log, v)
		out += fmt.Sprintf("\nrejoins in term %d, and must reach %s", term, entryAt(m.RecoveryPoint))
		if m.Life == domain.LifeOf(m.Founders) {
			out += fmt.Sprint(", in the life of ", m.Founders)
		}
		if m.Lost {
			out += ", as lost"
		}
		for _, side := range m.Sides {
			out += fmt.Sprintf("\nstands for %s, with the sum %d", entryAt(side.Position), side.Sum)
		}
	case m.Lower(v):
		out += "\nnow need reach only " + entryAt(m.RecoveryPoint)
	}
	return out
}

// Every server is silent or answers in every possible state. An entry was confirmed by a quorum, and up to a majority
// of the disks have been emptied since. Whenever replica 1 goes on, it must wait for that entry.
func TestNoMixOfAnswersForgetsAConfirmedEntry(t *testing.T) {
	replicaStates := []string{"sound end=2.11", "end=2.11", "empty", "", "sound", "end=2.10"}
	const replicasWithIt = 4 // the first of those states had the entry, or may have had
	witnessStates := []string{"proven floor=2.11", "unproven floor=2.11", "", "proven", "unproven", "blank"}
	const witnessesWithIt = 3
	for _, n := range []int{3, 5} {
		wentOn := 0
		for own := range replicaStates {
			for _, others := range multisets(n-1, len(replicaStates)) {
				for _, witnesses := range multisets(n, len(witnessStates)) {
					replicas := append([]int{own}, others...)
					had := count(replicas, func(state int) bool { return state < replicasWithIt })
					marked := count(witnesses, func(state int) bool { return state < witnessesWithIt })
					if replicaStates[own] == "" || had <= n/2 || had == n/2+1 && marked <= n/2 {
						continue
					}
					s := newScene(n, n, patience+1)
					s.addAll("replica", 1, replicaStates, replicas)
					s.addAll("witness", 11, witnessStates, witnesses)
					if v := s.verdict(); v.Finding == GoOn {
						wentOn++
						if v.best != position("2.11") {
							t.Fatalf("it goes on from %v with replicas %v and witnesses %v", v.best, replicas, witnesses)
						}
					}
				}
			}
		}
		if wentOn == 0 {
			t.Errorf("no shard of %d went on", n)
		}
	}
}

func (s *scene) addAll(kind string, first int, states []string, chosen []int) {
	for i, state := range chosen {
		if states[state] != "" {
			s.add(fmt.Sprint(kind, " ", first+i, " ", states[state]))
		}
	}
}

// multisets returns every way to choose size numbers below a limit, whatever their order.
func multisets(size, limit int) (all [][]int) {
	if size == 0 {
		return [][]int{nil}
	}
	for last := range limit {
		for _, rest := range multisets(size-1, last+1) {
			all = append(all, append(slices.Clone(rest), last))
		}
	}
	return all
}

func TestAReplicaThatHasRejoinedStopsWaitingForALogThatFallsSilent(t *testing.T) {
	s := newScene(3, 3, 0)
	for _, line := range []string{"replica 1 waits=2.11", "replica 2 sound end=2.11", "witness 11 proven", "witness 12 proven"} {
		s.add(line)
	}
	for round := 1; round <= patience+1; round++ {
		s.NextRound(CatchingUp)
		s.add("replica 3 sound")
		if lowered := s.memory.Lower(s.verdict()); lowered != (round > patience) {
			t.Fatalf("after %d rounds, lowered is %v", round, lowered)
		}
	}
	if !s.memory.Reach(s.log.End) || s.memory.Phase() != Sound {
		t.Errorf("it is not sound: %+v", s.memory)
	}
}

func TestWhatASyncMarkerShows(t *testing.T) {
	for name, c := range map[string]struct {
		disk         string
		seen         SyncPoint
		proven, lost bool
	}{
		"a restart":                 {"sound", SyncPoint{Nonce: 7, Serial: 50, TookPart: 50}, true, false},
		"a restart during a rejoin": {"", SyncPoint{Nonce: 7, Serial: 50}, false, false},
		"a reboot":                  {"sound", SyncPoint{}, false, false},
		"an old copy":               {"sound", SyncPoint{Nonce: 7, Serial: 51, TookPart: 51}, false, true},
		"back after a stand-in":     {"sound", SyncPoint{Nonce: 8, Serial: 60, TookPart: 50}, false, false},
		"an empty disk":             {"empty", SyncPoint{}, false, true},
		"a new format":              {"unborn=2", SyncPoint{Nonce: 8, Serial: 60, TookPart: 60, Format: 1}, false, false},
		"a copy of the same format": {"unborn=1", SyncPoint{Nonce: 8, Serial: 60, TookPart: 60, Format: 1}, false, true},
	} {
		s := newScene(3, 0, 0)
		s.add("replica 1 " + c.disk)
		s.memory.Known[0].Nonce = 7
		s.log.Serial = 50
		if proven := s.memory.CheckDisk(0, s.log, c.seen); proven != c.proven || s.memory.Lost != c.lost {
			t.Errorf("%s: proven is %v, and lost is %v", name, proven, s.memory.Lost)
		}
	}
}

func TestTheFirstReleasesMemoryIsRead(t *testing.T) {
	saved, _ := hex.DecodeString("01" + "011a25" + "0d" + "0111" + "1b" + "010100" + "1916" + "1717")
	want := Memory{Known: []Incarnation{{0x1a, 0x25}}, Life: 0x0d, Heard: []uint64{0x11}, Serial: 0x1b, Rejoining: true, Lost: true,
		RecoveryPoint: position("25.22"), Replicated: position("23.23")}
	if got := Recall(saved, 1); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
