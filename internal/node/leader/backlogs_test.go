package leader

import (
	"container/heap"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// A market is shops that send one voter payments.
type market struct {
	*rig
	random      *rand.Rand
	voteTimeout time.Duration
	voters      []domain.TerminalID
	// The voter works on one invitation at a time, for so long, and then thinks about it without working.
	work  time.Duration
	think func(*domain.Invitation) time.Duration
	// slowness multiplies the work, by when the voter comes to it.
	slowness func(time.Duration) time.Duration
	// It sends what votes it has only so often, as one that is short of processor time does.
	sendsEvery time.Duration

	busyUntil time.Duration
	votes     dueVotes
	keys      uint64
}

const step = 10 * time.Millisecond

var shopsVoter = domain.Terminal(900, 1)

func newMarket(seed uint64) *market {
	m := &market{rig: newRig(), random: rand.New(rand.NewPCG(seed, 1)), sendsEvery: step, voteTimeout: 10 * time.Second, voters: []domain.TerminalID{shopsVoter}}
	m.think = func(*domain.Invitation) time.Duration { return 0 }
	m.slowness = func(time.Duration) time.Duration { return 1 }
	m.Limits.Budget.KeptBytes = math.MaxInt32
	m.Limits.Total.KeptBytes = math.MaxInt32
	m.Limits.Budget.TerminalKeptBytes = math.MaxInt32
	for member := range domain.MemberID(60) {
		m.shard.Ledger.Open(domain.AccountID(10+member), shardtest.Euros(10+member, 1e9), nil, 1, 0)
	}
	m.invited = func(invite *peer.Invite) {
		i := &invite.Invitation
		begins := max(m.busyUntil, m.time)
		m.busyUntil = begins + m.work*m.slowness(begins)
		heap.Push(&m.votes, dueVote{m.busyUntil + m.think(i), &call.Vote{ID: i.ID, Digest: i.Digest, Yes: true}})
	}
	m.hear(2, &peer.Presence{Arrived: []domain.TerminalID{shopsVoter}})
	return m
}

// A trade is what became of a spell's payments.
type trade struct {
	committed, timedOut int
	refused             map[domain.MemberID]int
}

// run has some members, numbered from 10, each offer so many payments a second.
func (m *market) run(d time.Duration, rates ...float64) trade {
	before, asked := *m.Tally, map[uint64]domain.MemberID{}
	for range d / step {
		for i, rate := range rates {
			member := domain.MemberID(10 + i)
			for due := rate*step.Seconds() - m.random.Float64(); due > 0; due-- {
				m.keys++
				pay := shardtest.Transfer(domain.Terminal(member, 1), m.keys, domain.AccountID(member), 2, 1, m.voters...)
				pay.Request.(*call.Pay).Terms.VoteTimeout = m.voteTimeout
				asked[m.ask(pay, time.Second)] = member
			}
		}
		for m.time%m.sendsEvery == 0 && len(m.votes) > 0 && m.votes[0].at <= m.time {
			m.ask(call.Call{Caller: shopsVoter, Request: heap.Pop(&m.votes).(dueVote).vote}, time.Second)
		}
		m.pass(step)
	}
	t := trade{int(m.Tally.Committed - before.Committed), int(m.Tally.Aborted - before.Aborted), map[domain.MemberID]int{}}
	for tag, member := range asked {
		if refusedAs(domain.VoterBehind)(m.answers[tag]) {
			t.refused[member]++
		}
	}
	return t
}

func shared(rate float64, members int) []float64 {
	rates := make([]float64, members)
	for i := range rates {
		rates[i] = rate / float64(members)
	}
	return rates
}

func (m *market) lognormal(median time.Duration) func(*domain.Invitation) time.Duration {
	return func(*domain.Invitation) time.Duration {
		return min(time.Duration(float64(median)*math.Exp(m.random.NormFloat64())), 40*median)
	}
}

func TestAnOverloadedVoterKeepsNineTenthsOfItsRateAndRecovers(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		capacity, load float64
		members        int
		sendsEvery     time.Duration
	}{
		{200, 1.05, 1, step}, {200, 1.5, 1, step}, {200, 1.5, 2, step}, {200, 3, 50, step}, {200, 1.5, 50, 400 * time.Millisecond},
		{12, 1.5, 50, step}, {12, 3, 1, step}, {12, 1.5, 50, 200 * time.Millisecond},
	} {
		for seed := range uint64(3) {
			m := newMarket(seed)
			m.work = time.Duration(float64(time.Second) / c.capacity)
			m.think = m.lognormal(50 * time.Millisecond)
			m.sendsEvery = c.sendsEvery
			calm := m.run(5*time.Second, shared(c.capacity/2, c.members)...)
			storm := m.run(time.Minute, shared(c.capacity*c.load, c.members)...)
			m.run(5*time.Second, shared(c.capacity/2, c.members)...)
			lag := m.busyUntil - m.time
			after := m.run(5*time.Second, shared(c.capacity/2, c.members)...)
			if float64(storm.committed) < 0.9*60*c.capacity || storm.timedOut > 0 || len(calm.refused)+len(after.refused) > 0 || lag > time.Second {
				t.Errorf("%+v, seed %d: before %+v, in the storm %+v, and 5 s later it was %v behind, with %+v", c, seed, calm, storm, lag, after)
			}
		}
	}
}

