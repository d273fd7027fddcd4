//go:build heavy

package attack

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// Ten members, each with 50 terminals and a gateway, attack the memory of a single door.
func TestTenMembersCannotTakeAGibibyte(t *testing.T) {
	t.Run("with every attack at once", func(t *testing.T) { besiegeOneDoor(t, allMemory) })
	t.Run("with calls that queue to be decoded", func(t *testing.T) { besiegeOneDoor(t, dearCalls) })
}

func besiegeOneDoor(t *testing.T, attack func(*caller)) {
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1, Env: []string{"GOMAXPROCS=2"}})
	target := Target{Doors: c.Config.Doors(), Time: domain.IDTimeAt(0, domain.WallTime(time.Now().UnixNano())), Files: 464}
	var band []*Member
	for id := domain.MemberID(1); id <= 10; id++ {
		first := 16 * uint64(id)
		localtest.Open(t, c, client.AccountRun{First: first, Count: 16, Owner: uint32(id), Currency: "EUR", OpeningBalance: 1000})
		m := &Member{Target: target, ID: id, Accounts: make([][]uint64, 1)}
		for i := range uint64(16) {
			m.Accounts[0] = append(m.Accounts[0], first+i)
		}
		for number := uint32(1); number <= 50; number++ {
			m.Certificates = append(m.Certificates, must(c.Authority.Issue(identity.Terminal(domain.Terminal(id, number)))).ClientTLS())
		}
		m.Certificates = append(m.Certificates, must(c.Authority.Issue(identity.Gateway(domain.Terminal(id, 51)))).ClientTLS())
		band = append(band, m)
	}

	ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
	defer cancel()
	var attackers sync.WaitGroup
	for _, m := range band {
		attackers.Go(func() { m.Run(ctx, Attack{run: attack}) })
	}
	var resident, held int64
	for ; ctx.Err() == nil; time.Sleep(250 * time.Millisecond) {
		if state, err := c.Describe(ctx, 1); err == nil {
			resident = max(resident, state.Metrics["rss_bytes"]>>20)
			held = max(held, state.Metrics["held_bytes"]>>20)
		}
	}
	attackers.Wait()
	t.Logf("callers held at most %d MiB, and the server %d MiB", held, resident)
	if held < 64 || resident > 1024 {
		t.Error("want the attack to fill a member's part at least, and the server to stay within 1 GiB")
	}
}
