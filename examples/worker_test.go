//go:build integration

package examples

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

type worker struct {
	*exec.Cmd
	*os.File // its input
	slot     int
	stderr   strings.Builder
}

func TestFrozenWorkerIsFencedByTheDatabase(t *testing.T) {
	const journal = "SELECT line FROM entries ORDER BY number"
	c := start(t)
	db := startPostgres(t, "worker/schema.sql")
	must(localtest.Dial(t, c, "1.9", client.Config{}).DeclarePool(t.Context(), client.Resource{Name: "journals"}, 2))
	program := build(t, c, "worker")
	hire := func(terminal string) *worker { // returns once it has claimed a slot
		w := &worker{Cmd: program(terminal, "-database", db.address, "-ttl", "3s")}
		w.File = must(w.StdinPipe()).(*os.File)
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

	// Once it has read half a line, it has checked its lease again, and waits for the rest.
	fmt.Fprint(first, "sta")
	localtest.Eventually(t, func(context.Context) error {
		if must(unix.IoctlGetInt(int(first.File.Fd()), unix.TIOCINQ)) > 0 {
			return errors.New("the worker has not read its input")
		}
		return nil
	})
	first.Process.Signal(syscall.SIGSTOP)
	successor := hire("1.3")
	if successor.slot != first.slot {
		t.Fatalf("the successor has slot %d, want the frozen worker's %d", successor.slot, first.slot)
	}
	fmt.Fprintln(first, "le")
	first.Process.Signal(syscall.SIGCONT)
	if err := first.Wait(); err == nil || !strings.Contains(first.stderr.String(), "fenced") {
		t.Fatalf("the stale write was not fenced: %v: %s", err, &first.stderr)
	}

	fmt.Fprintln(successor, "successor")
	db.await(journal, "[first successor]")
	fmt.Fprintln(neighbour, "neighbour")
	db.await(journal, "[first successor neighbour]")
}
