package bench

import (
	"maps"
	"testing"
	"time"
)

func TestTheCheckAllowsOnlyForClocksThatAreSurelyApart(t *testing.T) {
	for name, c := range map[string]struct{ roundTrip, offset, given, want time.Duration }{
		"a slow answer is no evidence": {roundTrip: 900 * milli, offset: 40 * milli},
		"near enough":                  {offset: 15 * milli},
		"one ahead and one behind":     {offset: 40 * milli, want: 100 * milli},
		"what was asked for stands":    {offset: 40 * milli, given: 10 * milli, want: 10 * milli},
	} {
		l, asked := new(Load), time.Now()
		l.options.Check.ClockError = c.given
		for _, offset := range []time.Duration{c.offset, -c.offset} {
			l.clocks.note(asked, asked.Add(c.roundTrip/2+offset), asked.Add(c.roundTrip))
		}
		l.allowForClocks()
		if l.options.Check.ClockError != c.want {
			t.Errorf("%s: it allows %v, want %v", name, l.options.Check.ClockError, c.want)
		}
	}
}

func TestCountersSurviveARestart(t *testing.T) {
	g := &gauge{used: map[int]usage{}, rss: map[int]int64{}}
	note := func(second int, cpu, messages int64) {
		g.note(second, map[string]int64{"cpu_us_total": cpu, "peer_packets_sent_total": cpu / 10, "log_syncs_total": cpu / 100, "witness_syncs_total": cpu / 200,
			"protocol_messages_total": messages})
	}
	note(0, 5000, 70)
	note(1, 6000, 80)
	note(3, 400, 3) // restarted, and silent at second 2
	if want := map[int]usage{0: {1000, 100, 15}, 1: {200, 20, 3}, 2: {200, 20, 3}}; !maps.Equal(g.used, want) || g.messages != 13 {
		t.Errorf("used %v and %d messages, want %v and 13", g.used, g.messages, want)
	}
}
