package shard

import "github.com/tollgate-clearing/tollgate/internal/base/call"

// WouldStart reports whether a proposal would start a payment, if it were the next call to be applied. It changes nothing.
func (s *Shard) WouldStart(c call.Call, r *call.Pay) bool {
	return s.Barred(c) == nil && s.checkConfinement(c) == nil && !s.InHistory(r) && s.Coordinator.WouldStart(r.ID, &r.Terms)
}
