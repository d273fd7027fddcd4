//go:build knownissue

// Known issue: detour-leaves-the-sound-shards

package clientcore

import (
	"fmt"
	"strings"
	"testing"
)

// s1 reaches every shard but the waiter's, and s2 only that one.
func TestAWaiterDoesNotKeepItsClientsPaymentsAtACutOffDoor(t *testing.T) {
	script := "client servers=s1,s2 only_these\ncall a await\nopened s1\nidle 3500\ncall p pay\nanswer p\nanswer a unknown=unavailable\nidle 500\nopened s2\ncall q pay\n"
	wentBack := func() bool { return strings.Count(runScript(script), " connect s1 ") > 1 }
	for i, waiter := 0, "a"; i < 10 && !wentBack(); i++ {
		script += fmt.Sprintf("idle 1000\nanswer %s\ncall a%d await\nanswer q refused=unavailable\n", waiter, i)
		waiter = fmt.Sprint("a", i)
	}
	if !wentBack() {
		t.Error("a payment on a sound shard was refused for 10 s, and no other door was tried")
	}
}
