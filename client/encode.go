package client

import (
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tollgate-clearing/tollgate/proto/protofield"
)

// This file writes proposals and votes straight to bytes, each as a Request without its tag.
// TestRequestsMatchTheGeneratedCode holds it to wire.go, field by field.

type writer struct{ protofield.Writer }

// usual reports whether a writer can write these terms.
func (t *Terms) usual() bool {
	for i := range t.Legs {
		if !utf8.ValidString(t.Legs[i].Currency) {
			return false
		}
	}
	return len(t.Fences) == 0 && len(t.Details) == 0 && t.Refunds == PaymentID{} && t.DrawsOn == PaymentID{} && t.OnceWithin == 0 && t.CaptureWithin == 0 && utf8.ValidString(t.Memo) && utf8.ValidString(t.Reference)
}

func (w *writer) pay(id *PaymentID, t *Terms, wait bool) {
	request := w.Begin(2)
	w.id(1, id)
	terms := w.Begin(2)
	for i := range t.Legs {
		leg, start := &t.Legs[i], w.Begin(1)
		w.Uint(1, leg.Account)
		w.Uint(2, protowire.EncodeZigZag(leg.Amount))
		w.Text(3, leg.Currency)
		w.optionalTerminal(4, leg.Signer)
		w.End(start)
	}
	for _, voter := range t.Voters {
		w.terminal(2, voter)
	}
	w.Uint(4, uint64(millis(t.VoteTimeout)))
	w.Text(5, t.Memo)
	w.Flag(6, t.VoteLater)
	w.Text(8, t.Reference)
	w.End(terms)
	w.Flag(3, wait)
	w.End(request)
}

func (w *writer) vote(v *vote, wait bool) {
	request := w.Begin(3)
	w.id(1, &v.id)
	w.Bytes(2, v.digest)
	w.Flag(3, v.yes)
	w.Flag(4, wait)
	w.Flag(6, v.forMember)
	w.Text(7, v.code)
	w.End(request)
}

func (w *writer) id(field byte, id *PaymentID) {
	start := w.Begin(field)
	w.optionalTerminal(1, id.Proposer)
	w.Uint(2, id.Anchor)
	w.Bytes(3, id.Key[:])
	w.Uint(4, id.Time)
	w.End(start)
}

func (w *writer) optionalTerminal(field byte, t Terminal) {
	if t != (Terminal{}) {
		w.terminal(field, t)
	}
}

func (w *writer) terminal(field byte, t Terminal) {
	start := w.Begin(field)
	w.Uint(1, uint64(t.Member))
	w.Uint(2, uint64(t.Number))
	w.End(start)
}
