//go:build integration

package examples

import (
	"bufio"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

type worker struct {
	*exec.Cmd
	io.Writer
	slot   int
	stderr strings.Builder
}

func TestFrozenWorkerIsFencedByTheDatabase(t *testing.T) {
	const journal = "SELECT line FROM entries ORDER BY number"
	c := start(t)
	db := startPostgres(t, "worker/schema.sql")
	must(localtest.Dial(t, c, "1.9", client.Config{}).DeclarePool(t.Context(), client.Resource{Name: "journals"}, 2))
	program := build(t, c, "worker")
	hire := func(terminal string) *worker { // returns once it has claimed a slot
		w := &worker{Cmd: program(terminal, "-database", db.address, "-ttl", "3s")}
		w.Writer = must(w.StdinPipe())
		w.Stderr = &w.stderr
		out := bufio.NewReader(must(w.StdoutPipe()))
		if err := w.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { w.Wait() })
		must(fmt.Sscanf(must(out.ReadString('\n')), "slot %d", &w.slot))
		return w
	}

	first, neighbour := hire("1.1"), hire("1.2")
	fmt.Fprintln(first, "first")
	db.await(journal, "[first]")

	time.Sleep(200 * time.Millisecond) // it has checked its lease again, and waits for a line
	first.Process.Signal(syscall.SIGSTOP)
	successor := hire("1.3")
	if successor.slot != first.slot {
		t.Fatalf("the successor has slot %d, want the frozen worker's %d", successor.slot, first.slot)
	}
	fmt.Fprintln(first, "stale")
	first.Process.Signal(syscall.SIGCONT)
	if err := first.Wait(); err == nil || !strings.Contains(first.stderr.String(), "fenced") {
		t.Fatalf("the stale write was not fenced: %v: %s", err, &first.stderr)
	}

	fmt.Fprintln(successor, "successor")
	db.await(journal, "[first successor]")
	fmt.Fprintln(neighbour, "neighbour")
	db.await(journal, "[first successor neighbour]")
}
