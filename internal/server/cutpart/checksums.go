package cutpart

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/tollgate-clearing/tollgate/internal/base/amount"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const (
	// MaxListed is the most items that RangeChecksums lists. Each byte of prefix leaves a 256th of them.
	MaxListed = 256
	// MaxPrefix leaves one byte of a hash to choose the bucket.
	MaxPrefix = 7
)

type leg = shard.Movement

func describeLeg(l leg) string {
	return fmt.Sprintf("%s on account %d for payment %s", amount.Change(l.Amount, l.Currency.String()), l.Account, l.Payment)
}

type checksummer struct {
	*pb.CutChecksums
	prefix []byte
}

// RangeChecksums takes the items of a list whose hashes start with a prefix, and sums their
// hashes in 256 buckets, by the next byte. Two lists that differ do so in some
// bucket, so the auditor can close in on a difference without fetching either.
func (p Part) RangeChecksums(in *pb.ChecksumCutRequest) (*pb.CutChecksums, error) {
	s, other := checksummer{&pb.CutChecksums{Buckets: make([]uint64, 256)}, in.Prefix}, domain.ShardID(in.Shard)
	switch {
	case len(in.Prefix) > MaxPrefix:
		return nil, malformed("prefix")
	case in.List == pb.CutList_CUT_LIST_ROWS:
		p.live().Scan(nil, func(key, value []byte) {
			var d xxhash.Digest
			d.ResetWithSeed(xxhash.Sum64(key))
			_, _ = d.Write(value) // never fails
			s.add(d.Sum64(), func() string { return describeRow(key, value) })
		})
	case in.List == pb.CutList_CUT_LIST_LEGS && len(in.Delivered) == p.Topology.Shards():
		p.scanLegs(in.WithSealed, in.Delivered, func(l leg, on domain.ShardID, onItsWay bool) {
			if on == other && !onItsWay {
				s.addLeg(l)
			}
		})
	case in.List == pb.CutList_CUT_LIST_POSTINGS:
		p.scanPostings(in.WithSealed, func(posting domain.Posting, counts bool) {
			if l := shard.MovementOf(&posting); counts && posting.Act == 0 && p.Topology.ShardOfAccount(l.Payment.Anchor) == other {
				s.addLeg(l)
			}
		})
	default:
		return nil, malformed("list")
	}
	if s.Count > MaxListed {
		s.Items = nil
	}
	return s.CutChecksums, nil
}

func (s checksummer) addLeg(l leg) { s.add(l.Hash(), func() string { return describeLeg(l) }) }

func (s checksummer) add(hash uint64, text func() string) {
	var b [8]byte
	binary.BigEndian.PutUint64(b[:], hash)
	if !bytes.HasPrefix(b[:], s.prefix) {
		return
	}
	s.Buckets[b[len(s.prefix)]] += hash
	s.Count++
	if s.Count <= MaxListed {
		s.Items = append(s.Items, &pb.CutItem{Hash: hash, Text: text()})
	}
}

func describeRow(key, value []byte) string {
	var page ledger.AccountPage
	if rows.Table(key[0]) == rows.Accounts && rows.Reader(value).All(&page) == nil {
		var accounts []string
		for _, a := range page {
			accounts = append(accounts, fmt.Sprintf("account %d (member %d's, balance %s at posting %d)", a.ID, a.Owner, a.Balance, a.LastPosting))
		}
		return strings.Join(accounts, ", ")
	}
	return fmt.Sprintf("row %x of table %q (%d bytes, from %.32x)", key[1:], key[0], len(value), value)
}
