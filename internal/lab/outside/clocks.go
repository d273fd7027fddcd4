//go:build linux

package main

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

// Linux has no namespace for the wall clock. So for runs that step clocks, the servers' own code is built against
// a standard library whose time.Now is off by the seconds in a file. The monotonic clock is left alone, as in a real step.
const steppedClock = `
var wallOffset *int64

func init() {
	path, _ := syscall.Getenv("WALL_OFFSET_FILE")
	if fd, err := syscall.Open(path, syscall.O_RDONLY, 0); err == nil {
		b, _ := syscall.Mmap(fd, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
		wallOffset = (*int64)(unsafe.Pointer(&b[0]))
	}
}
`

// buildWithSteppedClock is slow the first time, and cached afterwards.
func (c *cluster) buildWithSteppedClock(checkout string) {
	root, err := exec.Command("go", "-C", checkout, "env", "GOROOT").Output()
	must(err)
	original := filepath.Join(strings.TrimSpace(string(root)), "src", "time", "time.go")
	source, err := os.ReadFile(original)
	must(err)
	now := regexp.MustCompile(`(?m)^func Now\(\) Time \{\n\tsec, nsec, mono := .*`)
	if !now.Match(source) {
		must(errors.New("time.Now is not written as clocks.go expects"))
	}
	source = now.ReplaceAll(source, []byte("$0\n\tif wallOffset != nil {\n\t\tsec += *wallOffset\n\t}"))
	source = regexp.MustCompile(`(?m)^\t_ "unsafe".*`).ReplaceAll(source, []byte("\t\"syscall\"\n\t\"unsafe\""))
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{original: c.path("time.go")}})
	must(err)
	must(os.WriteFile(c.path("time.go"), append(source, steppedClock...), 0o644))
	must(os.WriteFile(c.path("overlay.json"), overlay, 0o644))
	c.tollgate = c.path("tollgate")
	sh("", "CGO_ENABLED=0 go build -C %q -overlay %q -o %q ./cmd/tollgate", checkout, c.path("overlay.json"), c.tollgate)
	c.setClocks(0, c.everyHost()...)
}

func (c *cluster) clockFile(n uint32) string { return c.path(fmt.Sprint("clock-", n)) }

// setClocks puts servers' wall clocks that far from the true time.
func (c *cluster) setClocks(off time.Duration, servers ...uint32) {
	for _, n := range servers {
		f, err := os.OpenFile(c.clockFile(n), os.O_WRONLY|os.O_CREATE, 0o644) // not truncated, since it is mapped
		must(err)
		_, err = f.Write(binary.NativeEndian.AppendUint64(nil, uint64(off/time.Second)))
		must(errors.Join(err, f.Close()))
	}
}

// stepClock makes one clock of a shard wrong. That may move no deadline, so no rule allows for it.
func (e *episode) stepClock() {
	n, off := e.victim(), oneOf(e.rng, -10*time.Minute, -5*time.Second, 5*time.Second, 10*time.Minute)
	if e.wrongClock[e.groupOf(n)] {
		return
	}
	e.wrongClock[e.groupOf(n)] = true
	e.say("%d %v", n, off)
	e.setClocks(off, n)
	e.undo = append(e.undo, func() { e.setClocks(0, n) })
}
