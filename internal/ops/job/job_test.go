package job

import (
	"context"
	"encoding/gob"
	"os"
	"testing"
	"time"
)

// The tests on real processes are in cmd/tollgate, whose program is the supervisor.

type fixedLease struct{ expiry time.Time }

func (l fixedLease) Expiry() time.Time        { return l.expiry }
func (l fixedLease) Context() context.Context { return context.Background() }

func TestTheKillIsOrderedBeforeTheLeaseEnds(t *testing.T) {
	supervisorEnd, holderEnd, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer supervisorEnd.Close()
	defer holderEnd.Close()
	self, _ := os.FindProcess(os.Getpid())
	lease := fixedLease{time.Now().Add(time.Hour)}
	expiry := machineClock() + time.Hour
	go sendOrders(t.Context(), context.Background(), holderEnd, self, lease, Command{})

	decoder := gob.NewDecoder(supervisorEnd)
	if err := decoder.Decode(new(Command)); err != nil {
		t.Fatal(err)
	}
	first := <-readOrders(decoder)
	if lead := expiry - first.KillAt; lead < 250*time.Millisecond || lead > time.Minute {
		t.Errorf("the job is to be killed %v before its lease ends", lead)
	}
}
