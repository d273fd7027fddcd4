package cli

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// No lease here is renewed, so only the question that a lock asks after its command can tell that it was ended.
func TestALockThatHasLostItsRightStillLearnsWhetherItsLeaseHeld(t *testing.T) {
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Enrol(t, c, "2.1")
	operator := localtest.Operator(t, c)
	holder := &run{Client: localtest.Dial(t, c, "2.1", client.Config{})}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	check := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, test := range []struct {
		name           string
		ended, revoked bool
	}{
		{name: "unshared"},
		{name: "unshared-and-ended", ended: true},
		{name: "revoked-and-ended", ended: true, revoked: true},
	} {
		pool := client.Resource{Owner: 1, Name: test.name}
		check(operator.DeclarePool(ctx, pool, 1, 2))
		lease, err := holder.Acquire(ctx, pool, client.LeaseOptions{TTL: time.Minute, NoRenewal: true})
		check(lease, err)
		if test.ended {
			check(operator.EndLease(ctx, pool, lease.Token))
		}
		if test.revoked {
			localtest.Revoke(t, c, "2.1")
		} else {
			check(operator.DeclarePool(ctx, pool, 1))
		}
		if lost := holder.whyLost(ctx, lease); errors.Is(lost, client.ErrLeaseLost) != test.ended {
			t.Errorf("%s: the lock finds: %v", test.name, lost)
		}
	}
}
