//go:build heavy

package server_test

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/server/archive/archivetest"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// Shops make authorisations all the time, and capture them after various times. The archive is sound, and takes 250 ms a request.
func TestAnAuthorisationThatWasLongOpenCanBeReadFromTheArchive(t *testing.T) {
	s3, place := startS3(t)
	a := startArchived(t, 30, place)
	sealed := func() int64 { return a.States(t.Context(), 1)[0].GetMetrics()["segments_sealed"] }
	awaitSealed := func(n int64) {
		a.payUntil("segments are sealed", func(s *pb.ServerState) bool { return s.GetMetrics()["segments_sealed"] >= n })
	}
	awaitSealed(1)
	terms := client.Transfer(1, 2, 1, "EUR")
	terms.CaptureWithin = time.Hour
	payABit := func() { a.payUntil("time has passed", func(*pb.ServerState) bool { return true }) }
	payABit()
	open := make([]client.PaymentID, 400)
	for i := range open {
		open[i] = a.payer.NewID(terms)
	}
	slices.SortFunc(open, func(a, b client.PaymentID) int { return strings.Compare(a.String(), b.String()) })
	var group errgroup.Group
	for _, id := range open {
		group.Go(func() error {
			_, err := a.payer.Propose(t.Context(), id, terms)
			return err
		})
	}
	check(t, group.Wait())
	capture := func() client.PaymentID {
		id := open[0]
		open = open[1:]
		if p, err := a.payer.Capture(t.Context(), id); !p.Committed() {
			t.Fatalf("a capture gave %+v, %v", p, err)
		}
		return id
	}
	// The oldest are captured first, so each segment has some. The last few stay open for about ten segments.
	for until := sealed() + 12; sealed() < until && len(open) > 8; time.Sleep(50 * time.Millisecond) {
		capture()
		payABit()
	}
	var longOpen []client.PaymentID
	for range 8 {
		longOpen = append(longOpen, capture())
	}
	through := sealed() + 10
	awaitSealed(through)
	localtest.Eventually(t, func(context.Context) error {
		payABit()
		for _, id := range a.Servers() {
			for number := int64(1); number <= through; number++ {
				if kept, _ := filepath.Glob(filepath.Join(a.DataDir(id), history.Folder, fmt.Sprintf("%08d-*", number))); len(kept) > 0 {
					return errors.New("a replica still has an early segment")
				}
			}
		}
		return nil
	})

	s3.Set(archivetest.Faults{Delay: 250 * time.Millisecond})
	a.mustKnowTheOldest() // an ordinary payment can be read
	for _, id := range longOpen {
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		p, err := a.payer.Status(ctx, id)
		cancel()
		if !p.Committed() {
			t.Errorf("after 15 s of asking, the status of a captured authorisation gives: %v", err)
			s3.Set(archivetest.Faults{})
			p, err = a.payer.Status(t.Context(), id)
			t.Fatalf("from a store with no latency it is %v, %v", p.State, err)
		}
	}
}
