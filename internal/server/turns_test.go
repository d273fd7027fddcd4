package server

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
	"github.com/tollgate-clearing/tollgate/internal/server/netpoll"
)

func TestAReplicaWorksWhileItsWriteHangsAndNeverAfterAFailure(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		loop := &turns{waker: netpoll.NewBell(), standIn: netpoll.NewBell()}
		var works atomic.Int64
		failure, disk, ended := errors.New("the disk has failed"), make(chan struct{}), make(chan error)
		work := func() (time.Duration, error) {
			count := works.Add(1)
			switch count {
			case 1:
				loop.wakeWriter()
			case 4:
				return 0, failure
			}
			return time.Second, nil
		}
		expect := func(count int64, after string) {
			t.Helper()
			synctest.Wait()
			if works.Load() != count {
				t.Errorf("after %s it has worked %d times, not %d", after, works.Load(), count)
			}
		}
		go func() { ended <- loop.run(t.Context(), work, func() { <-disk }) }()
		expect(1, "its start")
		loop.wake()
		expect(2, "a message")
		time.Sleep(time.Second)
		expect(3, "its timer")
		time.Sleep(time.Minute)
		close(disk)
		if err := <-ended; err != failure {
			t.Errorf("it ended with %v", err)
		}
		expect(4, "a failure")
	})
}
