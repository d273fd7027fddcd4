package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func TestARestoredShardUsesNoLinkUntilItIsActivated(t *testing.T) {
	r, sent, topology := newRig(), 0, domain.NewTopology([]domain.ShardID{0, 1})
	here, there := shard.Load(0, topology, rows.Memory{}), shard.Load(1, topology, rows.Memory{})
	for _, s := range []*shard.Shard{here, there} { // so each has a message for the other
		s.Apply(&shard.Entry{Calls: []call.Call{{Caller: shardtest.Operator, Request: &call.ClosePeriod{Period: 1}}}})
	}
	backup, restored := rows.Memory{}, rows.Memory{}
	here.Checkpoint(backup)
	backup.Scan(nil, restored.Set)
	shard.RestoreHistory(backup, restored, shard.Restoration{First: 1})
	here = shard.Load(0, topology, restored)
	config := r.Config
	config.Network = linkNetwork{rigNetwork{r}, &sent}
	r.Leader = New(config, here, 1)
	talk := func() {
		r.ReceiveFromLeader(2, &peer.Link{First: 1, Messages: there.Ends.Unacknowledged(0, 1, 1)})
		r.passInSteps(time.Second)
	}

	talk()
	if sent > 0 || here.Ends.Applied(1) > 0 {
		t.Fatalf("before its activation it sent %d bytes, and applied %d messages", sent, here.Ends.Applied(1))
	}
	r.ask(call.Call{Caller: shardtest.Operator, Request: &call.Activate{Generation: 1}}, time.Second)
	r.passInSteps(time.Second)
	talk()
	if sent == 0 || here.Ends.Applied(1) != 1 {
		t.Errorf("after its activation it sent %d bytes, and applied %d messages", sent, here.Ends.Applied(1))
	}
}
