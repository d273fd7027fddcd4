package shard

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// Replicas that apply the same entries must do the same. To find out when they do not, each keeps
// a running checksum of what it did, and the leader puts its own in every entry. Since that is in
// the log, a replica that applies its log again after a restart is checked against its former self too.

// Progress is how many entries a shard has applied, and a checksum of all that they did: the
// results of their calls, the messages that they sent, and the history that they wrote.
type Progress struct {
	Entries, Checksum uint64
}

func (p *Progress) Fields(c *codec.Coder) {
	codec.Uint(c, &p.Entries)
	codec.Uint(c, &p.Checksum)
}

type progress struct {
	Progress Progress
	// Diverged is zero unless this replica's checksum has differed from a leader's. Then it
	// is after how many entries it first did. Either of them may be the one that is wrong.
	//
	// It is not saved: rows are the same on every replica, and a snapshot would spread the alarm. The checksum is
	// saved, so after a restart the next entry raises the alarm again, unless the replica that differed has been replaced.
	Diverged uint64

	// The latest values of Progress, by their count. There are more than a leader has entries in flight.
	recent [32]Progress
	sent   uint64 // a sum of this entry's messages
	summed []byte // scratch space
}

func (p *progress) remember() { p.recent[p.Progress.Entries%uint64(len(p.recent))] = p.Progress }

// compare passes over a count from before this replica was loaded. The checksum runs on, so a later entry will tell.
func (p *progress) compare(leader Progress) {
	own := p.recent[leader.Entries%uint64(len(p.recent))]
	if p.Diverged == 0 && own.Entries == leader.Entries && own != leader {
		p.Diverged = leader.Entries
	}
}

// advance ends an entry, and adds what it did to the checksum.
func (s *Shard) advance(results []Result) {
	s.sendBlocks()
	b := s.summed[:0]
	for _, n := range [...]uint64{s.Progress.Checksum, s.sent, s.dirty.Checksum} {
		b = binary.LittleEndian.AppendUint64(b, n)
	}
	for _, result := range results {
		b = result.appendSummary(b)
	}
	s.Progress = Progress{s.Progress.Entries + 1, xxhash.Sum64(b)}
	s.remember()
	s.summed = b
	s.sent = 0
	s.dirty.Checksum = 0
}

// appendSummary leaves out a problem's words and its hint, which a release may change freely.
func (r Result) appendSummary(b []byte) []byte {
	if r.Payment != nil {
		return append(b, byte(r.Payment.State), byte(r.Payment.Reason))
	}
	if problem, ok := r.Answer.(*domain.Problem); ok {
		return append(b, 0, byte(problem.Reason))
	}
	return codec.Append(b, r.Answer)
}
