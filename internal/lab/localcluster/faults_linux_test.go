package localcluster

import (
	"os/exec"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
)

func TestAProcessHasStoppedWhenFreezeReturns(t *testing.T) {
	shorttest.Skip(t)
	p, err := Spawn(exec.Command("sleep", "600"))
	if err != nil {
		t.Fatal(err)
	}
	defer p.Kill()
	process, err := procfs.NewProc(p.Pid())
	if err != nil {
		t.Fatal(err)
	}
	for range 100 {
		p.Freeze()
		if stat, err := process.Stat(); stat.State != "T" {
			t.Fatalf("its state is %q: %v", stat.State, err)
		}
		p.Thaw()
	}
	p.Kill()
	p.Freeze() // must not wait for a process that has gone
}
