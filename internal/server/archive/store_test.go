package archive

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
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
	bubbletest.Run(t, func(t *testing.T) {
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

// Opening a named pipe hangs until something writes to it.
func TestAShortReadOfAFolderOpensItsFileOnceAndEndsInTime(t *testing.T) {
	dir := t.TempDir()
	place, _ := Open(dir)
	if err := errors.Join(os.WriteFile(filepath.Join(dir, "a"), []byte("abcd"), 0o600), syscall.Mkfifo(filepath.Join(dir, "hung"), 0o600)); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), defaultTimeout)
	defer cancel()
	r, buffer := place.ReaderAt(ctx, Object{Name: "a", Size: 5}), make([]byte, 2)
	for i, want := range []string{"ab", "cd"} {
		if _, err := r.ReadAt(buffer, int64(2*i)); err != nil || string(buffer) != want {
			t.Fatalf("read %d gave %q, %v", i, buffer, err)
		}
		_ = os.Remove(filepath.Join(dir, "a")) // the second time, it is gone
	}
	if _, err := r.ReadAt(buffer, 3); !errors.Is(err, ErrCorrupt) {
		t.Errorf("a file that is cut short gave %v", err)
	}
	if _, err := place.ReaderAt(ctx, Object{Name: "a", Size: 4}).ReadAt(buffer, 0); !errors.Is(err, ErrMissing) {
		t.Errorf("a file that is gone gave %v", err)
	}

	ctx, cancel = context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	r = place.ReaderAt(ctx, Object{Name: "hung", Size: 4})
	for range 3 {
		if _, err := r.ReadAt(buffer, 0); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a file that hangs gave %v", err)
		}
	}
	if writer, err := os.OpenFile(filepath.Join(dir, "hung"), os.O_RDWR, 0); err == nil {
		writer.Close()
	}
}
