package rejoin

import (
	"fmt"
	"slices"
	"testing"
)

// A fate is what has become of one voter since an entry was confirmed. The entry is 2.11.
type fate struct {
	name             string
	had              bool   // it was in the quorum
	replica, witness string // what it says, or nothing
}

var fates = []fate{
	{"sound", true, "sound end=2.11", "proven floor=2.11"},
	{"rebooted", true, "end=2.11", "unproven floor=2.11"},
	{"old", true, "end=2.10", "unproven"},
	{"old", true, "waits=2.11", "unproven floor=2.9"},
	{"resumed", true, "sound", "proven"},
	{"lost", true, "empty", "blank"},
	{"silent", true, "", ""},
	{"sound", false, "sound", "proven"},
	{"rebooted", false, "end=2.10", "unproven"},
}

// A mix gives a fate to each replica and each witness. The first replica judges.
type mix struct{ replicas, witnesses []fate }

func eachMix(replicas, witnesses int, visit func(mix)) {
	chosen := func(indexes []int) (all []fate) {
		for _, i := range indexes {
			all = append(all, fates[i])
		}
		return all
	}
	for _, own := range fates {
		if own.name != "rebooted" && own.name != "old" && own.name != "lost" {
			continue // it would not ask
		}
		for _, others := range multisets(replicas-1, len(fates)) {
			for _, witnessing := range multisets(witnesses, len(fates)) {
				visit(mix{append([]fate{own}, chosen(others)...), chosen(witnessing)})
			}
		}
	}
}

func (m mix) verdict() *Verdict {
	s := newScene(len(m.replicas), len(m.witnesses), patience+1)
	for i, f := range m.replicas {
		if f.replica != "" {
			s.add(fmt.Sprint("replica ", 1+i, " ", f.replica))
		}
	}
	for i, f := range m.witnesses {
		if f.witness != "" {
			s.add(fmt.Sprint("witness ", 11+i, " ", f.witness))
		}
	}
	return s.verdict()
}

func named(voters []fate, names ...string) int {
	return count(voters, func(f fate) bool { return slices.Contains(names, f.name) })
}

func most(voters []fate, n int) bool { return n > len(voters)/2 }

func had(voters []fate) int { return count(voters, func(f fate) bool { return f.had }) }

func (m mix) witnessed() bool {
	return most(m.replicas, had(m.replicas)) && (len(m.witnesses) == 0 || most(m.witnesses, had(m.witnesses)))
}

func (m mix) confirmed() bool { return m.witnessed() || most(m.replicas, had(m.replicas)-1) }

// inBudget is the table in docs/protocol.md. Any number of voters may also be lost, rebooted or silent.
func (m mix) inBudget() bool {
	all := slices.Concat(m.replicas, m.witnesses)
	minority := len(m.replicas) / 2
	old, resumed := named(all, "old"), named(all, "resumed")
	oldReplicas := named(m.replicas, "old")
	switch {
	case len(m.witnesses) == 0:
		return resumed == 0 && old <= minority
	case resumed > 1, resumed == 1 && old > 0, old > 2*minority:
		return false
	case !m.witnessed():
		copyIsLeft := count(m.replicas, func(f fate) bool { return f.had && named([]fate{f}, "sound", "rebooted", "silent") == 1 }) > 0
		return copyIsLeft && oldReplicas <= minority
	}
	return oldReplicas <= minority || old+named(m.witnesses, "lost") <= len(m.witnesses)
}

func eachSize(t *testing.T, test func(t *testing.T, replicas, witnesses int)) {
	for _, size := range [][2]int{{1, 0}, {3, 0}, {5, 0}, {3, 3}, {5, 5}} {
		if size[1] < 5 || !testing.Short() {
			t.Run(fmt.Sprint(size), func(t *testing.T) {
				t.Parallel()
				test(t, size[0], size[1])
			})
		}
	}
}

func TestNoMixOfVotersWithinTheBudgetForgetsAConfirmedEntry(t *testing.T) {
	eachSize(t, func(t *testing.T, replicas, witnesses int) {
		tried, wentOn := 0, 0
		eachMix(replicas, witnesses, func(m mix) {
			if !m.confirmed() || !m.inBudget() {
				return
			}
			tried++
			if v := m.verdict(); v.Finding == GoOn {
				wentOn++
				if v.best != position("2.11") {
					t.Fatalf("it goes on from %v with %v", v.best, m)
				}
			}
		})
		t.Logf("%d mixes, and it goes on in %d", tried, wentOn)
		if wentOn == 0 {
			t.Error("it never goes on")
		}
	})
}

