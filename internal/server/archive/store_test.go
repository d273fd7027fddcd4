package archive

import (
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"
	"testing/synctest"
)

func TestAFullFolderSaysSoAndKeepsNothing(t *testing.T) {
	dir := t.TempDir()
	// To the copy, a source that fails is the same as a file that does.
	content := io.MultiReader(strings.NewReader("the first half"), iotest.ErrReader(syscall.ENOSPC))
	err := folder(dir).put(t.Context(), Object{Name: "a"}, nil, content)
	if left, _ := os.ReadDir(dir); !errors.Is(err, ErrFull) || len(left) > 0 {
		t.Errorf("got %v, and left %v", err, left)
	}
}

// A hung store ignores its context, as a network folder does.
type hung struct {
	store
	stuck atomic.Int32
	until chan struct{}
}

func (h *hung) get(_ context.Context, _ string, _, _ int64, to io.Writer) error {
	h.stuck.Add(1)
	<-h.until
	_, err := to.Write([]byte("late"))
	return err
}

func TestAFolderThatHangsHoldsFewThreadsAndNoCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		place, _ := Open("/hung")
		folder := &hung{until: make(chan struct{})}
		place.store = folder
		r, buffer := place.ReaderAt(t.Context(), Object{Name: "a", Size: 4}), []byte("mine")
		for range 2 * maxCalls {
			if _, err := r.ReadAt(buffer, 0); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatal(err)
			}
		}
		if n := folder.stuck.Load(); n != maxCalls {
			t.Errorf("%d calls are stuck", n)
		}
		close(folder.until)
		synctest.Wait()
		if string(buffer) != "mine" {
			t.Errorf("a call that had returned wrote %q to the caller's buffer", buffer)
		}
		if _, err := r.ReadAt(buffer, 0); err != nil || string(buffer) != "late" {
			t.Errorf("afterwards: %q, %v", buffer, err)
		}
	})
}

type hangsUp struct{ store }

func (hangsUp) put(context.Context, Object, []byte, io.Reader) error { return io.EOF }

func TestAStoreThatHangsUpHasNotStoredAnything(t *testing.T) {
	place, _ := Open("/any")
	place.store = hangsUp{}
	if _, err := place.Put(t.Context(), "a", strings.NewReader("a"), 1); err == nil {
		t.Error("the upload succeeded")
	}
}
