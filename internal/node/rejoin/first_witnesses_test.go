package rejoin

import "testing"

func TestFirstWitnessesSpeakForNoDiskUntilTheyHaveBeenMarked(t *testing.T) {
	for standing, want := range map[string]Finding{"blank": Wait, "unproven": GoOn} {
		s := newScene(3, 3, patience+1)
		s.WitnessesCameLater = true
		for _, line := range []string{"replica 1", "replica 2 sound", "replica 3 empty", "witness 11 " + standing, "witness 12 " + standing, "witness 13 blank"} {
			s.add(line)
		}
		if got := s.verdict().Finding; got != want {
			t.Errorf("with %s witnesses the finding is %d", standing, got)
		}
	}
}
