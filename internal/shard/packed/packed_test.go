package packed

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// randomPostings go on from each other, but that now and then one field breaks the run.
func randomPostings(random *rand.Rand, count int) (postings []domain.Posting) {
	p := domain.Posting{Number: random.Uint64N(3), Currency: domain.CurrencyOf("EUR")}
	for range count {
		p.Previous = p.Number
		p.Number++
		p.Act = 0
		p.Payment = domain.PaymentID{Time: domain.IDTime(random.Uint64() >> random.IntN(64)), Maker: domain.Terminal(1, random.Uint32()), Anchor: 9, Key: [16]byte{15: byte(random.Uint32())}}
		p.Remittance = domain.Remittance(strings.Repeat("x", random.IntN(2)*random.IntN(200)))
		p.Amount = []int64{0, 1, -1, math.MaxInt64, math.MinInt64, random.Int64()}[random.IntN(6)]
		p.Balance = p.Balance.Plus(domain.SumOf(p.Amount))
		breaks := []func(){func() { p.Number += 2 }, func() { p.Previous = 0 }, func() { p.Account++ }, func() { p.Owner++ }, func() { p.Currency[1]++ },
			func() { p.Period++ }, func() { p.Balance = domain.SumOf(7) }, func() { p.At -= 5 }, func() { p.SetBack++ }, func() { p.Act = 1 }}
		if i := random.IntN(3 * len(breaks)); i < len(breaks) {
			breaks[i]()
		}
		if p.Act != 0 {
			p.Payment = domain.PaymentID{}
			p.Remittance = ""
		}
		postings = append(postings, p)
	}
	return postings
}

func TestAPageGivesBackAnyPostings(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var got []domain.Posting
	for range 3000 {
		want := randomPostings(random, random.IntN(PageSize+1))
		var err error
		got, err = Pack(want).Unpack(got[:0])
		if err != nil || !slices.Equal(got, want) {
			t.Fatalf("packed %+v, and unpacked %+v (%v)", want, got, err)
		}
	}
}

// A replica that restarts packs its last page again singly, and must get the bytes that the others have.
func TestStretchesMakeTheSameBytesAsSinglePostings(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		postings := randomPostings(random, PageSize)
		want, remits := Pack(postings), func(p domain.Posting) bool { return p.Remittance != "" }
		var w Packer
		for run, err := range want.Runs() {
			if err != nil || run.Remits != slices.ContainsFunc(postings[:run.Count], remits) || run.Last() != postings[run.Count-1].Number {
				t.Fatalf("%+v begins with the run %+v (%v)", postings, run, err)
			}
			w.Add(&postings[0])
			for _, rest := run.List.Cut(1); len(rest) > 0; {
				var some Stretch
				some, rest = rest.Cut(1 + random.Uint64N(4))
				w.Extend(&some)
			}
			postings = postings[run.Count:]
		}
		if !bytes.Equal(w.Page(), want) {
			t.Fatalf("singly they are %x, and in stretches %x", want, w.Page())
		}
	}
}

func FuzzPage(f *testing.F) {
	page := Pack(randomPostings(rand.New(rand.NewPCG(1, 2)), 5))
	for end := range page {
		f.Add([]byte(page[:end]))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		postings, err := Page(data).Unpack(nil)
		if err != nil {
			return
		}
		if again, err := Pack(postings).Unpack(nil); err != nil || len(again) != len(postings) {
			t.Fatalf("%x has %d postings, and %d when they are packed again (%v)", data, len(postings), len(again), err)
		}
	})
}
