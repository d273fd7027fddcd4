package scripted

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/attack"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// An AttackOrder has members make an attack.
type AttackOrder struct {
	Name     string
	Target   attack.Target
	Accounts map[domain.MemberID][][]uint64 // of each member that takes part
	Callers  uint32                         // of each: its terminals, and last its gateway
	For      time.Duration
}

// Attack returns how much the members sent. Attackers have tens of thousands of goroutines, so an honest
// client or an operator in their process would wait for them, and not for the servers.
func (p *Process) Attack(order AttackOrder) (sent int, err error) {
	err = p.orders.Call("Scripted.Attack", order, &sent)
	return sent, err
}

func (h *host) Attack(order AttackOrder, sent *int) error {
	chosen := slices.IndexFunc(attack.All, func(a attack.Attack) bool { return a.Name == order.Name })
	if chosen < 0 {
		return fmt.Errorf("no attack is called %q", order.Name)
	}
	var members []*attack.Member
	for id, accounts := range order.Accounts {
		m := &attack.Member{Target: order.Target, ID: id, Accounts: accounts}
		members = append(members, m)
		if err := h.certify(m, order.Callers); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(h.ctx, order.For)
	defer cancel()
	var total atomic.Int64
	var group sync.WaitGroup
	for _, m := range members {
		group.Go(func() { total.Add(int64(m.Run(ctx, attack.All[chosen]))) })
	}
	group.Wait()
	*sent = int(total.Load())
	return nil
}

func (h *host) certify(m *attack.Member, callers uint32) error {
	for number := uint32(1); number <= callers; number++ {
		who := identity.Terminal(domain.Terminal(m.ID, number))
		if number == callers {
			who = identity.Gateway(who.Terminal)
		}
		credentials, err := h.folder.Authority.Issue(who)
		if err != nil {
			return err
		}
		m.Certificates = append(m.Certificates, credentials.ClientTLS())
	}
	return nil
}
