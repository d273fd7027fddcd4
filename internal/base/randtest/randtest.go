// Package randtest has the top-level functions of math/rand/v2, which cannot be seeded. Import it as rand.
//
// In a test's process they draw the same sequence on each run, and TOLLGATE_TEST_SEED=2 chooses another.
// Goroutines that draw at once share that sequence out in the order in which they ask.
// In any other program they are unseeded.
package randtest

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"testing"
)

var shared = sync.OnceValue(func() *rand.Rand {
	if !testing.Testing() {
		return rand.New(unseeded{})
	}
	return rand.New(&locked{source: rand.NewPCG(seed(), 0)})
})

func seed() uint64 {
	text := cmp.Or(os.Getenv("TOLLGATE_TEST_SEED"), "1")
	n, err := strconv.ParseUint(text, 10, 64)
	if err != nil || n == 0 {
		panic(fmt.Sprintf("TOLLGATE_TEST_SEED is %q: give a whole number above 0", text))
	}
	return n
}

// SeedRapid gives pgregory.net/rapid the same seed, unless it is given one of its own. Call it from init.
func SeedRapid() {
	const name = "rapid.seed"
	if flag.Lookup(name).Value.String() != "0" {
		return
	}
	if err := flag.Set(name, fmt.Sprint(seed())); err != nil {
		panic(err)
	}
}

type unseeded struct{}

func (unseeded) Uint64() uint64 { return rand.Uint64() }

type locked struct {
	mu     sync.Mutex
	source rand.Source
}

func (l *locked) Uint64() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.source.Uint64()
}

type integer interface {
	~int | ~int8 | ~int16 | ~int32 | ~int64 | ~uint | ~uint8 | ~uint16 | ~uint32 | ~uint64
}

// N returns a number from 0 to n-1.
func N[Int integer](n Int) Int {
	if n <= 0 {
		panic(fmt.Sprintf("no number is from 0 to %d-1", n))
	}
	return Int(shared().Uint64N(uint64(n)))
}

func IntN(n int) int          { return N(n) }
func Int64N(n int64) int64    { return N(n) }
func Uint32N(n uint32) uint32 { return N(n) }
func Uint64N(n uint64) uint64 { return N(n) }
func Uint32() uint32          { return shared().Uint32() }
func Uint64() uint64          { return shared().Uint64() }
func Float64() float64        { return shared().Float64() }
func Perm(n int) []int        { return shared().Perm(n) }
