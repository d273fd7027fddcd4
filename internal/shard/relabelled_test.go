package shard_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

func TestARepeatMayLabelItsSaleOrItsHoldWithAnotherTill(t *testing.T) {
	for v, want := range map[version.Number]string{version.Second: "id_reused", version.Third: "committed"} {
		s := storyOfVersion(t, v)
		s.play("pay 1.1 sale legs=(a1:-20,b1:20)", "pay 1.1 other legs=(a1:-20,b1:20)", "pay 1.1 pot legs=(a1:-20) within=1h",
			"pay 2.1 back legs=(b1:-5,a1:5) refunds=sale", "pay 1.1 wage legs=(a1:-5,b1:5) draws=pot")
		for _, name := range []string{"sale", "pot"} {
			id := s.payments[name]
			id.Maker = domain.Terminal(1, 9)
			s.payments[name] = id
		}
		s.play("pay 2.1 back legs=(b1:-5,a1:5) refunds=sale => "+want, "pay 1.1 wage legs=(a1:-5,b1:5) draws=pot => "+want,
			"pay 2.1 back legs=(b1:-5,a1:5) refunds=other => id_reused")
	}
}
