package client

import (
	"context"
	"slices"
	"sync"
	"time"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const (
	// eagerPolls is how many status reads, each held for about a second, follow
	// one another before the client relies on a pushed outcome.
	eagerPolls = 3
	// maxPollGap bounds the delay when a pushed outcome is lost.
	maxPollGap = 4 * time.Second
	// minPollGap keeps a server that answers at once from being asked in a tight loop.
	minPollGap = 100 * time.Millisecond
)

// follow waits for the outcome of a payment that is pending.
func (c *Client) follow(ctx context.Context, id PaymentID) (Payment, error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	f := &follower{stop: stop}
	c.followers.add(id, f)
	p, err := c.poll(ctx, id)
	if pushed := c.followers.remove(id, f); pushed != nil {
		return paymentFrom(pushed), nil
	}
	return p, err
}

func (c *Client) poll(ctx context.Context, id PaymentID) (Payment, error) {
	request := statusRequest(&pb.StatusRequest{Id: id.Proto(), Wait: true})
	gap := time.Second
	for polls := 1; ; polls++ {
		asked := time.Now()
		p, err := c.payment(ctx, request)
		if err != nil || p.Decided() {
			return p, err
		}
		pause := minPollGap - time.Since(asked)
		if polls >= eagerPolls && c.cfg.listens() {
			gap = min(2*gap, maxPollGap)
			pause = jitter(gap)
		}
		if !c.sleep(ctx, pause) {
			return p, &Error{Code: Unavailable, Message: "the payment is still pending", cause: c.ended(ctx)}
		}
	}
}

// followers are the calls that a pushed outcome would end.
type followers struct {
	mu sync.Mutex
	of map[PaymentID][]*follower
}

type follower struct {
	stop   context.CancelFunc
	pushed *pb.Payment
}

func (fs *followers) add(id PaymentID, f *follower) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if fs.of == nil {
		fs.of = map[PaymentID][]*follower{}
	}
	fs.of[id] = append(fs.of[id], f)
}

// remove returns the outcome that was pushed to f, if one was.
func (fs *followers) remove(id PaymentID, f *follower) *pb.Payment {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.of[id] = slices.DeleteFunc(fs.of[id], func(other *follower) bool { return other == f })
	if len(fs.of[id]) == 0 {
		delete(fs.of, id)
	}
	return f.pushed
}

func (c *Client) notified(outcome *pb.Payment) {
	p := paymentFrom(outcome)
	if !p.Decided() {
		return
	}
	c.followers.mu.Lock()
	defer c.followers.mu.Unlock()
	for _, f := range c.followers.of[p.ID] {
		f.pushed = outcome
		f.stop()
	}
}
