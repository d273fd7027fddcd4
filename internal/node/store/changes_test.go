package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// Keys are made of few bytes and are cut anywhere, so that many are equal, or equal but for their length or their far end.
func TestChangesAreSortedAndTheLastToEachKeyIsKept(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var c changes
	for _, count := range []int{0, 1, 12, 13, 500, 20_000} {
		c.reset()
		want, key := map[string]string{}, make([]byte, 30)
		for i := range count {
			key[len(key)-1-random.IntN(1+random.IntN(len(key)))] = []byte{0, 0, 1, 0x80, 0xff}[random.IntN(5)]
			cut, value := key[:len(key)-random.IntN(2)*random.IntN(len(key))], fmt.Append(nil, i)
			if i%2 == 0 {
				c.Set(cut, value)
			} else {
				c.Borrow(slices.Concat(cut, value), len(cut))
			}
			want[string(cut)] = string(value)
		}
		c.sort()
		same := func(one change, key string) bool { return string(one.key()) == key && string(one.value()) == want[key] }
		if !slices.EqualFunc(c.list, slices.Sorted(maps.Keys(want)), same) {
			t.Errorf("%d changes to %d keys were sorted wrongly, into %d", count, len(want), len(c.list))
		}
	}
}
