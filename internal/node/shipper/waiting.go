package shipper

import (
	"fmt"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// Cleared reports whether the place has shown a leader that it has nothing which the shard lacks, or is no place of this shard's.
func (s *Shipper) Cleared(state *shard.Shard) bool {
	return !s.ships(state) || s.term != nil && s.term.agreement == agreed
}

// ExplainWait is the health problem of a leader on some server, while it serves nothing until it is Cleared.
func (s *Shipper) ExplainWait(server domain.MachineID) string {
	why := "it has yet to answer"
	if s.term != nil && s.term.logs.failure != nil {
		why = s.term.logs.failure.Error()
	}
	return fmt.Sprintf("its shard waits for the place of the backups (%s), since all its servers in reach have rebooted, and only the place can show that their disks are not old copies: "+
		"bring the place back or, if no disk has been restored, run tollgate vouch %d", why, server)
}

// Lost reports whether the place has shown that the shard lacks entries. Its leader must log that.
func (s *Shipper) Lost() bool { return s.term != nil && s.term.agreement == lost }
