package cli

import (
	"fmt"
	"os"
	"strings"

	"github.com/tollgate-clearing/tollgate/client"
)

// enclosingVariable is the environment variable that lists the leases of all the locks that a command runs under.
const enclosingVariable = "TOLLGATE_ENCLOSING"

// resourcePrefix names a resource however it was spelt. The cluster's id, in the caller's certificate, tells one cluster from another.
func (r *run) resourcePrefix(resource client.Resource) string {
	if resource.Account == 0 && resource.Owner == 0 {
		resource.Owner = r.Self().Member
	}
	return fmt.Sprintf("(%s %q ", r.config.TLS.Certificates[0].Leaf.URIs[0].Host, resource)
}

// leaseEntry is a lease's entry in that list.
func (r *run) leaseEntry(resource client.Resource, holder client.Terminal, token uint64) string {
	return fmt.Sprintf("%s%s %d)", r.resourcePrefix(resource), holder, token)
}

// refuseNesting fails if the locks that this process runs under hold every slot of a resource. They wait for it, so it would wait for ever.
// It asks the cluster, since a pool may have other slots, and an environment can outlive its leases.
func (r *run) refuseNesting(resource client.Resource) error {
	enclosing := os.Getenv(enclosingVariable)
	if !strings.Contains(enclosing, r.resourcePrefix(resource)) {
		return nil
	}
	state, err := r.Inspect(r.ctx, resource)
	if err != nil {
		return err
	}
	held := 0
	for _, h := range state.Holders {
		if strings.Contains(enclosing, r.leaseEntry(resource, h.Holder, h.Token)) {
			held++
		}
	}
	if held < state.Slots {
		return nil
	}
	return &client.Error{Code: client.Busy, Message: fmt.Sprintf("this command already runs under a lock on %s, and would wait for itself: leave out the inner lock", resource)}
}
