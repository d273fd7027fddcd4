package terminal

import (
	"errors"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func (t *terminal) readBalance(c *client.Client, r *Record) {
	_, account := t.host.plan.BalanceRead(r.Number)
	_, err := c.Do(t.host.life, &pb.Request{Body: &pb.Request_GetAccount{GetAccount: &pb.GetAccountRequest{Account: uint64(account)}}})
	r.Result = resultOf(err)
}

func (t *terminal) remember(id client.PaymentID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.latest = id
}

// readStatus asks about the terminal's latest payment. If it has made none, it
// asks about one that was never proposed, as a terminal does after a lost send.
func (t *terminal) readStatus(c *client.Client, r *Record) {
	t.mu.Lock()
	id := t.latest
	t.mu.Unlock()
	if id.Anchor != 0 {
		_, err := c.Status(t.host.life, id)
		r.Result = resultOf(err)
		return
	}
	_, anchor := t.host.plan.BalanceRead(r.Number)
	id = client.PaymentID{Proposer: wireName(t.id), Anchor: uint64(anchor), Key: workload.Key(^r.Number, t.host.origin.Add(r.Due))}
	_, err := c.Status(t.host.life, id)
	if r.Result = resultOf(err); errors.Is(err, client.NotFound) {
		r.Result = Succeeded
	}
}
