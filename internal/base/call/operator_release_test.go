package call

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func TestAnOperatorsReleaseIsRefused(t *testing.T) {
	release := &Release{OnResource: OnResource{Resource: domain.Resource{Account: 7}}, Token: 1}
	if problem := release.Check(domain.Terminal(0, 1)); problem == nil || problem.Reason != domain.NotPermitted {
		t.Errorf("got %v, though it would release nothing", problem)
	}
}
