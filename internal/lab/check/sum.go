package check

import (
	"math/big"
	"math/bits"
	"strconv"
)

// A sum is a signed 128-bit amount of money.
type sum struct {
	high int64
	low  uint64
}

func sumOf(amount int64) sum { return sum{amount >> 63, uint64(amount)} }

func parseSum(s string) (sum, bool) {
	if amount, err := strconv.ParseInt(s, 10, 64); err == nil {
		return sumOf(amount), true
	}
	n, ok := new(big.Int).SetString(s, 10)
	if !ok || n.BitLen() > 127 {
		return sum{}, false
	}
	high := new(big.Int).Rsh(n, 64)
	return sum{high.Int64(), n.Sub(n, new(big.Int).Lsh(high, 64)).Uint64()}, true
}

func (a sum) plus(b sum) sum {
	low, carry := bits.Add64(a.low, b.low, 0)
	return sum{a.high + b.high + int64(carry), low}
}

func (a sum) minus(b sum) sum {
	low, borrow := bits.Sub64(a.low, b.low, 0)
	return sum{a.high - b.high - int64(borrow), low}
}

func (a sum) less(b sum) bool { return a.high < b.high || a.high == b.high && a.low < b.low }

func (a sum) String() string {
	n := big.NewInt(a.high)
	return n.Add(n.Lsh(n, 64), new(big.Int).SetUint64(a.low)).String()
}
