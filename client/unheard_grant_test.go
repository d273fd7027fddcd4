package client_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// A waiter's turn comes and goes between two of its calls. It must not be told only that it was silent for too long.
func TestAWaiterIsToldThatItsLeaseMayHaveRunOutUnheard(t *testing.T) {
	ctx, c := t.Context(), localtest.Start(t, localcluster.Options{Replicas: 1})
	holder, waiter, job := localtest.Dial(t, c, "1.1", client.Config{}), localtest.Dial(t, c, "1.2", client.Config{}), client.Resource{Name: "job"}
	held := must(holder.Acquire(ctx, job, client.LeaseOptions{TTL: time.Minute}))
	_, err := waiter.Acquire(ctx, job, client.LeaseOptions{TTL: 500 * time.Millisecond, Queued: func(int) {
		if err := held.Release(ctx); err != nil {
			t.Fatal(err)
		}
		localtest.Eventually(t, func(context.Context) error {
			_, err := holder.Acquire(ctx, job, client.LeaseOptions{Try: true})
			return err
		})
	}})
	if !errors.Is(err, client.NotWaiting) || !strings.Contains(err.Error(), "granted") {
		t.Errorf("got %v", err)
	}
}
