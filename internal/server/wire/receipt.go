package wire

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A Receipt is a door's answer to GetReceipt.
type Receipt struct {
	domain.Done
	Signed *pb.Receipt
}

// ReceiptStatement returns the bytes that a receipt attests, for a payment that is final and has its detail.
func ReceiptStatement(p *domain.Payment, signed time.Time) ([]byte, error) {
	statement := &pb.ReceiptStatement{Payment: paymentOut(p), SignedAtUs: signed.UnixMicro()}
	statement.Payment.Digest = nil // the detail has it
	// These may still change.
	detail := statement.Payment.Detail
	detail.AwaitedVoters = nil
	detail.AwaitedShards = nil
	detail.SettledAtUs = 0
	if p.State == domain.Committed {
		record := commit.Record{Terms: p.Detail.Terms, Outcome: p.Outcome}
		statement.Posted = each(record.Posted(), legOut)
	}
	return proto.Marshal(statement)
}
