package clocks

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
)

const s = time.Second

func showing(machine domain.MachineID, boot uint64, least, most time.Duration) domain.UptimeBounds {
	return domain.UptimeBounds{Machine: machine, Boot: boot, Least: least, Most: most}
}

func TestMeasure(t *testing.T) {
	type uptimes = []domain.UptimeBounds
	then := uptimes{showing(1, 7, 0, 0), showing(2, 7, 10*s, 10*s), showing(3, 7, 20*s, 22*s)}
	for name, test := range map[string]struct {
		now  uptimes
		want commit.Gap
	}{
		"all have rebooted":     {uptimes{showing(1, 8, 1000*s, 1000*s), showing(4, 7, 1000*s, 1000*s)}, commit.Gap{}},
		"one has lived":         {uptimes{showing(1, 7, 1000*s, 1000*s)}, commit.Gap{Least: 899 * s}},
		"two have":              {uptimes{showing(1, 7, 1000*s, 1000*s), showing(2, 7, 1010*s, 1010*s)}, commit.Gap{Least: 899 * s, Slack: 2 * s}},
		"one has stood still":   {uptimes{showing(1, 7, 1000*s, 1000*s), showing(2, 7, 500*s, 500*s)}, commit.Gap{Least: 899 * s}},
		"two have gone back":    {uptimes{showing(2, 7, s, s), showing(3, 7, s, s)}, commit.Gap{}},
		"a reading was inexact": {uptimes{showing(3, 7, 1022*s, 1030*s)}, commit.Gap{Least: 899 * s}},
	} {
		if got := Measure(then, test.now, 100*s, 2); got != test.want {
			t.Errorf("%s: got %+v, want %+v", name, got, test.want)
		}
	}
}

type network map[domain.MachineID]*peer.ClockQuery

func (n network) Send(to domain.MachineID, m peer.Message) { n[to] = m.(*peer.ClockQuery) }
func (network) Hurry(domain.MachineID)                     {}
func (network) TellsClocks(id domain.MachineID) bool       { return id != 4 }

func TestAReadingIsBoundedByItsRoundTripAndDoesNotLast(t *testing.T) {
	asked, now := network{}, domain.Uptime{Boot: 7, Since: 100 * s}
	r := Reader{Self: 1, Network: asked, Uptime: func() domain.Uptime { return now }}
	r.Ask([]domain.MachineID{1, 2, 3, 4}, true)
	if len(asked) != 2 {
		t.Fatalf("it asked %v, and not just the two others that can answer", asked)
	}
	now.Since += s
	r.Hear(2, &peer.ClockAnswer{ClockQuery: *asked[2], Uptime: domain.Uptime{Boot: 9, Since: 50 * s}})
	r.Hear(3, &peer.ClockAnswer{ClockQuery: peer.ClockQuery{Sent: domain.Uptime{Boot: 6}}, Uptime: domain.Uptime{Boot: 9}}) // to an earlier boot
	now.Since += s
	if got := r.Uptimes(); len(got) != 2 || got[1] != showing(2, 9, 51*s, 52*s) {
		t.Errorf("got %+v", got)
	}
	now.Since += readingLasts
	if got := r.Uptimes(); len(got) != 1 {
		t.Errorf("later, got %+v", got)
	}
}
