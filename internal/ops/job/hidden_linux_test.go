//go:build heavy

package job

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"
)

// The test runs itself again with numbers of its own for processes, and the /proc that has the others.
func TestAnotherNamespacesProcIsRefused(t *testing.T) {
	const inside = "TOLLGATE_TEST_OTHER_PROC"
	if os.Getenv(inside) != "" {
		if found, err := descendants(); err == nil {
			t.Errorf("it believed that its descendants are %v", found)
		}
		return
	}
	if output, err := exec.Command("unshare", "--pid", "--fork", "true").CombinedOutput(); err != nil {
		t.Skipf("this machine cannot make a namespace of processes: %v: %s", err, output)
	}
	t.Setenv(inside, "1")
	if output, err := exec.Command("unshare", "--pid", "--fork", os.Args[0], "-test.run", t.Name()).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
}

// The test runs itself again in a mount namespace, starts a child as root, and looks for it as nobody.
func TestAChildThatProcHidesIsStillFound(t *testing.T) {
	const inside = "TOLLGATE_TEST_HIDEPID"
	if os.Getenv(inside) == "" {
		const mount = "mount -t proc -o hidepid=2 proc /proc"
		if output, err := exec.Command("unshare", "-m", "sh", "-c", mount).CombinedOutput(); err != nil {
			t.Skipf("this machine cannot hide processes: %v: %s", err, output)
		}
		again := exec.Command("unshare", "-m", "sh", "-c", fmt.Sprintf(`%s && %s=1 exec "$0" -test.run %s`, mount, inside, t.Name()), os.Args[0])
		if output, err := again.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	child := exec.Command("cat")
	input, _ := child.StdinPipe()
	defer input.Close()
	const nobody = 65534
	for _, err := range []error{child.Start(), syscall.Setgroups(nil), syscall.Setgid(nobody), syscall.Setuid(nobody)} {
		if err != nil {
			t.Fatal(err)
		}
	}
	if found, err := descendants(); !slices.Contains(found, child.Process.Pid) {
		t.Errorf("it found %v, with error %v, and the child is %d", found, err, child.Process.Pid)
	}
}
