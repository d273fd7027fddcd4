package lease

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// Keep forgets the claims on the resources that a split has given to the other half, without ending them.
// Both halves keep the counters, so on each the tokens go on rising and no waiter changes its place.
func (t *Table) Keep(owns func(domain.Resource) bool) {
	for resource, p := range t.active {
		if owns(resource) {
			continue
		}
		delete(t.active, resource)
		for _, c := range slices.Concat(p.leases, p.waiters) {
			delete(t.leases, c.token)
			t.uncount(c)
		}
	}
}
