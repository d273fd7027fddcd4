package domain

import (
	"math/rand/v2"
	"strings"
	"testing"
)

func TestADrawsHoldIsReadAsItWasWritten(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	number := func() uint64 { return random.Uint64() >> random.IntN(64) }
	for range 2000 {
		want := PaymentID{Time: IDTime(number()), Maker: TerminalID(number()), Anchor: AccountID(number()), Key: [16]byte{0: byte(number()), 15: byte(number())}}
		r := Purpose{Reference: strings.Repeat("r", random.IntN(65)), DrawsOn: &want}.Remittance()
		if got := r.Hold(); got != want {
			t.Fatalf("%q gives %v, and not %v", r, got, want)
		}
	}
}
