package domain

import (
	"math"
	"math/big"
	"testing"

	"pgregory.net/rapid"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/randtest"
)

func init() { randtest.SeedRapid() }

var amounts = rapid.OneOf(rapid.Int64(), rapid.SampledFrom([]int64{math.MinInt64, math.MinInt64 + 1, -1, 1, math.MaxInt64}))

func drawSum(t *rapid.T) (Sum, *big.Int) {
	sum, exact := Sum{}, new(big.Int)
	for _, amount := range rapid.SliceOf(amounts).Draw(t, "amounts") {
		sum = sum.Plus(SumOf(amount))
		exact.Add(exact, big.NewInt(amount))
	}
	return sum, exact
}

func TestSumsAreExact(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, x := drawSum(t)
		b, y := drawSum(t)
		for sum, exact := range map[*Sum]*big.Int{&a: x, new(a.Plus(b)): new(big.Int).Add(x, y), new(a.Minus(b)): new(big.Int).Sub(x, y)} {
			var read Sum
			if err := codec.Decode(codec.Append(nil, sum), &read); err != nil || read != *sum || sum.String() != exact.String() {
				t.Fatalf("%s is %s, and is read back as %s (error %v)", exact, sum, read, err)
			}
		}
		if a.Less(b) != (x.Cmp(y) < 0) {
			t.Fatalf("%s < %s is %v", a, b, a.Less(b))
		}
	})
}

func TestLegsBalanceOnlyIfTheyDoExactly(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var terms Terms
		exact, wrapped := new(big.Int), int64(0)
		add := func(amount int64) {
			if amount == 0 || amount == math.MinInt64 {
				t.Skip("not an amount")
			}
			terms.Legs = append(terms.Legs, Leg{Account: AccountID(len(terms.Legs) + 1), Amount: amount, Currency: CurrencyOf("EUR")})
			exact.Add(exact, big.NewInt(amount))
			wrapped += amount
		}
		for _, amount := range rapid.SliceOfN(amounts, 1, 4).Draw(t, "amounts") {
			add(amount)
		}
		add(-wrapped) // so in 64 bits they always balance
		if problem := terms.Check(Terminal(1, 1)); (problem == nil) != (exact.Sign() == 0) {
			t.Fatalf("legs that sum to %s: %v", exact, problem)
		}
	})
}
