package main

import (
	"fmt"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestAHandOverIsOnRecordWithItsShardUnlessItIsToItself(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 3})
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play(`
$ eventually 'tollgate hand-over 1 --to 1 2>&1 | grep -q "cannot hand over to itself"'
$ eventually 'for n in 1 2 3; do tollgate hand-over $n; done; tollgate acts | grep -q "hand_over .* shard_id=0 "'
$ tollgate acts | awk '/successor=/'
`)
}

func TestAListOfQueuesThatIsCutShortSaysSo(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	for terminal := range 42 {
		till := localtest.Dial(t, c, fmt.Sprint("1.", terminal+1), client.Config{})
		for n := range 10 {
			resource, err := client.ParseResource(fmt.Sprint("lock", terminal/2*10+n))
			noError(t, err)
			go till.Acquire(t.Context(), resource, client.LeaseOptions{TTL: time.Minute})
		}
	}
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play(`
$ eventually 'tollgate holders 2>&1 | grep -q "only the 200 longest queues"'
`)
}
