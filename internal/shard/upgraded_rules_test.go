package shard_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// storyOfVersion returns one in which member 1 has money in a1, and member 2 has b1.
func storyOfVersion(t *testing.T, v version.Number) *story {
	s := newStory(t)
	s.Cluster = shardtest.NewAt(t, 3, v)
	s.play("open a1 owner=1 balance=1000", "open b1 owner=2", "open c1 owner=3")
	return s
}

// play runs commands. One that ends in "=> TEXT" must have that in its answer.
func (s *story) play(lines ...string) {
	s.t.Helper()
	for _, line := range lines {
		command, want, _ := strings.Cut(line, " => ")
		if got := s.answer(command); !strings.Contains(got, want) {
			s.t.Errorf("%s: got %q, want %q", command, got, want)
		}
	}
}

// answer runs one command, and then lets the links deliver.
func (s *story) answer(command string) string {
	name, args, err := datadriven.ParseLine(command)
	s.line = &datadriven.TestData{Cmd: name, CmdArgs: args}
	s.must(err)
	defer s.Flow()
	return s.run()
}

func TestARaiseThatIsPendingAtTheUpgradeBreaksNoObligation(t *testing.T) {
	for name, test := range map[string]struct{ order, meanwhile, want string }{
		"a plain one":         {"", "advance 1s", "authorised"},
		"one of an order":     {" ref=7 once=1h", "advance 1s", "not_held"},
		"one of a void":       {"", "cancel 2.1 room", "not_held"},
		"one with a paid fee": {"", "pay 2.1 night legs=(a1:-30:1.1,b1:10,c1:20) draws=room", "not_held"},
	} {
		t.Run(name, func(t *testing.T) {
			s := storyOfVersion(t, version.Second)
			s.play("pay 2.1 room legs=(a1:-100:1.1,b1:80,c1:20) within=1h"+test.order, "vote 1.1 room yes",
				"pay 2.1 less legs=(a1:-50:1.1,b1:30,c1:20) within=1h draws=room voters=3.1", "vote 1.1 less yes", test.meanwhile)
			s.Version = version.Third
			s.play("vote 3.1 less yes => " + test.want)
		})
	}
}

func TestOrdersAndDaysGoOnThroughTheUpgrade(t *testing.T) {
	s := storyOfVersion(t, version.Second)
	s.play("election 71h", "daily 1.1 a1 limit=100", "pay 1.1 order legs=(a1:-10,b1:10) ref=7 once=30m now", "pay 1.1 pot legs=(a1:-50) within=1h now")
	s.Version = version.Third
	s.play("pay 1.1 more legs=(a1:-60) within=1h draws=pot now", "account 1.1 a1 => spent-today=70", "cancel 1.1 more",
		"advance 29m", "order 1.1 b1 ref=7 => order", "advance 2m", "order 1.1 b1 ref=7 => not_found",
		"pay 1.1 eve legs=(a1:-91,b1:91) now => over_limit", "pay 1.1 dusk legs=(a1:-90,b1:90) now => pending",
		"advance 29m", "pay 1.1 morn legs=(a1:-100,b1:100) now => pending")
}

func TestASaleWhoseIDHasNoDateCanBeRefunded(t *testing.T) {
	s := storyOfVersion(t, version.Second)
	s.Generation = 1
	s.payments["sale"] = domain.PaymentID{Time: domain.IDTimeAt(1, domain.WallTime(time.Second)), Maker: domain.Terminal(1, 1), Anchor: s.account("a1")}
	s.play("advance 1s", "pay 1.1 sale legs=(a1:-10,b1:10)", "jump 500000h")
	s.Version = version.Third
	for _, want := range []string{"committed", "not_refundable"} {
		s.payments["back"] = domain.PaymentID{Time: domain.IDTimeAt(1, s.Now.Wall), Maker: domain.Terminal(2, 1), Anchor: s.account("b1")}
		s.play("pay 2.1 back legs=(b1:-1,a1:1) refunds=sale", "status 2.1 back => "+want, "advance 9601h")
	}
}
