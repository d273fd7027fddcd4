package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func TestAReplicaThatNamesOtherWitnessesIsIgnored(t *testing.T) {
	g := newRig(t)
	leader, a, b := g.cast()
	b.witnessing.founder = domain.MachineID(a.Self)
	leader.propose("entry")
	g.run(2 * time.Second)
	g.expect([]*machine{leader, a}, "entry")
	g.expect([]*machine{b})
	for _, m := range []*machine{leader, b} {
		problems := m.Status().HealthProblems
		if !slices.ContainsFunc(problems, func(p string) bool { return strings.Contains(p, "other witnesses") }) {
			t.Errorf("server %d says %q", m.Self, problems)
		}
	}
}

func TestALeaderIsConfirmedOnlyByAnswersThatFollowItsQuestion(t *testing.T) {
	g := newRig(t)
	leader, _, _ := g.cast()
	for _, isolated := range [][]*machine{nil, {leader}} {
		g.isolate(isolated...)
		confirmed := false
		leader.ConfirmLeading(func() { confirmed = true })
		g.run(300 * time.Millisecond)
		if confirmed != (isolated == nil) {
			t.Errorf("with %d cut off, confirmed is %v", len(isolated), confirmed)
		}
	}
}

func TestAResumedLeaderBearsAnswersToAQuestionThatItHasForgotten(t *testing.T) {
	g := newRig(t)
	leader, _, _ := g.cast()
	leader.ConfirmLeading(func() {}) // its twin does not ask, and gets the answers too
	g.run(20 * time.Millisecond)
	leader = g.snapshot(leader)()
	leader.propose("entry")
	g.run(time.Second)
	g.expect([]*machine{leader}, "entry")
}
