package client_test

import (
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A restore ends every stream, and the next server's time has leapt. An id from the old time would be answered "lost".
func TestAnIdleClientHearsTheTimeOfTheNextServer(t *testing.T) {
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
