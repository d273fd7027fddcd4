package client

import (
	"context"
	"reflect"
	"sync"
	"time"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A Preview shows a voter a payment that is probably about to start. See [Config.Preview].
type Preview struct {
	ID    PaymentID `json:"id"`
	Terms Terms     `json:"terms"`
	// ForMember is as in an [Invitation].
	ForMember bool `json:"for_member,omitempty"`
}

const (
	// A preview is given up if no invitation has followed it within previewLasts.
	previewLasts = 2 * time.Second
	// While maxPreviews wait for their invitations, any more are ignored.
	maxPreviews = 1 << 14
)

// previews are those that wait for their invitations.
type previews struct {
	mu    sync.Mutex
	byKey map[previewKey]*thought
}

// A gateway may be asked about one payment both for itself and for its member.
type previewKey struct {
	id        PaymentID
	forMember bool
}

// A thought is the program's work on a preview.
type thought struct {
	terms  Terms
	cancel context.CancelFunc
	done   chan struct{}
	result any
}

func (c *Client) previewed(m *pb.Invitation) {
	key := previewKey{idFrom(m.Id), m.ForMember}
	ctx, cancel := context.WithTimeout(c.ctx, time.Duration(m.RemainingMs)*time.Millisecond)
	t := &thought{terms: termsFrom(m.Terms), cancel: cancel, done: make(chan struct{})}
	if !c.previews.add(key, t) {
		cancel()
		return
	}
	time.AfterFunc(previewLasts, func() { c.previews.giveUp(key, t) })
	go func() {
		defer close(t.done)
		defer cancel()
		t.result = c.cfg.Preview(ctx, Preview{key.id, termsFrom(m.Terms), m.ForMember}) // a copy, which it may change
	}()
}

func (p *previews) add(key previewKey, t *thought) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.byKey == nil {
		p.byKey = map[previewKey]*thought{}
	}
	room := p.byKey[key] == nil && len(p.byKey) < maxPreviews
	if room {
		p.byKey[key] = t
	}
	return room
}

func (p *previews) giveUp(key previewKey, t *thought) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.byKey[key] == t {
		delete(p.byKey, key)
		t.cancel()
	}
}

// take returns the thought about an invitation's very terms, or nil.
// Otherwise: a proposer shows a voter a small payment; it invites it to a large one with the same id; the voter goes by what it made of the first.
func (p *previews) take(i *Invitation) *thought {
	key := previewKey{i.ID, i.ForMember}
	p.mu.Lock()
	t := p.byKey[key]
	delete(p.byKey, key)
	p.mu.Unlock()
	if t != nil && !reflect.DeepEqual(t.terms, i.Terms) {
		t.cancel()
		return nil
	}
	return t
}

// await returns the result, or nil if there is none by a deadline.
func (t *thought) await(deadline time.Time) any {
	select {
	case <-t.done:
		return t.result
	case <-time.After(time.Until(deadline)):
		return nil
	}
}
