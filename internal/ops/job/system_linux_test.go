package job

import (
	"os"
	"slices"
	"testing"
)

func TestProcessesAreListedFromAnyID(t *testing.T) {
	self := os.Getpid()
	if listed := processesFrom(self); len(listed) == 0 || listed[0] != self {
		t.Errorf("the processes from %d on are %v", self, listed)
	}
	if listed := slices.Collect(likelyChildrenFirst(self)); !slices.Contains(listed, self) || !slices.Contains(listed, 1) {
		t.Errorf("%v lacks this process or the first", listed)
	}
}