func TestAVoterThatThinksForLongIsNotBehind(t *testing.T) {
	t.Parallel()
	for name, think := range map[string]func(*market) time.Duration{
		"always 8 s":             func(*market) time.Duration { return 8 * time.Second },
		"1 to 9 s":               func(m *market) time.Duration { return time.Second + time.Duration(m.random.Int64N(8e9)) },
		"about 3 s, or too long": func(m *market) time.Duration { return m.lognormal(3 * time.Second)(nil) },
		"at once, or 6 s":        func(m *market) time.Duration { return time.Duration(m.random.IntN(2)) * 6 * time.Second },
		"at once, and then 5 s":  func(m *market) time.Duration { return min(m.time/(12*time.Second), 1) * 5 * time.Second },
		"for ever":               func(*market) time.Duration { return time.Hour },
	} {
		for _, rate := range []float64{2, 20, 100} {
			for seed := range uint64(3) {
				m := newMarket(seed)
				m.think = func(*domain.Invitation) time.Duration { return think(m) }
				for _, times := range []float64{1, 4} {
					if got := m.run(20*time.Second, times*rate); len(got.refused) > 0 {
						t.Errorf("%s, at %v a second, seed %d: %+v", name, times*rate, seed, got)
					}
				}
			}
		}
	}
}

const changesAt = 10 * time.Second

// growth is how much longer a voter has gradually come to take.
func (m *market) growth(most time.Duration) time.Duration {
	return min(max(m.time-changesAt, 0)/2, most)
}

// None of these voters ever has a queue. Member 10 offers 100 payments a second.
func TestAVoterThatOnlyThinksForLongerIsNotRefused(t *testing.T) {
	t.Parallel()
	t.Run("a minute after it has gradually come to take 3 s", func(t *testing.T) {
		m := newMarket(0)
		m.think = func(*domain.Invitation) time.Duration { return 500*time.Millisecond + m.growth(2500*time.Millisecond) }
		m.run(changesAt+time.Minute, 100)
		wantNoRefusal(t, m.run(30*time.Second, 100))
	})
	t.Run("when it suddenly takes 1 to 5 s", func(t *testing.T) {
		for seed := range uint64(10) {
			m := newMarket(seed)
			m.think = func(*domain.Invitation) time.Duration { return 500 * time.Millisecond }
			m.run(changesAt, 100)
			m.think = func(*domain.Invitation) time.Duration { return time.Second + time.Duration(m.random.Int64N(4e9)) }
			wantNoRefusal(t, m.run(30*time.Second, 100))
		}
	})
}