func TestEverydayFaultsNeedNoOperator(t *testing.T) {
	is := func(name string, n int) []fate {
		i := slices.IndexFunc(fates, func(f fate) bool { return f.name == name })
		return slices.Repeat(fates[i:i+1], n)
	}
	of := func(first, second, rest string, n int) []fate {
		return slices.Concat(is(first, 1), is(second, 1), is(rest, n-2))
	}
	for _, n := range []int{3, 5} {
		for name, m := range map[string]mix{
			"a reboot":                          {of("rebooted", "sound", "sound", n), nil},
			"a lost disk":                       {of("lost", "sound", "sound", n), nil},
			"a blackout":                        {is("rebooted", n), nil},
			"a reboot, with no witness up":      {of("rebooted", "sound", "sound", n), is("silent", n)},
			"a reboot while a site is down":     {of("rebooted", "silent", "sound", n), of("silent", "sound", "sound", n)},
			"a site's disks":                    {of("lost", "sound", "sound", n), of("lost", "sound", "sound", n)},
			"a site's reboot":                   {of("rebooted", "sound", "sound", n), of("rebooted", "sound", "sound", n)},
			"two lost disks":                    {of("lost", "lost", "sound", n), is("sound", n)},
			"a blackout with witnesses":         {is("rebooted", n), is("rebooted", n)},
			"a blackout with new witnesses":     {is("rebooted", n), is("lost", n)},
			"a blackout that kills a replica":   {of("rebooted", "silent", "rebooted", n), is("rebooted", n)},
			"a blackout that kills a witness":   {is("rebooted", n), of("silent", "rebooted", "rebooted", n)},
			"a blackout that destroys one disk": {of("lost", "rebooted", "rebooted", n), is("rebooted", n)},
		} {
			if finding := m.verdict().Finding; finding != GoOn {
				t.Errorf("of %d, after %s the finding is %d", n, name, finding)
			}
		}
	}
}

func findingOf(lines ...string) Finding {
	s := newScene(3, 3, patience+1)
	for _, line := range lines {
		s.add(line)
	}
	return s.verdict().Finding
}

func TestFirstWitnessesSpeakForNoDiskUntilTheyHaveBeenMarked(t *testing.T) {
	for standing, want := range map[string]Finding{"blank": Wait, "proven": GoOn} {
		got := findingOf("replica 1", "replica 2 sound", "replica 3 empty", "witness 11 "+standing, "witness 12 "+standing, "witness 13 blank")
		if got != want {
			t.Errorf("with %s witnesses the finding is %d", standing, got)
		}
	}
}

// The first host has lost its disk. Its witness has answered, and its replica has yet to.
func TestASilentReplicaIsAwaitedIfABlankWitnessMayShareItsHost(t *testing.T) {
	for standing, want := range map[string]Finding{"blank": Wait, "unproven": GoOn} {
		got := findingOf("replica 1", "replica 2 sound", "witness 11 "+standing, "witness 12 unproven", "witness 13 proven")
		if got != want {
			t.Errorf("with the first witness %s the finding is %d", standing, got)
		}
	}
}

// The first two replicas have dropped their tails. An entry of theirs may have been on the blank witness, and on the one that has rebooted.
func TestAnUnprovenWitnessIsBelievedOnlyWhileAResumptionLasts(t *testing.T) {
	for name, c := range map[string]struct {
		leader, follower, third, witness string
		want                             Finding
	}{
		"a fork":                        {"lost led=2", "beaten=2", "sound", "proven", GoOn},
		"its leader was beaten too":     {"beaten=2 led=2", "beaten=2", "sound", "proven", GoOn},
		"its leader has restarted":      {"lost", "beaten=2", "sound", "proven", Wait},
		"another term's leader is lost": {"lost led=3", "beaten=2", "sound", "proven", Wait},
		"no fork":                       {"lost led=2", "end=2.10", "sound", "proven", Wait},
		"a witness is silent":           {"lost led=2", "beaten=2", "sound", "", Wait},
		"a replica is silent":           {"lost led=2", "beaten=2", "", "proven", Wait},
		"a disk is lost as well":        {"lost led=2", "beaten=2", "empty", "unproven", Wait},
	} {
		lines := []string{"replica 1 " + c.leader, "replica 2 " + c.follower, "witness 11 blank", "witness 12 unproven"}
		if c.third != "" {
			lines = append(lines, "replica 3 "+c.third)
		}
		if c.witness != "" {
			lines = append(lines, "witness 13 "+c.witness)
		}
		if got := findingOf(lines...); got != c.want {
			t.Errorf("%s: the finding is %d", name, got)
		}
	}
}

// The leader was resumed from before the entry, and each other lost replica has dropped it with its side of the fork.
func TestNoMixOfVotersAfterAForkForgetsAConfirmedEntry(t *testing.T) {
	for _, n := range []int{3, 5} {
		if n == 5 && testing.Short() {
			break
		}
		wentOn := 0
		eachMix(n, n, func(m mix) {
			if m.replicas[0].name != "lost" {
				return
			}
			for i, f := range m.replicas {
				if f.name == "lost" {
					m.replicas[i].replica = "beaten=2"
				}
			}
			m.replicas[0] = fate{name: "resumed", had: true, replica: "lost led=2"}
			if !m.confirmed() || !m.inBudget() || most(m.witnesses, named(m.witnesses, "lost")) {
				return
			}
			if v := m.verdict(); v.Finding == GoOn && v.lostOnlyToAFork() {
				wentOn++
				if v.best != position("2.11") {
					t.Fatalf("it goes on from %v with %v", v.best, m)
				}
			}
		})
		if wentOn == 0 {
			t.Errorf("no shard of %d went on", n)
		}
	}
}
