package backup

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
)

// Invariant (durability): a backup replaces an earlier one only if each shard still has that one's last posting.

// A seam is the posting with which the earlier backup ends. The newest posting is never
// sealed, so the next backup meets it again, in the rows or in a segment that it copies.
type seam struct {
	number   uint64
	segment  uint64 // that has it, or 0
	sealed   string // its hash there
	lastPage []byte // the key of the last page of postings that was noted
}

// notePage keeps two pages of postings: the seam's, and the last.
func (c *Contents) notePage(key, value []byte) {
	if !bytes.Equal(c.seam.lastPage, ledger.PageKey(c.seam.number)) {
		c.kept.Delete(c.seam.lastPage)
	}
	c.seam.lastPage = bytes.Clone(key)
	c.kept.Set(key, value)
}

// findSegment is given all of the shard's, in order.
func (s *seam) findSegment(sealed []shard.Segment) {
	i := slices.IndexFunc(sealed, func(g shard.Segment) bool { return g.Postings >= s.number })
	if i >= 0 && s.number != 0 {
		s.segment = sealed[i].Number
	}
}

// noteSegment is given each segment that is copied, each on a goroutine of its own.
func (c *Contents) noteSegment(g *shard.Segment, content []byte) error {
	if g.Number != c.seam.segment {
		return nil
	}
	s, err := segment.Open(bytes.NewReader(content), int64(len(content)))
	if err != nil {
		return err
	}
	p, err := s.Posting(c.seam.number)
	c.seam.sealed = hashOf(p)
	return err
}

func hashOf(p domain.Posting) string {
	return fmt.Sprintf("%.8x", sha256.Sum256(fmt.Appendf(nil, "%v %d %d %d", p.Payment, p.Account, p.Amount, p.At)))
}

// hashAt is empty unless the rows that were kept have the posting.
func (c *Contents) hashAt(number uint64) string {
	if p, found := ledger.PostingOn(c.kept, number); found {
		return hashOf(p)
	}
	return ""
}

func (c *Contents) hasSeam(hash string) bool {
	return hash == "" || hash == c.seam.sealed || hash == c.hashAt(c.seam.number)
}

// end returns the shard's life and the number of its last posting.
func (c *Contents) end() uint64 {
	return domain.CursorAt(shard.CatalogueOf(c.kept).Lives.Current(), ledger.PostingsOn(c.kept))
}

// checkFollows fails if a shard may lack something that this backup has. No link need have had a part in that.
func (m *Manifest) checkFollows(shards []Contents) error {
	if len(shards) < len(m.Shards) {
		return fmt.Errorf("the cluster has gone back from %d shards to %d", len(m.Shards), len(shards))
	}
	for id, earlier := range m.Ends {
		switch end := shards[id].end(); {
		case !domain.SameLife(end, earlier):
			return fmt.Errorf("shard %d has been restored, or has accepted a loss", id)
		case end < earlier, id < len(m.endHashes()) && !shards[id].hasSeam(m.endHashes()[id]):
			return fmt.Errorf("shard %d has lost confirmed postings", id)
		}
	}
	return nil
}
