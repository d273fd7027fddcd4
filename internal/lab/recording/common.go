package recording

import (
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// common has the messages, and the fields, that nearly every event is made of. FuzzReader holds their numbers to the proto files.
// The doors have code like this, which a checker must not share: it would share their mistakes.
type common struct {
	requests    slab[pb.Request]
	responses   slab[pb.Response]
	pays        slab[pb.PayRequest]
	votes       slab[pb.VoteRequest]
	statuses    slab[pb.StatusRequest]
	getAccounts slab[pb.GetAccountRequest]
	invitations slab[pb.Invitation]
	payments    slab[pb.Payment]
	accounts    slab[pb.Account]
	allTerms    slab[pb.Terms]
	legs        slab[pb.Leg]
	ids         slab[pb.PaymentId]
	terminals   slab[pb.Terminal]

	payBodies        slab[pb.Request_Pay]
	voteBodies       slab[pb.Request_Vote]
	statusBodies     slab[pb.Request_Status]
	getAccountBodies slab[pb.Request_GetAccount]
	paymentBodies    slab[pb.Response_Payment]
	accountBodies    slab[pb.Response_Account]
	legLists         slab[[4]*pb.Leg]
	voterLists       slab[[3]*pb.Terminal]
}

// A tag is its field's number, shifted left by three, and one of these.
const numeric, sized = byte(protowire.VarintType), byte(protowire.BytesType)

func (r *Reader) request(b []byte) *pb.Request {
	m := r.requests.new(r)
	for c := (&cursor{r, b}); c.more(); {
		switch c.tag() {
		case 1<<3 | numeric:
			m.Tag = c.number()
		case 2<<3 | sized:
			body := r.payBodies.new(r)
			body.Pay = r.pay(c.once(m.Body == nil))
			m.Body = body
		case 3<<3 | sized:
			body := r.voteBodies.new(r)
			body.Vote = r.vote(c.once(m.Body == nil))
			m.Body = body
		case 5<<3 | sized:
			body := r.statusBodies.new(r)
			body.Status = r.status(c.once(m.Body == nil))
			m.Body = body
		case 6<<3 | sized:
			body := r.getAccountBodies.new(r)
			body.GetAccount = r.getAccount(c.once(m.Body == nil))
			m.Body = body
		default:
			r.unusual = true
		}
	}
	return m
}

func (r *Reader) response(b []byte) *pb.Response {
	m := r.responses.new(r)
	for c := (&cursor{r, b}); c.more(); {
		switch c.tag() {
		case 1<<3 | numeric:
			m.Tag = c.number()
		case 3<<3 | sized:
			body := r.paymentBodies.new(r)
			body.Payment = r.payment(c.once(m.Body == nil))
			m.Body = body
		case 4<<3 | sized:
			body := r.accountBodies.new(r)
			body.Account = r.account(c.once(m.Body == nil))
			m.Body = body
		case 15<<3 | numeric:
			m.More = c.flag()
		default:
			r.unusual = true
		}
	}
	return m
}

func (r *Reader) pay(b []byte) *pb.PayRequest {
	m := r.pays.new(r)
	for c := (&cursor{r, b}); c.more(); {
		switch c.tag() {
		case 1<<3 | sized:
			m.Id = r.id(c.once(m.Id == nil))
		case 2<<3 | sized:
			m.Terms = r.terms(c.once(m.Terms == nil))
		case 3<<3 | numeric:
			m.Wait = c.flag()
		default:
			r.unusual = true
		}
	}
	return m
}

func (r *Reader) vote(b []byte) *pb.VoteRequest {
	m := r.votes.new(r)
	for c := (&cursor{r, b}); c.more(); {
		switch c.tag() {
		case 1<<3 | sized:
			m.Id = r.id(c.once(m.Id == nil))
		case 2<<3 | sized:
			m.Digest = c.bytes()
		case 3<<3 | numeric:
			m.Yes = c.flag()
		case 4<<3 | numeric:
			m.Wait = c.flag()
		default:
			r.unusual = true
		}
	}
	return m
}

func (r *Reader) status(b []byte) *pb.StatusRequest {
	m := r.statuses.new(r)
	for c := (&cursor{r, b}); c.more(); {
		switch c.tag() {
		case 1<<3 | sized:
			m.Id = r.id(c.once(m.Id == nil))
		case 2<<3 | numeric:
			m.Wait = c.flag()
		default:
			r.unusual = true
		}
	}
	return m
}

func (r *Reader) getAccount(b []byte) *pb.GetAccountRequest {
	m := r.getAccounts.new(r)
	for c := (&cursor{r, b}); c.more(); {
		switch c.tag() {
		case 1<<3 | numeric:
			m.Account = c.number()
		default:
			r.unusual = true
		}
	}
	return m
}

func (r *Reader) invitation(b []byte) *pb.Invitation {
	m := r.invitations.new(r)
	for c := (&cursor{r, b}); c.more(); {
		switch c.tag() {
		case 1<<3 | sized:
			m.Id = r.id(c.once(m.Id == nil))
		case 2<<3 | sized:
			m.Terms = r.terms(c.once(m.Terms == nil))
		case 3<<3 | sized:
			m.Digest = c.bytes()
		case 4<<3 | numeric:
			m.RemainingMs = uint32(c.number())
		case 5<<3 | numeric:
			m.AsOf = c.number()
		default:
			r.unusual = true
		}
	}
	return m
}

func (r *Reader) payment(b []byte) *pb.Payment {
	m := r.payments.new(r)
	for c := (&cursor{r, b}); c.more(); {
		switch c.tag() {
		case 1<<3 | sized:
			m.Id = r.id(c.once(m.Id == nil))
		case 2<<3 | numeric:
			m.State = pb.State(c.number())
		case 8<<3 | sized:
			m.Digest = c.bytes()
		default:
			r.unusual = true
		}
	}
	return m
}

func (r *Reader) account(b []byte) *pb.Account {
	m := r.accounts.new(r)
	for c := (&cursor{r, b}); c.more(); {
		switch c.tag() {
		case 1<<3 | numeric:
			m.Id = c.number()
		case 2<<3 | numeric:
			m.Owner = uint32(c.number())
		case 4<<3 | sized:
			r.currency = c.text(r.currency)
			m.Currency = r.currency
		case 6<<3 | sized:
			m.Balance = c.text("0")
		case 7<<3 | sized:
			m.Held = c.text("0")
		case 8<<3 | sized:
			m.Available = c.text(m.Balance)
		case 9<<3 | sized:
			m.Incoming = c.text("0")
		default:
			r.unusual = true
		}
	}
	return m
}

func (r *Reader) terms(b []byte) *pb.Terms {
	m := r.allTerms.new(r)
	for c := (&cursor{r, b}); c.more(); {
		switch c.tag() {
		case 1<<3 | sized:
			if m.Legs == nil {
				m.Legs = r.legLists.new(r)[:0]
			}
			m.Legs = append(m.Legs, r.leg(c.bytes()))
		case 2<<3 | sized:
			if m.Voters == nil {
				m.Voters = r.voterLists.new(r)[:0]
			}
			m.Voters = append(m.Voters, r.terminal(c.bytes()))
		case 4<<3 | numeric:
			m.VoteTimeoutMs = uint32(c.number())
		case 7<<3 | sized:
			m.Proposer = r.terminal(c.once(m.Proposer == nil))
		default:
			r.unusual = true
		}
	}
	return m
}

func (r *Reader) leg(b []byte) *pb.Leg {
	m := r.legs.new(r)
	for c := (&cursor{r, b}); c.more(); {
		switch c.tag() {
		case 1<<3 | numeric:
			m.Account = c.number()
		case 2<<3 | numeric:
			m.Amount = protowire.DecodeZigZag(c.number())
		case 3<<3 | sized:
			r.currency = c.text(r.currency)
			m.Currency = r.currency
		case 4<<3 | sized:
			m.Signer = r.terminal(c.once(m.Signer == nil))
		default:
			r.unusual = true
		}
	}
	return m
}

func (r *Reader) id(b []byte) *pb.PaymentId {
	m := r.ids.new(r)
	for c := (&cursor{r, b}); c.more(); {
		switch c.tag() {
		case 1<<3 | sized:
			m.Proposer = r.terminal(c.once(m.Proposer == nil))
		case 2<<3 | numeric:
			m.Anchor = c.number()
		case 3<<3 | sized:
			m.Key = c.bytes()
		case 4<<3 | numeric:
			m.Time = c.number()
		default:
			r.unusual = true
		}
	}
	return m
}

func (r *Reader) terminal(b []byte) *pb.Terminal {
	m := r.terminals.new(r)
	for c := (&cursor{r, b}); c.more(); {
		switch c.tag() {
		case 1<<3 | numeric:
			m.Member = uint32(c.number())
		case 2<<3 | numeric:
			m.Number = uint32(c.number())
		default:
			r.unusual = true
		}
	}
	return m
}
