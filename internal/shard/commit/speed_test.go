package commit

import (
	"math/rand/v2"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// BenchmarkRecord codes many different records, since a processor would learn the lengths of one's numbers.
func BenchmarkRecord(b *testing.B) {
	const now = 1_799_150_400_000_000_000
	records, encoded := make([]Record, 1024), make([][]byte, 1024)
	for i := range records {
		payer, who, amount, eur := domain.AccountID(rand.N(5_000_000)), domain.Terminal(rand.N[domain.MemberID](200), 1), rand.Int64N(20_000), domain.CurrencyOf("EUR")
		records[i] = Record{ID: domain.PaymentID{Time: now / 1e6, Maker: who, Anchor: payer}, PaymentTimes: domain.PaymentTimes{Proposed: now, Deadline: now, Decided: now, Settled: now},
			Terms: domain.Terms{Proposer: who, Voters: []domain.TerminalID{who + 1}, VoteTimeout: domain.DefaultVoteTimeout,
				Legs: []domain.Leg{{Account: payer, Amount: -amount, Signer: who, Currency: eur}, {Account: rand.N[domain.AccountID](30_000), Amount: amount, Currency: eur}}}}
		encoded[i] = codec.Append(nil, &records[i])
	}
	b.Run("write", func(b *testing.B) {
		var c codec.Coder
		for i := 0; b.Loop(); i++ {
			c.Reset(c.Buffer()[:0])
			records[i%len(records)].Fields(&c)
		}
	})
	b.Run("read", func(b *testing.B) {
		c, r := codec.Reader(nil), new(Record)
		c.Arena = codec.NewArena(codec.SlabOf[domain.Leg](8), codec.SlabOf[domain.TerminalID](8))
		for i := 0; b.Loop(); i++ {
			c.Arena.Reset()
			c.Reset(encoded[i%len(encoded)])
			r.Fields(c)
		}
	})
}
