package throttle

import (
	"iter"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

const shards = 2

// A world is clients before two shards. Shard 0 has room for so many calls at
// once, and shard 1 for any number. An answer takes 100 ms. Callers wait 5 s.
type world struct {
	mu             sync.Mutex
	room           int
	served, shed   int
	late, unending int // served after the caller gave up; not yet ended either way
	slowest        [shards]time.Duration
}

type payer struct {
	*world
	Throttle
	served int
}

type call struct {
	*payer
	passage Passage
	shard   domain.ShardID
	made    time.Time
}

func (w *world) payer() *payer {
	p := &payer{world: w}
	p.After = w.after
	return p
}

func (w *world) after(d time.Duration, do func()) {
	time.AfterFunc(d, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		do()
	})
}

// offer makes calls at a steady rate, starting now.
func (p *payer) offer(shard domain.ShardID, perSecond, seconds int) {
	for i := range perSecond * seconds {
		p.after(time.Duration(i)*time.Second/time.Duration(perSecond), func() {
			c := &call{payer: p, shard: shard, made: time.Now()}
			c.passage.Call = c
			p.unending++
			c.Resume(false)
		})
	}
}

func (c *call) Accounts() iter.Seq[domain.AccountID] {
	account := domain.AccountID(1)
	for domain.ShardAmong(shards, account) != c.shard {
		account++
	}
	return slices.Values([]domain.AccountID{account})
}

func (c *call) Expired() bool { return time.Since(c.made) > 5*time.Second }

func (c *call) Resume(admitted bool) {
	switch {
	case !admitted && c.Expired():
		c.unending--
	case !admitted && !c.Admit(&c.passage):
	case c.shard == 0 && c.room <= 0:
		c.shed++
		c.after(time.Millisecond, func() { c.Shed(&c.passage, 0, shards) })
		c.after(100*time.Millisecond, func() { c.Resume(false) })
	default:
		c.room -= int(1 - c.shard)
		c.after(100*time.Millisecond, c.answered)
	}
}

func (c *call) answered() {
	c.room += int(1 - c.shard)
	c.unending--
	c.world.served++
	c.payer.served++
	if c.Expired() {
		c.late++
	}
	c.slowest[c.shard] = max(c.slowest[c.shard], time.Since(c.made))
	c.Served(&c.passage)
}

func (w *world) in(d time.Duration, look func()) {
	time.Sleep(d)
	w.mu.Lock()
	defer w.mu.Unlock()
	look()
}

func TestOverloadCostsFewRefusalsAndEndsByItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{room: 100} // 1,000 a second
		heavy, light := w.payer(), w.payer()
		heavy.offer(0, 2500, 20)
		light.offer(0, 500, 20)
		w.in(20*time.Second, func() {
			t.Logf("served %d, of which %d late and %d light; shed %d", w.served, w.late, light.served, w.shed)
			if w.served < 19_000 || w.late > w.served/100 {
				t.Error("the shard was left idle, or worked for callers that had gone")
			}
			if w.shed > 6000 {
				t.Error("more than a tenth of the 60,000 calls were refused")
			}
			if light.served < w.served/12 {
				t.Error("the light client, with a sixth of the calls, was starved")
			}
		})
		w.in(7*time.Second, func() {
			if w.unending != 0 || heavy.active.Load() || light.active.Load() {
				t.Errorf("%d calls have not ended, or a gate is left", w.unending)
			}
		})
	})
}

func TestABacklogDrainsQuicklyOnceThereIsRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := new(world)
		w.payer().offer(0, 10_000, 1)
		w.in(time.Second, func() { w.room = 1_000_000 })
		w.in(3*time.Second, func() {
			if w.served != 10_000 {
				t.Errorf("%d of 10,000 were served", w.served)
			}
		})
	})
}

func TestFullShardHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := new(world)
		p := w.payer()
		p.offer(0, 1000, 5)
		p.offer(1, 100, 5)
		w.in(20*time.Second, func() {
			if w.served != 500 || w.slowest[1] != 100*time.Millisecond || w.unending != 0 {
				t.Errorf("%d of 500 were served, the slowest in %v; %d calls have not ended", w.served, w.slowest[1], w.unending)
			}
		})
	})
}

func TestLoneCallFindsThatThereIsRoomAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := new(world)
		w.payer().offer(0, 1, 1)
		w.in(2*time.Second, func() { w.room = 1 })
		w.in(10*time.Second, func() {
			if w.served != 1 || w.slowest[0] > 2*time.Second+2*probeEvery+100*time.Millisecond {
				t.Errorf("%d served, after %v", w.served, w.slowest[0])
			}
		})
	})
}

type noted struct {
	*call
	name  string
	order *[]string
}

func (n noted) Resume(bool) { *n.order = append(*n.order, n.name) }

func TestNewestProposalGoesFirstAndPollsLast(t *testing.T) {
	throttle := Throttle{After: func(time.Duration, func()) {}}
	var order []string
	passage := func(name string) *Passage {
		return &Passage{Call: noted{&call{made: time.Now().Add(time.Hour)}, name, &order}, Poll: name == "poll"}
	}
	sent := passage("sent")
	throttle.Shed(sent, 0, shards)
	for _, p := range []*Passage{sent, passage("older"), passage("newer"), passage("poll")} {
		throttle.Admit(p)
	}
	for range 3 {
		throttle.Served(sent)
	}
	if want := []string{"newer", "older", "poll"}; !slices.Equal(order, want) {
		t.Errorf("got %v, want %v", order, want)
	}
}

func TestARefusalByAnotherShardIsNotFree(t *testing.T) {
	throttle := Throttle{After: func(time.Duration, func()) {}}
	throttle.Shed(&Passage{}, 0, shards)
	p := &Passage{Call: &call{shard: 0}}
	if !throttle.Admit(p) {
		t.Fatal("a new gate has credit for one call")
	}
	if throttle.Shed(p, 1, shards); !throttle.Admit(p) || throttle.Admit(&Passage{Call: &call{shard: 1}}) {
		t.Error("the credit must come from the gate of the shard that refused, and no other")
	}
}
