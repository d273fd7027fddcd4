package door

import (
	"math"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const fewFiles = 8

func newRigWithFewFiles(t *testing.T) *rig {
	r := newRig(t, func(c *Config) { c.Files = fewFiles })
	r.frames = true
	return r
}

// welcomed makes so many connections, and returns how many were welcomed.
func (r *rig) welcomed(tries uint32, who func(n uint32) domain.TerminalID) (welcomed int) {
	for n := range tries {
		s := r.open(identity.Gateway(who(n)))
		s.Send(&pb.ClientBatch{Hello: &pb.Hello{}})
		if _, err := s.Recv(); err == nil {
			welcomed++
		}
		if open := r.metric("connections"); open > fewFiles {
			r.Fatalf("%d connections are open", open)
		}
	}
	return welcomed
}

func tillsOf(member domain.MemberID) func(uint32) domain.TerminalID {
	return func(n uint32) domain.TerminalID { return domain.Terminal(member, n+1) }
}

func always(id domain.TerminalID) func(uint32) domain.TerminalID {
	return func(uint32) domain.TerminalID { return id }
}

func TestAMemberCannotKeepOthersOutOfAFullDoor(t *testing.T) {
	r := newRigWithFewFiles(t)
	if n := r.welcomed(12, tillsOf(3)); n != fewFiles {
		t.Fatalf("a member that was alone got %d files", n)
	}
	if n := r.welcomed(12, tillsOf(4)); n != fewFiles/2 {
		t.Errorf("the next member got %d of %d files", n, fewFiles)
	}
	if n := r.welcomed(12, tillsOf(3)); n != 0 {
		t.Errorf("the first took %d back", n)
	}
}

func TestACallerCannotKeepItsMembersOthersOutOfAFullDoor(t *testing.T) {
	r, hoarder := newRigWithFewFiles(t), always(domain.Terminal(3, 100))
	r.welcomed(12, hoarder)
	if n := r.welcomed(12, tillsOf(3)); n != fewFiles-2 {
		t.Errorf("the others got %d of %d files", n, fewFiles)
	}
	if n := r.welcomed(12, hoarder); n != 0 {
		t.Errorf("the hoarder took %d back", n)
	}
}

func TestOneCallerDisplacesOnlyTwoTillsAndARevokedOneNone(t *testing.T) {
	r := newRigWithFewFiles(t)
	r.welcomed(fewFiles, tillsOf(3))
	r.backend.with(func() { r.backend.revoked = bob.Terminal })
	r.welcomed(3, always(bob.Terminal))
	r.welcomed(12, always(alice.Terminal))
	if n := r.door.counts.connectionsDropped.Load(); n != 2 {
		t.Errorf("%d tills lost their connections", n)
	}
}

func TestAFullDoorSparesConnectionsThatKeepALeaseOrAPlace(t *testing.T) {
	r := newRigWithFewFiles(t)
	r.welcomed(4, always(alice.Terminal))
	for _, c := range r.connsOfAlice() {
		c.claimsUntil.Store(math.MaxInt64)
	}
	r.welcomed(12, tillsOf(alice.Terminal.Member()))
	if n := r.welcomed(2, tillsOf(4)); n != 2 {
		t.Errorf("another member got %d files", n)
	}
	r.door.holders.mu.Lock()
	defer r.door.holders.mu.Unlock()
	if kept, _ := r.door.holders.of(alice.Terminal); len(kept) != 4 {
		t.Errorf("%d of the 4 are left", len(kept))
	}
}
