package door

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/admission"
	"github.com/tollgate-clearing/tollgate/internal/server/wire"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A receipt is the answer to a Status, signed. So it goes to those who may read the payment, and says
// "committed" only when a leader or history has, which is once every shard has applied the payment.

// signWithin is when, after its arrival, a request stops waiting for its turn to be signed. It is to be answered in 2 s.
const signWithin = 1900 * time.Millisecond

func wantsReceipt(r call.Request) bool {
	status, ok := r.(*call.Status)
	return ok && status.Receipt
}

// sign runs on a goroutine of its own. The request stays in its caller's window meanwhile, which bounds those that wait.
func (r *request) sign(p *domain.Payment) call.Answer {
	d := r.door
	if !p.State.Final() {
		return domain.Refuse(domain.Busy, "payment %s is %s, and a receipt is only for an outcome: wait for that", p.ID, p.State)
	}
	late := time.NewTimer(signWithin - (d.now() - r.arrived))
	defer late.Stop()
	// Only one receipt of each member queues for the door's turn, so members take turns.
	for _, turn := range []chan struct{}{r.caller.member.signing, d.signing} {
		select {
		case turn <- struct{}{}:
			defer func() { <-turn }()
		case <-late.C:
			return domain.Refuse(domain.Overloaded, "server %d has too many receipts to sign: ask again", d.Server).After(admission.RetryAfter)
		}
	}

	now, receipt := time.Now(), new(pb.Receipt)
	var err error
	receipt.Statement, err = wire.ReceiptStatement(p, now)
	if err == nil {
		receipt.Signature, receipt.Certificate, err = d.Keys.SignReceipt(receipt.Statement, now, time.Unix(0, int64(p.Detail.Decided)))
	}
	if err != nil {
		return domain.Refuse(domain.Unavailable, "server %d cannot sign, since %v: ask another", d.Server, err)
	}
	return &wire.Receipt{Signed: receipt}
}
