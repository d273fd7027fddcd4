package job

import (
	"iter"
	"os"
	"slices"
	"testing"
)

// Process -1 may have thousands of threads. Its first thread started -3, and another -4. Its sibling is -2.
func TestAProcessIsKilledBeforeItsThreadsAreRead(t *testing.T) {
	first := map[int][]int{-1: {-3}}
	all := map[int][]int{os.Getpid(): {-1, -2}, -1: {-3, -4}}
	var visited []int
	childrenOf := func(parent int) []int {
		if parent == -1 && len(visited) < 3 {
			t.Errorf("its threads are read when only %v have been killed", visited)
		}
		return all[parent]
	}
	walk(func(parent int) iter.Seq[int] { return slices.Values(first[parent]) }, childrenOf, nil, func(pid int) { visited = append(visited, pid) })
	if want := []int{-1, -3, -2, -4}; !slices.Equal(visited, want) {
		t.Errorf("it killed %v, and not %v", visited, want)
	}
}
