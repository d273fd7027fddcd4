//go:build knownissue

// Known issue: accepted-loss-readmits-the-revoked

package sim

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func TestTheOnlyShardForgetsNoSuspensionAtAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	s.losing(0, func() {
		s.expect("done", s.once(s.operator, s.servers[0], &call.SetConfinement{Terminal: s.carol.id, Restrictions: domain.Restrictions{Suspended: true}}))
	})
	s.acceptLossAt(0)
	if !s.leaderOf(0).node().Shard.Confinements.Suspended(s.carol.id) {
		t.Error("the suspension is forgotten")
	}
}
