package bench

import (
	"testing"
	"time"
)

func TestTheCheckAllowsOnlyForClocksThatAreSurelyApart(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct{ roundTrip, offset, given, want time.Duration }{
		"a slow answer is no evidence": {roundTrip: 900 * ms, offset: 40 * ms},
		"near enough":                  {offset: 15 * ms},
		"one ahead and one behind":     {offset: 40 * ms, want: 100 * ms},
		"what was asked for stands":    {offset: 40 * ms, given: 10 * ms, want: 10 * ms},
	} {
		l, asked := new(Load), time.Now()
		l.options.Check.ClockError = c.given
		for _, offset := range []time.Duration{c.offset, -c.offset} {
			l.clocks.note(asked, asked.Add(c.roundTrip/2+offset), asked.Add(c.roundTrip))
		}
		if l.allowForClocks(); l.options.Check.ClockError != c.want {
			t.Errorf("%s: it allows %v, want %v", name, l.options.Check.ClockError, c.want)
		}
	}
}
