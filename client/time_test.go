package client_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A restore ends every stream, and the next server's time has leapt. An id from the old time would be answered "lost".
func TestAnIdleClientHearsTheTimeOfTheNextServer(t *testing.T) {
	shorttest.Skip(t)
	withFake(t, func(f *fake) {
		c := f.dial()
		old := f.newest()
		old.send(&pb.ServerBatch{Time: 1000})
		old.crash()
		time.Sleep(16 * time.Second)
		next := f.newest()
		if next == old {
			f.Fatal("the client has looked for no other server")
		}
		const leapt = 1 << 50
		next.send(&pb.ServerBatch{Time: leapt})
		synctest.Wait()
		f.equal(c.Time(), uint64(leapt))
	})
}

func TestFreshIDAsksForTheTimeOnlyIfItIsOld(t *testing.T) {
	withFake(t, func(f *fake) {
		c := f.dial()
		const leapt = 1 << 50
		time.Sleep(time.Second)
		f.newest().send(&pb.ServerBatch{Time: 1000})
		f.with(func() { f.pong = &pb.ServerBatch{Time: leapt} })
		f.equal(must(c.FreshID(f.Context(), terms)).Time, 1000)

		time.Sleep(time.Second)
		f.equal(must(c.FreshID(f.Context(), terms)).Time, uint64(leapt))
	})
}

func TestFreshIDWaitsUntilAServerKnowsTheTime(t *testing.T) {
	withFake(t, func(f *fake) {
		c := f.dial()
		const leapt = 1 << 50
		time.Sleep(time.Second)
		f.newest().send(&pb.ServerBatch{Time: 1000})
		f.with(func() { f.pong = &pb.ServerBatch{Time: 5, TimeIsGuess: true} })
		time.Sleep(time.Second)
		_, err := c.FreshID(f.within(time.Minute), terms)
		f.is(err, client.Unavailable, client.ErrRefused)

		made := start(func() (client.PaymentID, error) { return c.FreshID(f.Context(), terms) })
		time.Sleep(time.Minute)
		f.with(func() { f.pong = &pb.ServerBatch{Time: leapt} })
		f.equal(must(made()).Time, uint64(leapt))
	})
}
