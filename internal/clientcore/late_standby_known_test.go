//go:build knownissue

// Known issue: standby-late-after-slowness

package clientcore

import (
	"strings"
	"testing"
	"time"
)

// Both streams answer a ping 2 s late. A second later the path to s1 goes dark, while s3 answers at once.
func TestAStandbyTakesOverInTimeAfterBothStreamsWereSlow(t *testing.T) {
	var p player
	for line := range strings.Lines(`client servers=s1 listens standby
		connect
		opened s1 standbys=3,4 window=8
		opened s3 standbys=1,2 window=8
		call a pay
		wait 2200
		answer a
		heard s3
		idle 1000
		call b pay`) {
		p.play(strings.Fields(line))
	}
	darkAt, standby := p.now, p.streams["s3"]
	for p.client.Main() != standby && p.now < darkAt+time.Minute {
		p.wait(p.now + 10*time.Millisecond)
		if standby.steps > 0 {
			p.client.Heard(p.now, standby, Batch{})
		}
	}
	if took := p.now - darkAt; took > 350*time.Millisecond {
		t.Errorf("the standby took over after %v", took)
	}
}
