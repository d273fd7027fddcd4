package check

import (
	"strconv"
	"testing"
	"time"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func TestExclusion(t *testing.T) {
	runPlants(t, []plant{
		{"a second grant before expiry", OneHolder, func(s *story) {
			s.do(alice, s.acquire(1), granted(1))
			s.wait(either(s, 10*time.Second, 9*time.Second))
			s.do(bob, s.acquire(1), granted(2))
		}},
		{"a renewal is forgotten", OneHolder, func(s *story) {
			s.do(alice, s.acquire(1), granted(1))
			s.wait(5 * time.Second)
			s.do(alice, s.renew(1), either(s, unknown, renewed(1)))
			s.wait(6 * time.Second)
			s.do(bob, s.acquire(1), granted(2))
		}},
		{"a refused release ends the lease", OneHolder, func(s *story) {
			s.do(alice, s.acquire(1), granted(1))
			s.do(alice, s.release(1), either(s, nil, shed))
			s.do(bob, s.acquire(1), granted(2))
		}},
		{"only an operator ends another's lease", OneHolder, func(s *story) {
			s.do(alice, s.acquire(1), granted(1))
			s.do(bob, s.release(1), nil)
			if !s.planted {
				s.Forced(&pb.EndLeaseRequest{Resource: s.resource, Token: 1})
			}
			s.do(bob, s.acquire(1), granted(2))
		}},
		{"one holder more than the pool has slots", OneHolder, func(s *story) {
			s.declare(either[uint32](s, 3, 2))
			s.do(alice, s.acquire(1), granted(1, 0))
			s.do(bob, s.acquire(1), granted(2, 1))
			s.do(carol, s.acquire(1), granted(3, 2))
		}},
		{"a shrunken pool is filled again", OneHolder, func(s *story) {
			s.declare(3)
			s.do(alice, s.acquire(1), granted(1, 2))
			s.declare(either[uint32](s, 2, 1))
			s.do(bob, s.acquire(1), granted(2, 0))
		}},
		{"tokens fall", RisingTokens, func(s *story) {
			s.do(alice, s.acquire(1), granted(5))
			s.wait(time.Minute)
			s.do(bob, s.acquire(1), granted(either[uint64](s, 6, 4)))
		}},
		{"a token is issued twice", RisingTokens, func(s *story) {
			s.do(alice, s.acquire(1), granted(5))
			s.do(alice, s.acquire(either[uint64](s, 1, 2)), granted(5))
		}},
		{"a token is called stale early, which is right only to a stranger", FullTerm, func(s *story) {
			s.do(alice, s.acquire(1), granted(1))
			s.do(either(s, bob, alice), s.put(1, 1, "a"), stale)
		}},
		{"a token is called stale early to the name's owner", FullTerm, func(s *story) {
			s.do(bob, s.acquire(1), granted(1))
			s.do(either(s, carol, alice), s.put(1, 1, "a"), stale)
		}},
		{"a token is called stale early to a member that shares the name", FullTerm, func(s *story) {
			s.declare(1, 2)
			s.declare(1, either[uint32](s, 3, 2))
			s.do(alice, s.acquire(1), granted(1))
			s.do(bob, s.put(1, 1, "a"), stale)
		}},
		{"a token is called stale early to the account's owner", FullTerm, func(s *story) {
			s.resource = &pb.Resource{Account: 10}
			s.Opened(&pb.AccountRun{First: 10, Count: 1, Owner: 1, Delegates: []uint32{2}, Currency: "EUR"})
			s.do(bob, s.acquire(1), granted(1))
			s.do(either(s, carol, alice), s.put(1, 1, "a"), stale)
		}},
		{"a token is called stale early to the account's delegate", FullTerm, func(s *story) {
			s.resource = &pb.Resource{Account: 10}
			s.Opened(&pb.AccountRun{First: 10, Count: 1, Owner: 1, Delegates: []uint32{2}, Currency: "EUR"})
			if !s.planted {
				s.do(alice, &pb.Request{Body: &pb.Request_SetDelegates{SetDelegates: &pb.SetDelegatesRequest{Account: 10}}}, unknown)
			}
			s.do(alice, s.acquire(1), granted(1))
			s.do(bob, s.put(1, 1, "a"), stale)
		}},
		{"a late copy of an attempt takes the lease again", NoCause, func(s *story) {
			first, second := s.acquire(1), s.acquire(1)
			first.GetAcquire().Serial = 1
			second.GetAcquire().Serial = either[uint64](s, 2, 1)
			s.do(alice, first, granted(1))
			s.wait(time.Minute)
			s.do(alice, second, granted(2))
		}},
		{"a lease ends early", FullTerm, func(s *story) {
			s.do(alice, s.acquire(1), granted(1))
			s.wait(either(s, 10*time.Second, 9*time.Second))
			s.do(alice, s.renew(1), stale)
		}},
		{"a refused acquire is granted", NoCause, func(s *story) {
			s.do(alice, s.acquire(1), either(s, unknown, shed))
			s.do(alice, s.await(1), granted(1))
		}},
		{"a debit passes another's lease", LeasedAccount, func(s *story) {
			s.resource = &pb.Resource{Account: 1}
			colleague := &pb.Terminal{Member: 1, Number: 2}
			s.do(colleague, s.acquire(1), granted(1))
			s.do(alice, s.pay(transfer(1, 2, 10)), either(s, pending, committed))
			s.do(colleague, s.release(1), released)
			s.do(alice, s.status(), committed)
		}},
		{"only a debit that was authorised before a lease is captured during it", LeasedAccount, func(s *story) {
			s.resource = &pb.Resource{Account: 1}
			terms := transfer(1, 2, 10)
			terms.VoteLater = true
			s.do(alice, s.pay(terms), either(s, pending, shed))
			s.do(&pb.Terminal{Member: 1, Number: 2}, s.acquire(1), granted(1))
			s.do(alice, s.pay(terms), pending)
			s.do(alice, s.vote(true, ""), committed)
		}},
	})
}

func TestFencing(t *testing.T) {
	runPlants(t, []plant{
		{"a write after a successor", Fenced, func(s *story) {
			s.do(alice, s.acquire(1), granted(1))
			s.wait(30 * time.Second)
			s.do(bob, s.acquire(1), granted(2))
			s.do(alice, s.put(1, 1, "a"), either(s, stale, written))
		}},
		{"a write after expiry, with no successor", Fenced, func(s *story) {
			s.options.Stall = 5 * time.Second
			s.do(alice, s.acquire(1), granted(1))
			s.wait(9 * time.Second)
			s.do(alice, s.renew(1), either(s, unknown, shed))
			s.wait(9 * time.Second)
			s.do(alice, s.fenced(transfer(1, 2, 10), 1), committed)
		}},
		{"only a repeat of an earlier write succeeds after release", Fenced, func(s *story) {
			s.do(alice, s.acquire(1), granted(1))
			s.do(alice, s.put(1, 1, "a"), either(s, unknown, shed))
			s.do(alice, s.release(1), released)
			s.do(alice, s.put(1, 1, "a"), written)
		}},
		{"a refused stale write is read", Linearizable, func(s *story) {
			s.do(alice, s.put(7, 1, "a"), stale)
			s.do(alice, s.get(), either(s, stored(0, 0, ""), stored(7, 1, "a")))
		}},
		{"a borrowed token", Fenced, func(s *story) {
			s.do(alice, s.acquire(1), granted(1))
			s.do(either(s, alice, bob), s.put(1, 1, "a"), written)
		}},
		{"an invented token, unless its grant was lost", Fenced, func(s *story) {
			s.do(alice, s.acquire(1), either(s, unknown, shed))
			s.do(alice, s.fenced(transfer(1, 2, 10), 99), committed)
		}},
		{"an ended lease is renewed", Fenced, func(s *story) {
			s.do(alice, s.acquire(1), granted(1))
			s.do(alice, s.release(1), released)
			s.do(alice, s.renew(1), either(s, stale, renewed(1)))
		}},
		{"an open payment outlives its lease", Fenced, func(s *story) {
			s.do(alice, s.acquire(1), granted(1))
			s.do(alice, s.fenced(transfer(1, 2, 10, carol), 1), pending)
			s.wait(11 * time.Second)
			s.do(bob, s.acquire(1), either(s, queued(1), granted(2)))
			s.do(carol, s.vote(true, digest), committed)
			s.do(bob, s.await(1), granted(2))
		}},
		{"a fenced write lands after a newer grant", Balance, func(s *story) {
			s.do(alice, s.acquire(1), granted(1))
			s.do(alice, s.fenced(transfer(1, 2, 10), 1), unknown)
			s.wait(11 * time.Second)
			s.do(bob, s.acquire(1), granted(2))
			s.do(bob, accountRequest(2), balance(either(s, 110, 100), 0))
			s.final(s.status(), committed)
			s.final(accountRequest(2), balance(110, 0))
		}},
	})
}

func TestValues(t *testing.T) {
	runPlants(t, []plant{
		{"a stale read", Linearizable, func(s *story) {
			s.do(alice, s.acquire(1), granted(1))
			s.do(alice, s.put(1, 1, "a"), written)
			s.do(alice, s.put(1, 2, "b"), either(s, unknown, written))
			s.do(bob, s.get(), stored(1, 1, "a"))
			s.do(bob, s.get(), stored(1, 2, "b"))
		}},
		{"a version is written twice", Linearizable, func(s *story) {
			s.do(alice, s.acquire(1), granted(1))
			s.do(alice, s.put(1, 1, "a"), either(s, nil, written))
			s.do(alice, s.put(1, 1, "b"), written)
		}},
		{"a version is skipped", Linearizable, func(s *story) {
			s.do(alice, s.acquire(1), granted(1))
			s.do(alice, s.put(1, 1, "a"), either(s, unknown, shed))
			s.do(alice, s.put(1, 1, "b"), either(s, unknown, shed))
			s.do(alice, s.put(1, 2, "c"), written)
		}},
		{"a lost Put lands after a newer grant", Linearizable, func(s *story) {
			s.do(alice, s.acquire(1), granted(1))
			s.do(alice, s.put(1, 1, "a"), nil)
			s.wait(11 * time.Second)
			s.do(bob, s.acquire(1), granted(2))
			s.do(bob, s.get(), either(s, stored(1, 1, "a"), stored(0, 0, "")))
			s.do(bob, s.get(), stored(1, 1, "a"))
		}},
		{"a stale read from several pieces ago", Linearizable, func(s *story) {
			s.do(alice, s.acquire(1), granted(1))
			const last = 3 * accessesPerPiece
			for version := uint64(1); version <= last; version++ {
				s.do(alice, s.put(1, version, strconv.Itoa(int(version))), unknown)
			}
			s.do(bob, s.get(), stored(1, last, strconv.Itoa(last)))
			s.do(bob, s.get(), either(s, stored(1, last, strconv.Itoa(last)), stored(1, 2, "2")))
		}},
	})
}

func TestFairness(t *testing.T) {
	runPlants(t, []plant{
		{"grants out of order", FirstCome, func(s *story) {
			answer := s.begin(alice, s.acquire(1))
			if s.planted {
				answer(queued(1))
			}
			s.do(bob, s.acquire(1), queued(1))
			if !s.planted { // the two raced
				answer(queued(2))
			}
			s.do(bob, s.await(1), granted(1))
			s.do(bob, s.release(1), released)
			s.do(alice, s.await(1), granted(2))
		}},
		{"a newcomer passes a waiter that is never served", FirstCome, func(s *story) {
			s.do(alice, s.acquire(1), queued(1))
			s.wait(7 * time.Second)
			s.do(bob, s.acquire(1), granted(1))
			s.do(alice, s.await(1), either(s, refusal(pb.Code_CODE_NOT_WAITING), queued(1)))
		}},
		{"a waiter in a cut is passed over, before its grace period has ended", FirstCome, func(s *story) {
			s.do(alice, s.acquire(1), queued(1))
			s.do(alice, s.await(1), unknown)
			s.wait(either(s, 7*time.Second, 4*time.Second))
			s.do(bob, s.acquire(1), granted(1))
			s.do(alice, s.await(1), queued(1))
		}},
		{"a waiter that is back from a cut is passed over again", FirstCome, func(s *story) {
			s.do(alice, s.acquire(1), queued(1))
			s.do(alice, s.await(1), unknown)
			s.wait(7 * time.Second)
			if s.planted {
				s.do(alice, s.await(1), queued(1))
			}
			s.do(bob, s.acquire(1), granted(1))
			s.do(alice, s.await(1), queued(1))
		}},
		{"a waiter that is back from a cut goes behind one that asked later", FirstCome, func(s *story) {
			s.do(alice, s.acquire(1), queued(1))
			s.do(alice, s.await(1), unknown)
			s.wait(7 * time.Second)
			s.do(bob, s.acquire(1), queued(1))
			s.do(alice, s.await(1), queued(either[uint32](s, 1, 2)))
			s.do(bob, s.await(1), queued(either[uint32](s, 2, 1)))
			first, second := either(s, alice, bob), either(s, bob, alice)
			s.do(first, s.await(1), granted(1))
			s.do(first, s.release(1), released)
			s.do(second, s.await(1), granted(2))
		}},
		{"a retry goes to the back, unless it had been silent", FirstCome, func(s *story) {
			s.do(alice, s.acquire(1), queued(1))
			s.do(bob, s.acquire(1), queued(2))
			s.wait(either(s, 7*time.Second, time.Second))
			s.do(alice, s.acquire(1), queued(2))
			s.do(bob, s.await(1), granted(1))
			s.do(bob, s.release(1), released)
			s.do(alice, s.await(1), granted(2))
		}},
		{"a waiter that keeps asking is dropped", Served, func(s *story) {
			s.do(alice, s.acquire(1), queued(1))
			s.wait(either(s, 6*time.Second, 5*time.Second))
			s.do(alice, s.await(1), refusal(pb.Code_CODE_NOT_WAITING))
		}},
		{"a waiter is dropped, unless it released its own unseen lease", Served, func(s *story) {
			s.do(alice, s.acquire(1), queued(1))
			s.do(alice, s.release(5), either(s, released, refusal(pb.Code_CODE_NOT_HOLDER)))
			s.do(alice, s.await(1), refusal(pb.Code_CODE_NOT_WAITING))
		}},
		{"a waiter is dropped, and what it released is too old to have been its own", Served, func(s *story) {
			s.do(bob, s.acquire(1), granted(5))
			s.do(alice, s.acquire(1), queued(1))
			s.do(bob, s.release(5), released)
			s.do(alice, s.release(either[uint64](s, 6, 4)), released)
			s.do(alice, s.await(1), refusal(pb.Code_CODE_NOT_WAITING))
		}},
		{"the queue stands still", Served, func(s *story) {
			s.options.Stall = time.Second
			s.do(bob, s.acquire(1), granted(1))
			s.do(alice, s.acquire(1), queued(1))
			for range 6 {
				s.wait(4 * time.Second)
				s.do(bob, s.renew(1), either(s, renewed(1), shed))
				s.do(alice, s.await(1), queued(1))
			}
		}},
	})
}

func TestStaleWritesAreCounted(t *testing.T) {
	s := newStory(t, false)
	s.do(alice, s.acquire(1), granted(1))
	s.do(alice, s.put(1, 1, "a"), written)
	s.do(alice, s.release(1), released)
	s.do(alice, s.put(1, 2, "b"), stale)
	s.do(alice, s.fenced(transfer(1, 2, 10), 1), told(pb.State_STATE_ABORTED, pb.Code_CODE_STALE_TOKEN))
	s.do(bob, s.put(8, 2, "c"), written)
	if r := s.verdict(); r.FencedWrites != 2 || r.StaleWritesSent != 3 || r.StaleWritesAccepted != 1 {
		t.Errorf("got %+v", *r)
	}
}

func (s *story) erase(token, version uint64) *pb.Request {
	request := s.put(token, version, "")
	request.GetPut().Delete = true
	return request
}

func (s *story) deletePool() *pb.Request {
	return &pb.Request{Body: &pb.Request_DeletePool{DeletePool: &pb.DeletePoolRequest{Resource: s.resource, Replaces: 1}}}
}

func inSlot(slot uint32, request *pb.Request) *pb.Request {
	if put := request.GetPut(); put != nil {
		put.Slot = &slot
	} else {
		request.GetGet().Slot = &slot
	}
	return request
}

func holders(leases ...*pb.Lease) *pb.Response {
	return &pb.Response{Body: &pb.Response_Resource{Resource: &pb.ResourceState{Holders: leases}}}
}

func TestSlotsAndDeletions(t *testing.T) {
	nothing := stored(0, 0, "")
	runPlants(t, []plant{
		{"a holder writes another slot's value", Fenced, func(s *story) {
			s.declare(2)
			s.do(alice, s.acquire(1), granted(1, 1))
			s.do(alice, inSlot(either[uint32](s, 1, 0), s.put(1, 1, "a")), written)
		}},
		{"two slots share a value", Linearizable, func(s *story) {
			s.declare(2)
			s.do(alice, s.acquire(1), granted(1, 0))
			s.do(bob, s.acquire(1), granted(2, 1))
			s.do(alice, inSlot(0, s.put(1, 1, "a")), written)
			s.do(bob, inSlot(1, s.put(2, 1, "b")), written)
			s.do(bob, inSlot(0, s.get()), either(s, stored(1, 1, "a"), stored(2, 1, "b")))
		}},
		{"a late write brings a deleted value back", Linearizable, func(s *story) {
			s.do(alice, s.acquire(1), granted(1))
			s.do(alice, s.put(1, 1, "a"), nil)
			s.do(alice, s.put(1, 1, "a"), written)
			s.do(alice, s.erase(1, 2), written)
			s.do(alice, s.release(1), released)
			s.do(bob, s.get(), either(s, nothing, stored(1, 1, "a")))
		}},
		{"only a later lease starts a deleted value again", Linearizable, func(s *story) {
			s.do(alice, s.acquire(1), granted(1))
			s.do(alice, s.put(1, 1, "a"), written)
			s.do(alice, s.erase(1, 2), written)
			if !s.planted {
				s.do(alice, s.release(1), released)
				s.do(alice, s.acquire(2), granted(2))
			}
			s.do(alice, s.put(either[uint64](s, 2, 1), 1, "b"), written)
		}},
		{"a value that may have been deleted is read as something else", Linearizable, func(s *story) {
			s.do(alice, s.acquire(1), granted(1))
			s.do(alice, s.put(1, 1, "a"), written)
			s.do(alice, s.erase(1, 2), unknown)
			s.do(bob, s.get(), stored(1, 1, either(s, "a", "b")))
		}},
		{"a value outlives its pool", Linearizable, func(s *story) {
			s.do(alice, s.acquire(1), granted(1))
			s.do(alice, s.put(1, 1, "a"), written)
			s.do(alice, s.release(1), released)
			s.do(alice, s.deletePool(), either(s, unknown, holders()))
			s.do(alice, s.get(), stored(1, 1, "a"))
		}},
		{"a late deletion takes the next pool's value", Linearizable, func(s *story) {
			s.do(alice, s.deletePool(), nil)
			s.do(alice, s.deletePool(), either(s, unknown, holders()))
			s.do(alice, s.acquire(1), granted(1))
			s.do(alice, s.put(1, 1, "a"), written)
			s.do(alice, s.release(1), released)
			s.do(alice, s.get(), nothing)
		}},
		{"a deleted pool keeps its size", OneHolder, func(s *story) {
			s.declare(2)
			s.do(alice, s.deletePool(), either(s, unknown, holders()))
			s.do(alice, s.acquire(1), granted(1, 0))
			s.do(alice, s.acquire(2), granted(2, 1))
		}},
		{"tokens start again in a deleted pool", RisingTokens, func(s *story) {
			s.do(alice, s.acquire(1), granted(5))
			s.do(alice, s.release(5), released)
			s.do(alice, s.deletePool(), holders())
			s.do(alice, s.acquire(2), granted(either[uint64](s, 6, 1)))
		}},
		{"a watcher is shown the wrong holder", RisingTokens, func(s *story) {
			s.do(alice, s.acquire(1), granted(1))
			shown := leaseOf(1)
			shown.Holder = either(s, alice, bob)
			s.do(bob, &pb.Request{Body: &pb.Request_Watch{Watch: &pb.WatchRequest{Resource: s.resource}}}, holders(shown))
		}},
	})
}
