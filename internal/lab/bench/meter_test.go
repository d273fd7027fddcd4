package bench

import (
	"maps"
	"testing"
)

func TestCountersSurviveARestart(t *testing.T) {
	g := &gauge{cpu: map[int]float64{}, rss: map[int]int64{}}
	note := func(second int, cpu, messages int64) {
		g.note(second, map[string]int64{"cpu_us_total": cpu, "protocol_messages_total": messages})
	}
	note(0, 5000, 70)
	note(1, 6000, 80)
	note(3, 400, 3) // restarted, and silent at second 2
	if want := map[int]float64{0: 1000, 1: 200, 2: 200}; !maps.Equal(g.cpu, want) || g.messages != 13 {
		t.Errorf("CPU %v and %d messages, want %v and 13", g.cpu, g.messages, want)
	}
}
