package load

import (
	"github.com/tollgate-clearing/tollgate/internal/lab/loadclient"
	"github.com/tollgate-clearing/tollgate/internal/lab/recording"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func (t *terminal) readBalance(op *operation) {
	_, account := t.host.plan.BalanceRead(op.Number)
	read := &pb.GetAccountRequest{Account: uint64(account)}
	op.line.CallWithin(t.host.plan.Patience, loadclient.Encode(&pb.Request{Body: &pb.Request_GetAccount{GetAccount: read}}), func(a loadclient.Answer) {
		op.end(resultOf(a))
		op.finish()
	})
}

// readStatus asks about the terminal's latest payment. If it has made none, it
// asks about one that was never proposed, as a terminal does after a lost send.
func (t *terminal) readStatus(op *operation) {
	var id *pb.PaymentId
	latest := t.latest.Load()
	proposed := latest != nil
	if proposed {
		id = latest.Decode().GetPay().Id
	} else {
		_, anchor := t.host.plan.BalanceRead(op.Number)
		key := workload.Key(^op.Number, t.host.origin.Add(op.Due))
		id = &pb.PaymentId{Proposer: recording.Terminal(t.id).Proto(), Anchor: uint64(anchor), Time: op.line.Time(), Key: key[:]}
	}
	op.line.CallWithin(t.host.plan.Patience, statusRequest(id), func(a loadclient.Answer) {
		if !proposed && a.Problem().GetCode() == pb.Code_CODE_NOT_FOUND {
			op.end(Succeeded)
		} else {
			op.end(resultOf(a))
		}
		op.finish()
	})
}
