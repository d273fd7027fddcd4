package loadclient

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tollgate-clearing/tollgate/internal/clientcore"
	"github.com/tollgate-clearing/tollgate/internal/lab/recording"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const (
	requestPay, payTerms, payWait                 = 2, 2, 3
	idProposer, idAnchor, idTime                  = 1, 2, 4
	termsLegs, termsVoters, termsTimeout          = 1, 2, 4
	legAccount, legAmount, legCurrency, legSigner = 1, 2, 3, 4
	terminalMember, terminalNumber                = 1, 2
)

// A Proposal is the common kind of PayRequest. The generated one takes ten allocations to build.
type Proposal struct {
	Proposer      recording.Terminal
	Anchor, Time  uint64
	Key           [16]byte
	Currency      string
	Legs          []Leg
	Voters        []recording.Terminal
	VoteTimeoutMS uint32
}

// A Leg has no Signer if it is a credit, or the proposer's own.
type Leg struct {
	Account uint64
	Amount  int64
	Signer  recording.Terminal
}

// Request returns a request that waits for the outcome.
func (p *Proposal) Request() Request {
	terms := make([]byte, 0, 256)
	for _, l := range p.Legs {
		leg := appendNumber(make([]byte, 0, 64), legAccount, l.Account)
		leg = appendNumber(leg, legAmount, protowire.EncodeZigZag(l.Amount))
		leg = appendBytes(leg, legCurrency, []byte(p.Currency))
		if l.Signer != 0 {
			leg = appendTerminal(leg, legSigner, l.Signer)
		}
		terms = appendBytes(terms, termsLegs, leg)
	}
	for _, voter := range p.Voters {
		terms = appendTerminal(terms, termsVoters, voter)
	}
	terms = appendNumber(terms, termsTimeout, uint64(p.VoteTimeoutMS))

	id := appendTerminal(make([]byte, 0, 64), idProposer, p.Proposer)
	id = appendNumber(id, idAnchor, p.Anchor)
	id = appendBytes(id, idKey, p.Key[:])
	id = appendNumber(id, idTime, p.Time)

	pay := appendBytes(make([]byte, 0, 384), anyPaymentID, id)
	pay = appendBytes(pay, payTerms, terms)
	pay = appendNumber(pay, payWait, 1)
	return Request{appendBytes(make([]byte, 0, len(pay)+3), requestPay, pay), payKind}
}

var payKind = clientcore.KindOf(&pb.Request{Body: &pb.Request_Pay{}})

func appendTerminal(b []byte, field protowire.Number, t recording.Terminal) []byte {
	name := appendNumber(make([]byte, 0, 16), terminalMember, uint64(t.Member()))
	return appendBytes(b, field, appendNumber(name, terminalNumber, uint64(uint32(t))))
}
