package logqueue

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
)

type stalled struct {
	until   chan struct{}
	written strings.Builder
}

func (s *stalled) Write(line []byte) (int, error) {
	<-s.until
	return s.written.Write(line)
}

func TestAStalledLogStopsNobodyAndSaysWhatItLost(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		log := &stalled{until: make(chan struct{})}
		w := New(log)
		w.Dropped = func(lines int) { fmt.Fprintf(w, "dropped %d\n", lines) }
		fmt.Fprintln(w, "first")
		synctest.Wait()
		long := strings.Repeat("x", maxQueued/4)
		for range 7 {
			fmt.Fprint(w, long)
		}
		w.Flush(time.Second)

		close(log.until)
		synctest.Wait()
		fmt.Fprintln(w, "last")
		w.Flush(time.Second)
		if got := strings.ReplaceAll(log.written.String(), long, "long\n"); got != "first\nlong\nlong\nlong\nlong\ndropped 3\nlast\n" {
			t.Errorf("the log has %q", got)
		}
	})
}
