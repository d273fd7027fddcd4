package domain

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
)

// A Period numbers the times between settlements, from 1. A payment is in the one that was open at its coordinator when it committed.
type Period uint32

// A NetPosition is what the accounts that a member owns have gained in one currency. It is negative for a loss.
type NetPosition struct {
	Member   MemberID
	Currency Currency
	Net      Sum
}

// NetPositions are in order of member and currency. None is zero.
type NetPositions []NetPosition

// Netted adds up any positions, in place.
func Netted(all []NetPosition) NetPositions {
	slices.SortFunc(all, compareHoldings)
	netted := all[:0]
	for _, p := range all {
		if last := len(netted) - 1; last >= 0 && compareHoldings(netted[last], p) == 0 {
			netted[last].Net = netted[last].Net.Plus(p.Net)
		} else {
			netted = append(netted, p)
		}
	}
	return slices.DeleteFunc(netted, func(p NetPosition) bool { return p.Net == Sum{} })
}

func compareHoldings(a, b NetPosition) int {
	return cmp.Or(cmp.Compare(a.Member, b.Member), bytes.Compare(a.Currency[:], b.Currency[:]))
}

// A PeriodSummary is what a shard keeps of a settled period, besides its positions.
type PeriodSummary struct {
	Closed WallTime
	// The shard's postings of the period are all numbered above After, through Through. Near both ends, so are some of its neighbours'.
	After, Through uint64
	// Restored means that the cluster was restored from a backup before the period was settled.
	Restored bool
}

// A Settlement is a page of one shard's share of a period's positions. Only Open and Settled are set unless that period is settled.
type Settlement struct {
	// Open is the period of the payments that commit now, and Settled is the last whose figures are final, or zero.
	Open, Settled Period
	PeriodSummary
	Positions NetPositions
	// Next is the member with whom the next page begins, or zero if there is none.
	Next MemberID
}

func (p *NetPosition) Fields(c *codec.Coder) {
	codec.Uint(c, &p.Member)
	c.Three((*[3]byte)(&p.Currency))
	p.Net.Fields(c)
}

func (p *NetPositions) Fields(c *codec.Coder) { codec.Slice(c, (*[]NetPosition)(p)) }

func (s *PeriodSummary) Fields(c *codec.Coder) {
	codec.Int(c, &s.Closed)
	codec.Uint(c, &s.After)
	codec.Uint(c, &s.Through)
	c.Bool(&s.Restored)
}

func (s *Settlement) Fields(c *codec.Coder) {
	codec.Uint(c, &s.Open)
	codec.Uint(c, &s.Settled)
	s.PeriodSummary.Fields(c)
	s.Positions.Fields(c)
	codec.Uint(c, &s.Next)
}
