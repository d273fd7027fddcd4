package check

import (
	"testing"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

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