// Neither of these voters ever has a queue. Member 10 offers 100 payments a second.
func TestAVoterThatThinksForFarLongerIsNotRefused(t *testing.T) {
	t.Parallel()
	t.Run("a minute after it has gradually come to take 5 s", func(t *testing.T) {
		m := newMarket(0)
		m.think = func(*domain.Invitation) time.Duration { return 500*time.Millisecond + m.growth(4500*time.Millisecond) }
		m.run(changesAt+time.Minute, 100)
		wantNoRefusal(t, m.run(30*time.Second, 100))
	})
	t.Run("when it always takes 3 s, and the load triples after another member's votes have slowed", func(t *testing.T) {
		m := newMarket(0)
		m.think = func(i *domain.Invitation) time.Duration {
			if i.ID.Member() == 11 {
				return m.growth(2500 * time.Millisecond)
			}
			return 3 * time.Second
		}
		m.run(changesAt+8*time.Second, 100, 200)
		wantNoRefusal(t, m.run(40*time.Second, 300))
	})
}

func TestAVoterThatComesToThinkThreeSecondsLongerIsRefusedNothing(t *testing.T) {
	t.Parallel()
	m := newMarket(0)
	m.think = func(*domain.Invitation) time.Duration { return 500*time.Millisecond + m.growth(3*time.Second) }
	wantNoRefusal(t, m.run(changesAt+30*time.Second, 100))
}

// While its lag grows, nothing tells such a voter from one whose queue will soon pass the time to vote.
func TestAVoterThatIsMistakenForBehindIsSoonFreed(t *testing.T) {
	t.Parallel()
	for _, longer := range []time.Duration{3200 * time.Millisecond, 4 * time.Second, 6 * time.Second, 8 * time.Second} {
		for seed, members := range []int{1, 2, 50} {
			for _, overloadedFor := range []time.Duration{0, 17 * time.Second} {
				m := newMarket(uint64(seed))
				m.work = 30 * time.Millisecond
				m.run(overloadedFor, shared(50, members)...)
				m.work = 0
				m.think = func(*domain.Invitation) time.Duration {
					return time.Duration(m.random.Int64N(1e9)) + min(m.time/2, longer)
				}
				during := m.run(max(2*longer-overloadedFor, 0)+2*longer+lullEvery+lullFor+3*time.Second, shared(50, members)...)
				if after := m.run(2*lullEvery, shared(50, members)...); len(after.refused) > 0 {
					t.Errorf("%v longer, with %d members, after an overload of %v: %+v, and then %+v", longer, members, overloadedFor, during, after)
				}
			}
		}
	}
}

// A lull on one shard alone would hardly shorten the queue, which would then pass for thinking.
func TestShardsThatShareAnOverloadedVoterLetNothingTimeOut(t *testing.T) {
	t.Parallel()
	const capacity, length = 160, 200
	for _, load := range []float64{1.05, 1.2, 1.7} {
		shards := make([]*market, 8)
		for i := range shards {
			shards[i] = newMarket(uint64(i))
			shards[i].work = time.Second / capacity
			shards[i].think = shards[i].lognormal(50 * time.Millisecond)
		}
		var busyUntil, longest time.Duration
		var all trade
		for now := time.Duration(0); now < length*time.Second; now += step {
			for i, m := range shards {
				m.busyUntil = busyUntil
				got := m.run(step, shared(load*capacity*float64(5+i)/68, 3)...)
				busyUntil = m.busyUntil
				all.committed += got.committed
				all.timedOut += got.timedOut
			}
			longest = max(longest, busyUntil-now)
		}
		t.Logf("at %v times its capacity, %d committed, and its queue was up to %v long", load, all.committed, longest)
		if all.committed < capacity*length*9/10 || all.timedOut > 0 {
			t.Errorf("%+v", all)
		}
	}
}

