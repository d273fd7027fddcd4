//go:build linux && !race

package server

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
)

// The block lies on pages that have just been freed, as a server's does now and then.
func TestAskingForHugePagesTouchesNone(t *testing.T) {
	shorttest.Skip(t)
	const child = "TOLLGATE_TEST_HUGE_PAGES"
	if os.Getenv(child) == "" { // a process of its own has no other test's memory
		cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), child+"=1")
		if output, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	new(strings.Builder).Grow(hugeHeap) // which clears nothing
	runtime.GC()
	UseHugePages(8)
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		t.Fatal(err)
	}
	_, peak, _ := strings.Cut(string(status), "VmHWM:")
	var kilobytes int
	if _, err := fmt.Sscan(peak, &kilobytes); err != nil || kilobytes<<10 > hugeHeap/2 {
		t.Errorf("the process touched %d MiB, with error %v", kilobytes>>10, err)
	}
}
