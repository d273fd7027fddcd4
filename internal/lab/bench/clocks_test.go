package bench

import (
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
