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
	late := time.NewTimer(call.TimeLeft(r.waited()))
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

	now := time.Now()
	receipt, err := d.signReceipt(p, now)
	if signed := domain.WallTime(now.UnixNano()); err != nil && p.Detail.Decided > signed {
		// Clocks were ahead when it was decided, by more than the certificate lasts. But it was decided by now.
		redated, detail := *p, *p.Detail
		redated.Detail = &detail
		if detail.Proposed == detail.Decided { // which is how a checker knows a further capture
			detail.Proposed = signed
		}
		detail.Decided = signed
		receipt, err = d.signReceipt(&redated, now)
	}
	if err != nil {
		return domain.Refuse(domain.Unavailable, "server %d cannot sign, since %v: ask another", d.Server, err)
	}
	return &wire.Receipt{Signed: receipt}
}

func (d *Door) signReceipt(p *domain.Payment, now time.Time) (*pb.Receipt, error) {
	statement, err := wire.ReceiptStatement(p, now)
	if err != nil {
		return nil, err
	}
	signature, certificate, err := d.Keys.SignReceipt(statement, now, time.Unix(0, int64(p.Detail.Decided)))
	return &pb.Receipt{Statement: statement, Signature: signature, Certificate: certificate}, err
}
