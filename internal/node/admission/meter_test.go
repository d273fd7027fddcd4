package admission

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

const manyTerminals = 250_000

func anyTerminal(random *rand.Rand) domain.TerminalID {
	n := random.Uint32N(manyTerminals)
	return domain.Terminal(domain.MemberID(1+n%1000), 1+n/1000)
}

func TestTheMeterFindsFloodsAmongManyTerminals(t *testing.T) {
	m, random := NewMeter(0), rand.New(rand.NewPCG(1, 1))
	floods := [measures]domain.TerminalID{}
	for measure := range measures {
		floods[measure] = domain.Terminal(2000+domain.MemberID(measure), 1)
	}
	// The honest make 50,000 calls a second. Each flood weighs as much as 100, and begins when the meter is full.
	for now := time.Duration(0); now < 15*time.Second; now += 10 * time.Millisecond {
		m.Age(now)
		for range 500 {
			m.Add(anyTerminal(random), WorkServed, 1)
		}
		for measure := range measures {
			if now >= 3*time.Second {
				m.Add(floods[measure], measure, 64/weights[measure])
			}
		}
	}
	members, terminals := Costliest(m.Rates(15*time.Second), 1)
	if len(terminals) != int(measures) || len(members) != int(measures) {
		t.Fatalf("named members %v and terminals %v, want one of each for each measure", members, terminals)
	}
	for measure := range measures {
		got, truth := terminals[measure], float64(100*64/weights[measure])*12/15
		if got.Who != floods[measure] || got.PerSecond[measure] > truth || got.PerSecond[measure] < 0.9*truth {
			t.Errorf("by measure %d: got %v, want %v at %v a second", measure, got, floods[measure], truth)
		}
	}
}

func TestTheMeterAddsUpMembersAndForgets(t *testing.T) {
	m := NewMeter(0)
	m.Add(domain.Terminal(7, 1), WorkServed, 30)
	m.Add(domain.Terminal(0, 1), WorkServed, 1000)
	m.Age(period)
	m.Add(domain.Terminal(7, 2), WorkServed, 15)
	for _, step := range []struct {
		at   time.Duration
		want float64
	}{{period * 3 / 2, 3}, {period * 5 / 2, 1}, {period * 5, 0}} {
		var want []Rate
		if step.want > 0 {
			want = []Rate{{domain.Terminal(7, 0), [measures]float64{WorkServed: step.want}}}
		}
		if members, _ := Costliest(m.Rates(step.at), 10); !slices.Equal(members, want) {
			t.Errorf("at %v: got %v, want %v", step.at, members, want)
		}
	}
}

// Add is on the path of every call, and Rates is all that a report asks of a leader's goroutine.
func BenchmarkMeter(b *testing.B) {
	m, random := NewMeter(0), rand.New(rand.NewPCG(1, 1))
	for i := range 2 * manyTerminals {
		m.Age(period * time.Duration(i/manyTerminals))
		m.Add(anyTerminal(random), WorkServed, 1)
	}
	b.Run("Add", func(b *testing.B) {
		for b.Loop() {
			m.Add(anyTerminal(random), WorkServed, 1)
		}
	})
	b.Run("Rates", func(b *testing.B) {
		for b.Loop() {
			m.Rates(period)
		}
	})
}
