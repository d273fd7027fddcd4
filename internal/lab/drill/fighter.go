package drill

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	rand "github.com/tollgate-clearing/tollgate/internal/base/randtest"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A fighter is a gateway in a melee. It keeps a stream to every server and sends
// each attempt through any of them, so deposed and isolated leaders are asked too.
type fighter struct {
	*arena
	*client.Client // for what must be answered in the end
	doors          []atomic.Pointer[client.Conn]
}

func (a *arena) newFighter(number uint32) *fighter {
	config := a.config(identity.Gateway(domain.Terminal(lessor, number)))
	f := &fighter{arena: a, Client: a.dial(config), doors: make([]atomic.Pointer[client.Conn], len(config.Servers))}
	for i, address := range config.Servers {
		stop := a.repeat(200*time.Millisecond, func() {
			if conn := f.doors[i].Load(); conn == nil || conn.Err() != nil {
				ctx, cancel := context.WithTimeout(a.ctx, time.Second)
				defer cancel()
				conn, _ = client.Connect(ctx, address, config)
				f.doors[i].Store(conn)
			}
		})
		a.clients = append(a.clients, func() {
			stop()
			if conn := f.doors[i].Load(); conn != nil {
				conn.Close()
			}
		})
	}
	return f
}

// try makes one attempt, and does not wait long for it. Now and then it replays
// the request later, as a slow network might.
func (f *fighter) try(request *pb.Request) (*pb.Response, error) {
	request = numbered(request)
	if oneIn(30) {
		f.loose.Go(func() { f.pause(time.Second); _, _ = f.try(request) }) // the checker judges the answer
	}
	conn := f.doors[rand.N(len(f.doors))].Load()
	if conn == nil {
		return nil, client.Unavailable
	}
	// The history still gets the answer, whenever it comes.
	ctx, cancel := context.WithTimeout(f.run.ctx, pick([]time.Duration{100 * time.Millisecond, 300 * time.Millisecond, 1200 * time.Millisecond}))
	defer cancel()
	return conn.Do(ctx, request)
}

// send is try for a caller that does not care why there was no result.
func (f *fighter) send(request *pb.Request) *pb.Response {
	response, _ := f.try(request)
	return response
}

// insist tries a few times, unless it is refused for a lasting reason.
func (f *fighter) insist(request *pb.Request) *pb.Response {
	for range 10 {
		response, err := f.try(request)
		// A fighter's acquisitions overtake each other, and the next try has a higher serial.
		if !errors.Is(err, client.ErrUnknown) && !errors.Is(err, client.Unavailable) && !errors.Is(err, client.StaleSerial) {
			return response
		}
		f.pause(50 * time.Millisecond)
	}
	return nil
}