func TestAVoterWithAThirdOfItsCapacityLeftNeverPassesForThinking(t *testing.T) {
	t.Parallel()
	m := newMarket(0)
	m.work = 5 * time.Millisecond
	m.think = m.lognormal(100 * time.Millisecond)
	m.run(changesAt, 75, 75)
	m.work *= 3
	if got := m.run(2*time.Minute, 75, 75); got.committed < 7200 || got.timedOut > 0 {
		t.Errorf("%+v", got)
	}
}

func wantNoRefusal(t *testing.T, got trade) {
	t.Helper()
	if got.refused[10] > 0 {
		t.Errorf("%+v", got)
	}
}

func TestAVoterWhoseCapacityCollapsesGoesOnCommitting(t *testing.T) {
	t.Parallel()
	m := newMarket(0)
	m.work = 5 * time.Millisecond
	m.think = m.lognormal(500 * time.Millisecond)
	m.run(changesAt, 50, 50)
	m.work = 40 * time.Millisecond
	m.run(30*time.Second, 50, 50)
	if got := m.run(time.Minute, 50, 50); got.committed < 60*25*3/4 {
		t.Errorf("%+v", got)
	}
}

// Member 10 is honest, and member 11 is not.
func TestOneMemberCannotGetAnothersPaymentsRefused(t *testing.T) {
	t.Parallel()
	attackers := func(i *domain.Invitation) bool { return i.ID.Member() == 11 }
	for name, attack := range map[string]func(*market) (honest, hostile float64){
		"it floods the voter": func(m *market) (float64, float64) {
			m.work = 5 * time.Millisecond
			return 60, 1000
		},
		"it gets no votes": func(m *market) (float64, float64) {
			m.think = func(i *domain.Invitation) time.Duration {
				if attackers(i) {
					return time.Hour
				}
				return time.Second
			}
			return 60, 500
		},
		"it gets quick votes, and then ever slower ones": func(m *market) (float64, float64) {
			m.think = func(i *domain.Invitation) time.Duration {
				if attackers(i) {
					return max(m.time-20*time.Second, 0) / 3
				}
				return 5 * time.Second
			}
			return 60, 20
		},
	} {
		for seed := range uint64(3) {
			m := newMarket(seed)
			honest, hostile := attack(m)
			m.run(10*time.Second, honest)
			if got := m.run(40*time.Second, honest, hostile); got.refused[10] > 0 {
				t.Errorf("when %s, seed %d: %+v", name, seed, got)
			}
		}
	}
}

func TestARepeatGetsItsOutcomeThoughItsVoterIsBehind(t *testing.T) {
	m := newMarket(1)
	m.work = 10 * time.Millisecond
	m.run(time.Second, 10)
	m.run(3*time.Second, 500)
	again := shardtest.Transfer(domain.Terminal(10, 1), 1, 10, 2, 1, shopsVoter)
	again.Request.(*call.Pay).Terms.VoteTimeout = m.voteTimeout
	repeat, fresh := m.ask(again, time.Second), m.ask(shardtest.Transfer(domain.Terminal(10, 1), 0, 10, 2, 1, shopsVoter), time.Second)
	m.pass(step)
	if p, _ := m.answers[repeat].(*domain.Payment); p == nil || p.State != domain.Committed || !refusedAs(domain.VoterBehind)(m.answers[fresh]) {
		t.Errorf("the repeat got %+v, and a new payment %+v", m.answers[repeat], m.answers[fresh])
	}
}

type dueVote struct {
	at   time.Duration
	vote *call.Vote
}

type dueVotes []dueVote

func (v dueVotes) Len() int           { return len(v) }
func (v dueVotes) Less(i, j int) bool { return v[i].at < v[j].at }
func (v dueVotes) Swap(i, j int)      { v[i], v[j] = v[j], v[i] }
func (v *dueVotes) Push(x any)        { *v = append(*v, x.(dueVote)) }

func (v *dueVotes) Pop() any {
	last := (*v)[len(*v)-1]
	*v = (*v)[:len(*v)-1]
	return last
}
