package shard

import (
	"errors"
	"fmt"
	"slices"
)

// CheckInvariants reports what is wrong with the whole state, between two entries. The
// invariants are stated beside the data. It reads everything in memory, so it is for
// tests and the simulator; servers make only the cheap checks, which panic.
func (s *Shard) CheckInvariants() error {
	if s.Steps() > 0 {
		return fmt.Errorf("%d steps within the shard have not been taken", s.Steps())
	}
	if own := s.closedBy[s.Self]; slices.Min(s.closedBy) != s.Ledger.LastSettled() || slices.Max(s.closedBy) != own || s.Ledger.OpenPeriod() != own+1 {
		return fmt.Errorf("the shards have closed the periods %v, and here %d is settled and %d open", s.closedBy, s.Ledger.LastSettled(), s.Ledger.OpenPeriod())
	}
	return errors.Join(
		s.Ledger.CheckInvariants(s.Participant.HeldLegs()),
		s.Leases.CheckInvariants(s.Participant.PinnedTokens()),
		s.Participant.CheckInvariants(),
		s.Coordinator.CheckInvariants(s.Ends.Keeps),
		s.Ends.CheckInvariants(s.Self),
	)
}
