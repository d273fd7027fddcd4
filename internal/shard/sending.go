package shard

import (
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
)

// A block is sent once it has so many accounts, or so many bytes of credits. The first bounds the search for an account's run.
const blockAccounts, blockBytes = 32, 16 << 10

// A block gathers the credits that are to be a link's next message. journal/credits-in-blocks.md has the design.
//
// Invariant (atomicity): it is sent before any other message of its link, before a split, and before its entry ends. So it gets
// the number that its payments are owed, and no marker of a period, a closing or a split overtakes a credit.
type block struct {
	commit.Credits
	payments uint16
	bytes    int
}

// links is the shard as open commit sees it.
type links struct{ *Shard }

func (s links) Send(to domain.ShardID, m commit.Message) uint64 {
	s.sendBlock(to)
	return s.send(to, m)
}

func (s links) Credit(to domain.ShardID, id *domain.PaymentID, remittance domain.Remittance, credits []domain.Leg) (number uint64, place uint16) {
	for int(to) >= len(s.blocks) {
		s.blocks = append(s.blocks, block{})
	}
	b := &s.blocks[to]
	for _, credit := range credits {
		b.bytes += b.Add(id, remittance, credit)
	}
	number = s.Ends.Last(to) + 1
	place = b.payments
	b.payments++
	if len(b.Runs) >= blockAccounts || b.bytes >= blockBytes {
		s.sendBlock(to)
	}
	return number, place
}

func (s links) Stalled(to domain.ShardID) time.Duration { return s.Ends.Stalled(to, s.Now.Lease) }

func (s *Shard) sendBlocks() {
	for to := range s.blocks {
		s.sendBlock(domain.ShardID(to))
	}
}

func (s *Shard) sendBlock(to domain.ShardID) {
	if int(to) >= len(s.blocks) || s.blocks[to].payments == 0 {
		return
	}
	b := &s.blocks[to]
	s.send(to, &b.Credits)
	*b = block{Credits: commit.Credits{Runs: b.Runs[:0]}}
}

func (s *Shard) send(to domain.ShardID, m commit.Message) uint64 {
	if to == s.Self {
		panic(fmt.Sprintf("shard: %d would send itself %+v", to, m))
	}
	s.coder.Reset(s.coder.Buffer()[:0])
	s.coder.Begin(&s.Version)
	commit.Messages.Fields(&s.coder, &m)
	s.sent += xxhash.Sum64(s.coder.Buffer())
	return s.Ends.Send(to, s.coder.Buffer(), s.Now.Lease)
}

// tellOthers sends a message to every other shard.
func (s *Shard) tellOthers(m commit.Message) {
	for other := range domain.ShardID(s.Topology.Shards()) {
		if other != s.Self {
			s.Links.Send(other, m)
		}
	}
}
