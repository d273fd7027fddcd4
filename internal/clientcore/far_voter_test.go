package clientcore

import (
	"strings"
	"testing"
	"time"
)

// Both doors are well, and equally far. The voter thinks for long enough that both are pinged, and invitations come at every phase of that.
func TestAFarVoterThatThinksKeepsItsStreams(t *testing.T) {
	const ms, thinks = time.Millisecond, 300 * time.Millisecond
	for _, roundTrip := range []time.Duration{80 * ms, 160 * ms} {
		pings := map[string]int{}
		for every := 110 * ms; every < time.Second; every += 30 * ms {
			var p player
			play := func(line string) { p.play(strings.Fields(line)) }
			play("client servers=s1 listens standby")
			play("connect")
			p.wait(2 * roundTrip)
			play("opened s1 standbys=3,4 window=8")
			p.wait(4 * roundTrip)
			play("opened s3 standbys=1,2 window=8")

			main, due, answered := p.client.First(), map[Time][]string{}, map[*Stream]Time{}
			after := func(d time.Duration, line string) { due[p.now+d] = append(due[p.now+d], line) }
			for end := p.now + 10*time.Second; p.now < end; p.wait(p.now + ms) {
				if p.now%every == 0 {
					name := p.now.String()
					after(0, "heard s1 invited")
					after(thinks, "call "+name+" vote")
					after(thinks+3*roundTrip, "answer "+name)
				}
				for _, line := range due[p.now] {
					play(line)
				}
				for _, address := range []string{"s1", "s3"} {
					if s := p.streams[address]; s.looks > 0 && answered[s] != s.pingedAt {
						answered[s] = s.pingedAt
						pings[address]++
						after(roundTrip, "heard "+address)
					}
				}
				if p.client.First() != main {
					t.Fatalf("with a round trip of %v, and an invitation every %v, it swapped at %v", roundTrip, every, p.now)
				}
			}
		}
		if pings["s3"] < 100 {
			t.Errorf("with a round trip of %v, the pings were only %v", roundTrip, pings)
		}
	}
}
