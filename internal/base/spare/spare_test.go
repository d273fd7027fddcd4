package spare

import (
	"slices"
	"testing"
)

func TestDropFirstKeepsTheRestAndNothingElse(t *testing.T) {
	for _, length := range []int{1, 20, 2 * most} {
		for _, n := range []int{0, 1, length / 2, length} {
			memory := make([]int, length)
			for i := range memory {
				memory[i] = i + 1
			}
			want := slices.Clone(memory[n:])
			rest := slices.Clone(DropFirst(memory, n))
			kept := slices.DeleteFunc(memory, func(item int) bool { return item == 0 })
			if !slices.Equal(rest, want) || !slices.Equal(kept, want) {
				t.Errorf("without %d of %d items, it has %d and its memory %d, or they are the wrong ones", n, length, len(rest), len(kept))
			}
		}
	}
}
