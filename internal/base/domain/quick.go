package domain

import (
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// These append what the Fields methods of the commonest types would write.

func quick(c *codec.Coder) bool { return !c.Reading() && c.Version != version.Trial }

func (t TerminalID) appendTo(b []byte) []byte {
	return codec.AppendUint(codec.AppendUint(b, uint64(t>>32)), uint64(uint32(t)))
}

func (id *PaymentID) appendTo(b []byte) []byte {
	b = codec.AppendUint(b, uint64(id.Time))
	b = id.Maker.appendTo(b)
	b = codec.AppendUint(b, uint64(id.Anchor))
	return append(b, id.Key[:]...)
}

func (t *Terms) appendTo(b []byte) []byte {
	b = t.Proposer.appendTo(b)
	b = codec.AppendUint(b, uint64(len(t.Legs)))
	for i := range t.Legs {
		l := &t.Legs[i]
		b = codec.AppendUint(b, uint64(l.Account))
		b = codec.AppendInt(b, l.Amount)
		b = l.Signer.appendTo(b)
		b = append(b, l.Currency[0], l.Currency[1], l.Currency[2])
	}
	b = codec.AppendUint(append(b, 0), uint64(len(t.Voters)))
	for _, voter := range t.Voters {
		b = voter.appendTo(b)
	}
	b = codec.AppendInt(b, int64(t.VoteTimeout))
	b = codec.AppendString(b, t.Memo)
	b = codec.AppendString(b, string(t.Remittance))
	return codec.AppendInt(append(b, 0), int64(t.CaptureWithin))
}

func (o *Outcome) appendTo(b []byte) []byte {
	b = codec.AppendUint(b, uint64(o.State))
	b = codec.AppendUint(b, uint64(o.Reason))
	b = o.Culprit.appendTo(b)
	b = codec.AppendUint(b, uint64(o.Account))
	return codec.AppendInt(b, o.Captured)
}

func (t *PaymentTimes) appendTo(b []byte) []byte {
	b = codec.AppendTime(b, int64(t.Proposed))
	b = codec.AppendTime(b, int64(t.Deadline))
	b = codec.AppendTime(b, int64(t.Decided))
	return codec.AppendTime(b, int64(t.Settled))
}

// AppendTo appends what Fields writes.
func (s Sum) AppendTo(b []byte) []byte {
	low := int64(s.lo)
	return codec.AppendInt(codec.AppendInt(b, low), s.hi-low>>63)
}

func (p *Posting) appendTo(b []byte) []byte {
	b = codec.AppendUint(b, p.Number)
	b = codec.AppendUint(b, p.Previous)
	b = codec.AppendUint(b, p.Act)
	if p.Act == 0 {
		b = p.Payment.appendTo(b)
		b = codec.AppendString(b, string(p.Remittance))
		b = codec.AppendUint(b, uint64(p.Period))
	}
	b = codec.AppendUint(b, uint64(p.Account))
	b = codec.AppendUint(b, uint64(p.Owner))
	b = codec.AppendInt(b, p.Amount)
	b = append(b, p.Currency[0], p.Currency[1], p.Currency[2])
	b = p.Balance.AppendTo(b)
	b = codec.AppendTime(b, int64(p.At))
	return codec.AppendInt(b, int64(p.SetBack))
}
