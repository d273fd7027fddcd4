//go:build knownissue

// Known issue: busy-client-stays-at-a-cut-off-door

package clientcore

import (
	"fmt"
	"strings"
	"testing"
)

func TestABusyClientLeavesADoorThatIsCutOffFromACallsShard(t *testing.T) {
	for _, kind := range []string{"acquire", "release_token", "vote", "pay"} {
		script := "client servers=s1,s2 only_these\ncall a " + kind + "\nopened s1\n"
		for i := 0; i < 20 && !strings.Contains(runScript(script), " connect s2 "); i++ {
			script += fmt.Sprintf("call p%d pay\nanswer p%[1]d\nanswer a refused=unavailable\nidle 500\n", i)
		}
		if !strings.Contains(runScript(script), " connect s2 ") {
			t.Errorf("%s: it tried no other door in 10 s of refusals", kind)
		}
	}
}
