package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
)

// A stalling bucket has the objects a, b and c. So many of its listings stop for good before b.
type stalling struct {
	*bucket
	stalls chan struct{}
}

func stallingPlace(stalls int) *Place {
	s := stalling{stalls: make(chan struct{}, stalls)}
	place, _ := Open("/any")
	place.store = s
	return place
}

func (s stalling) list(ctx context.Context, _, after string, visit func(Object) bool) error {
	for _, name := range []string{"a", "b", "c"} {
		if name == "b" {
			select {
			case s.stalls <- struct{}{}:
				<-ctx.Done()
				return ctx.Err()
			default:
			}
		}
		if name > after && !visit(Object{Name: name}) {
			break
		}
	}
	return nil
}

func TestAListingThatStallsGoesOnFromWhereItWasOrFails(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 24*time.Hour)
		defer cancel()
		var names []string
		for o, err := range stallingPlace(2).Each(ctx, ".", "") {
			if err != nil {
				t.Fatal(err)
			}
			names = append(names, o.Name)
			time.Sleep(time.Hour) // which is no silence of the place's
		}
		if !slices.Equal(names, []string{"a", "b", "c"}) {
			t.Errorf("listed %q", names)
		}
		began := time.Now()
		if _, err := stallingPlace(1000).List(ctx); !errors.Is(err, context.DeadlineExceeded) || time.Since(began) > time.Minute {
			t.Errorf("a place that always stalls gave %v after %v", err, time.Since(began))
		}
	})
}

// A slow store moves 50 kB a second for each call. Like a socket, it takes the end of an upload long before it has sent that.
type slow struct {
	store
	content []byte
}

func (s slow) put(ctx context.Context, _ Object, _ []byte, content io.Reader) error {
	if _, err := io.CopyN(io.Discard, content, 2_000_000); err != nil {
		return err
	}
	for ctx.Err() == nil {
		time.Sleep(time.Second)
		if _, err := io.CopyN(io.Discard, content, 50_000); err != nil {
			time.Sleep(40 * time.Second)
			break
		}
	}
	return ctx.Err()
}

func (s slow) get(_ context.Context, _ string, _, _ int64, to io.Writer) error {
	for part := range slices.Chunk(s.content, 50_000) {
		time.Sleep(time.Second)
		if _, err := to.Write(part); err != nil {
			return err
		}
	}
	return nil
}

func TestASlowLinkEndsNoCall(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		defer time.Sleep(time.Hour) // for any call that was given up on
		place, _ := Open("/any")
		content := make([]byte, 600_000)
		place.store = slow{content: content}
		if _, err := place.Put(t.Context(), "a", bytes.NewReader(make([]byte, 16<<20)), 16<<20); err != nil {
			t.Error(err)
		}
		var reads sync.WaitGroup
		for range maxCalls + 1 {
			reads.Go(func() {
				if err := place.Verify(t.Context(), Object{"a", int64(len(content)), sha256.Sum256(content)}); err != nil {
					t.Error(err)
				}
			})
		}
		reads.Wait()
	})
}

// A crowded store takes a whole upload at once, and then has 8 kB a second to send it.
type crowded struct{ store }

func (crowded) put(ctx context.Context, _ Object, _ []byte, content io.Reader) error {
	n, _ := io.Copy(io.Discard, content)
	time.Sleep(time.Duration(n) * time.Second / 8000)
	return ctx.Err()
}

func TestAnUploadThatTimedOutHasLongerTheNextTime(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		defer time.Sleep(time.Hour) // for any call that was given up on
		for _, size := range []int{150_000, 4 << 20} {
			place, _ := Open("/any")
			place.store = crowded{}
			put := func() error {
				_, err := place.Put(t.Context(), "a", bytes.NewReader(make([]byte, size)), int64(size))
				return err
			}
			_ = put() // which may time out
			if put() != nil {
				t.Errorf("%d bytes timed out twice", size)
			}
		}
	})
}
