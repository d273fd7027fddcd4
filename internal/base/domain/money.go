package domain

import (
	"math/big"
	"math/bits"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
)

// A Currency is three capital letters.
type Currency [3]byte

// CurrencyOf returns the currency that s names, or one that is not Valid.
func CurrencyOf(s string) (c Currency) {
	if len(s) == len(c) {
		copy(c[:], s)
	}
	return c
}

// Valid reports whether c is three capital letters.
func (c Currency) Valid() bool {
	return min(c[0], c[1], c[2]) >= 'A' && max(c[0], c[1], c[2]) <= 'Z'
}

func (c Currency) String() string { return string(c[:]) }

// A Sum is a signed 128-bit total of 64-bit amounts. It takes 2^63 of the
// largest amounts to overflow one, so no credit can ever fail for want of room.
type Sum struct {
	hi int64
	lo uint64
}

// SumOf returns amount as a Sum.
func SumOf(amount int64) Sum { return Sum{amount >> 63, uint64(amount)} }

// Plus returns s + t.
func (s Sum) Plus(t Sum) Sum {
	lo, carry := bits.Add64(s.lo, t.lo, 0)
	return Sum{s.hi + t.hi + int64(carry), lo}
}

// Minus returns s - t.
func (s Sum) Minus(t Sum) Sum {
	lo, borrow := bits.Sub64(s.lo, t.lo, 0)
	return Sum{s.hi - t.hi - int64(borrow), lo}
}

// Less reports whether s < t.
func (s Sum) Less(t Sum) bool { return s.hi < t.hi || s.hi == t.hi && s.lo < t.lo }

// Halves returns the upper and lower 64 bits of s, in two's complement.
func (s Sum) Halves() (high int64, low uint64) { return s.hi, s.lo }

func (s Sum) String() string {
	if small := int64(s.lo); s == SumOf(small) {
		return big.NewInt(small).String()
	}
	n := big.NewInt(s.hi)
	return n.Lsh(n, 64).Add(n, new(big.Int).SetUint64(s.lo)).String()
}

func (s *Sum) Fields(c *codec.Coder) {
	// Small sums of either sign are short.
	low := int64(s.lo)
	high := s.hi - low>>63
	codec.Int(c, &low)
	codec.Int(c, &high)
	if c.Reading() {
		*s = Sum{high + low>>63, uint64(low)}
	}
}
