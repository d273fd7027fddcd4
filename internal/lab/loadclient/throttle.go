package loadclient

import (
	"iter"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// This is a call as the throttle sees it. The rules are the Go client's.

// newWork reports whether a request proposes, polls or asks for an account's lease.
// A payment under a lease is not new: others wait for as long as it does.
func (r Request) newWork() bool {
	for field, body := range fields(r) {
		switch field {
		case requestPay:
			return find(find(body.bytes, payTerms).bytes, termsFences).bytes == nil
		case requestAcquire:
			return leasedAccount(body.bytes) != 0
		case requestStatus:
			return find(body.bytes, statusWait).number == 0
		}
	}
	return false
}

// mayGather reports whether a request may wait for company while its line is throttled.
func (r Request) mayGather() bool {
	if find(r, requestPay).bytes != nil {
		return r.newWork()
	}
	return find(r, requestVote).bytes != nil || find(r, requestStatus).bytes != nil
}

func leasedAccount(acquire []byte) domain.AccountID {
	return domain.AccountID(find(find(acquire, acquireResource).bytes, resourceAccount).number)
}

func (c *call) Accounts() iter.Seq[domain.AccountID] {
	return func(yield func(domain.AccountID) bool) {
		if status := find(c.request, requestStatus).bytes; status != nil {
			yield(domain.AccountID(find(find(status, statusID).bytes, idAnchor).number))
		} else if acquire := find(c.request, requestAcquire).bytes; acquire != nil {
			yield(leasedAccount(acquire))
		}
		pay := find(c.request, requestPay).bytes
		if pay == nil || !yield(domain.AccountID(find(find(pay, payID).bytes, idAnchor).number)) {
			return
		}
		for field, leg := range fields(find(pay, payTerms).bytes) {
			if field == termsLegs && !yield(domain.AccountID(find(leg.bytes, legAccount).number)) {
				return
			}
		}
	}
}

func (c *call) Expired() bool { return c.until != 0 && c.line.config.Agenda.now() > c.until }

func (c *call) Resume(admitted bool) {
	switch {
	case admitted:
		c.line.send(c)
	case c.Expired():
		c.done(nil)
	default:
		c.line.attempt(c)
	}
}

// settle tells the throttle how an attempt ended. The caller must not hold the line's lock.
func (c *call) settle(problem *pb.Problem) {
	switch t, shard := &c.line.throttle, problem.GetShedBy(); {
	case c.passage.Call == nil:
	case shard != nil:
		t.Shed(&c.passage, domain.ShardID(shard.Number), int(shard.Of))
	case passing(problem):
		t.Failed(&c.passage)
	default:
		t.Served(&c.passage)
	}
}

func passing(problem *pb.Problem) bool {
	code := problem.GetCode()
	return code == pb.Code_CODE_UNAVAILABLE || code == pb.Code_CODE_OVERLOADED || code == pb.Code_CODE_QUOTA
}
