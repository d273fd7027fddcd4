//go:build heavy

package client_test

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// buildSuspendable builds the unchanged program against a standard library whose
// monotonic clock is behind by the nanoseconds in a file. That is slow the first time.
func buildSuspendable(t *testing.T) string {
	root, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		t.Fatal(err)
	}
	original := filepath.Join(strings.TrimSpace(string(root)), "src", "time", "time.go")
	text, err := os.ReadFile(original)
	if err != nil {
		t.Fatal(err)
	}
	source := strings.NewReplacer(
		"mono -= startNano", "mono -= startNano + *slept",
		"runtimeNano()-startNano", "runtimeNano()-startNano-*slept",
		`_ "unsafe"`, "\"syscall\"\n\t\"unsafe\"").Replace(string(text)) + `
var slept = new(int64)

func init() {
	path, _ := syscall.Getenv("SLEPT_FILE")
	if fd, err := syscall.Open(path, syscall.O_RDONLY, 0); err == nil {
		b, _ := syscall.Mmap(fd, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
		slept = (*int64)(unsafe.Pointer(&b[0]))
	}
}
`
	if strings.Count(source, "*slept") < 3 {
		t.Fatal("package time is not written as this test expects")
	}
	dir := t.TempDir()
	changed, overlay, program := filepath.Join(dir, "time.go"), filepath.Join(dir, "overlay.json"), filepath.Join(dir, "tollgate")
	replace, _ := json.Marshal(map[string]any{"Replace": map[string]string{original: changed}})
	if err := errors.Join(os.WriteFile(changed, []byte(source), 0o600), os.WriteFile(overlay, replace, 0o600)); err != nil {
		t.Fatal(err)
	}
	build := exec.Command("go", "build", "-overlay", overlay, "-o", program, "../cmd/tollgate")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return program
}

// Every server of a shard is suspended with its monotonic clock, as when their host sleeps. Wall clocks stay right.
func TestASuspendedShardKeepsItsDeadlines(t *testing.T) {
	const captureWithin, suspended = 15 * time.Second, 20 * time.Second
	slept, err := os.Create(filepath.Join(t.TempDir(), "slept"))
	if err == nil {
		defer slept.Close()
		err = slept.Truncate(8)
	}
	if err != nil {
		t.Fatal(err)
	}
	c, err := localcluster.Start(t.Context(), localcluster.Options{Binary: buildSuspendable(t), Env: []string{"SLEPT_FILE=" + slept.Name()}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 2, Owner: 1, Currency: "EUR", OpeningBalance: 1000})
	payee := localtest.Dial(t, c, "1.1", client.Config{})
	terms := client.Transfer(1, 2, 1, "EUR")
	terms.CaptureWithin = captureWithin
	id := payee.NewID(terms)
	if p, err := payee.Pay(t.Context(), id, terms); p.State != client.Authorised {
		t.Fatal(p, err)
	}

	c.Freeze(c.Servers()...)
	time.Sleep(suspended + 20*time.Millisecond)
	if _, err := slept.Write(binary.NativeEndian.AppendUint64(nil, uint64(suspended))); err != nil {
		t.Fatal(err)
	}
	c.Thaw(c.Servers()...)

	time.Sleep(8 * time.Second)
	if p, _ := payee.Capture(t.Context(), id); p.Committed() {
		why, _ := payee.Explain(t.Context(), id)
		t.Errorf("8 s after the shard woke, an authorisation was captured %v after its own deadline", why.Detail.Decided.Sub(why.Detail.Deadline).Round(time.Second))
	}
}
