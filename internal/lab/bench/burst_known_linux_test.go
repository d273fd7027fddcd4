//go:build knownissue

// Known issue: slow-door-reconnect-storm

package bench_test

import (
	"fmt"
	"os/exec"
	"regexp"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// Six servers share one core, and the terminals have two others. It passes on a fast core.
func TestABriefBurstFailsNoPayment(t *testing.T) {
	var allowed unix.CPUSet
	var cores []string
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, fmt.Sprint(core))
		}
	}
	c := localtest.Start(t, localcluster.Options{Shards: 2, Env: []string{"GOMAXPROCS=1"}})
	for _, id := range c.Servers() {
		if output, err := exec.Command("taskset", "-acp", cores[0], fmt.Sprint(c.Pid(id))).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
	}
	others := cores[1%len(cores)] + "," + cores[2%len(cores)]
	output, err := exec.Command("taskset", "-c", others, c.Binary, "bench", "testdata/brief-burst.yaml", "--cluster", c.Dir, "--json").CombinedOutput()
	if err != nil || !regexp.MustCompile(`"clean_failed":0\b`).Match(output) {
		t.Errorf("%v: %s", err, output)
	}
}
