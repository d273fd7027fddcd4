package sim

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/ops/cut/cuttest"
	"github.com/tollgate-clearing/tollgate/internal/ops/export"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
	"github.com/tollgate-clearing/tollgate/internal/shard/packed"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

var (
	hotRuns  = flag.Uint64("hot", 3, "how many seeds TestHotAccounts runs")
	firstHot = flag.Uint64("first-hot", 1, "the first of them")
)

// A hotRun credits two accounts in bursts, from every shard. Its model is only the list of what it has sent and been told.
type hotRun struct {
	*load
	t        *testing.T
	hot      []domain.AccountID
	payments []*hotPayment
}

type hotPayment struct {
	*call.Pay
	sent, told time.Duration // told is 0 until it is known to have committed
	aborted    bool
}

// One of the accounts moves in a split, and the other stays. Their shards seal all the while, and are restored from a cut that was taken in a burst.
func TestHotAccounts(t *testing.T) {
	for seed := *firstHot; seed < *firstHot+*hotRuns; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := newHotRun(t, seed)
			r.startGrowing()
			for spells := 0; spells < 4 && r.topology.Sharding().Splits() == 0; spells++ {
				r.loadUnderFaults(faultsFor)
			}
			r.awaitGrowth()
			cut, asked := r.cutInABurst()
			r.checkAll()
			r.expect(r.counts["splits during faults"] > 0 && r.counts["segments sealed"] > 3, "it exercised too little: %v", r.counts)

			r.load = r.restoreCut(cut)
			for to := range domain.ShardID(r.shards) {
				r.arrange(&call.Activate{OnShard: call.OnShard{To: to}, Generation: restoredGeneration, LongestLease: maxLease, Admits: true})
			}
			r.awaitRecovery()
			r.runFor(maxVoteTimeout)
			r.settle(asked)
			r.loadUnderFaults(restoredFor)
			r.cutInABurst()
			r.checkAll()
		})
	}
}

func newHotRun(t *testing.T, seed uint64) *hotRun {
	random, s := rand.New(rand.NewPCG(seed, 64)), calm(4, 3)
	s.limits.Window = shortWindow
	s.limits.SegmentRows = 300
	s.pace = time.Duration(2+random.IntN(8)) * time.Millisecond
	s.enoughPending = []int{8, 1 << 14}[random.IntN(2)]
	s.founding = randomLayout(random, s)
	s.founding.Founded = 2
	s.founding.Unborn = 2
	r := &hotRun{load: newWorld(random, s, nil).begin(), t: t}
	t.Cleanup(func() { r.close() })
	r.hot = []domain.AccountID{r.account(0, 0), r.account(2, 0)}
	return r
}

func (r *hotRun) expect(ok bool, format string, args ...any) {
	r.t.Helper()
	if r.failure != nil {
		r.t.Fatal(r.failure)
	}
	if !ok {
		r.t.Fatalf("at %v: "+format, append([]any{r.now}, args...)...)
	}
}

// loadUnderFaults kills the leaders of the accounts' shards, among other faults. Periods are closed meanwhile.
func (r *hotRun) loadUnderFaults(length time.Duration) {
	n := newNemesis(r.world, outages)
	n.start(2 * time.Second)
	for end, kills := r.now+length, 0; r.now < end && r.failure == nil; r.runFor(r.between(0, 400*time.Millisecond)) {
		r.burst()
		r.soon(20*time.Millisecond, r.spend)
		if r.chance(0.2) {
			to := domain.ShardID(r.rand.IntN(len(r.oracle.truths)))
			r.operator.insist(&call.ClosePeriod{OnShard: call.OnShard{To: to}, Period: r.oracle.truths[to].Ledger.OpenPeriod()}, 1, ignore)
		}
		if leader := r.leaderOf(r.topology.ShardOfAccount(pick(r.world, r.hot...))); leader != nil && kills < 2 && (r.chance(0.1) || end-r.now < length/3) {
			kills++
			r.runFor(r.between(0, 20*time.Millisecond))
			leader.kill()
			r.soon(time.Second, leader.start)
		}
	}
	n.stop()
	r.awaitRecovery()
}

// burst sends one shard many payments at once. A few have two payers, so that prepares come between the blocks.
func (r *hotRun) burst() {
	t, door, from := r.anyone(), pick(r.world, r.hosts...), r.rand.IntN(r.shards)
	to := pick(r.world, r.hot[:1], r.hot[1:], r.hot, r.hot)
	for range pick(r.world, 3, 40, 120) {
		pay := r.transfer(t, r.account(from, 1+r.rand.IntN(2)), to...)
		pay.Terms.Legs[1].Amount += r.rand.Int64N(2)
		pay.Terms.Legs[0].Amount -= pay.Terms.Legs[1].Amount - 1
		if r.chance(0.03) {
			pay.Terms.Legs[1].Amount++
			pay.Terms.Legs = append(pay.Terms.Legs, domain.Leg{Account: r.account((from+1)%r.shards, 1), Amount: -1, Currency: euro})
		}
		if r.chance(0.2) {
			pay.Terms.Remittance = domain.Purpose{Reference: fmt.Sprint("order ", r.rand.IntN(5))}.Remittance()
		}
		r.send(t, door, pay, ignore)
	}
}

func (r *hotRun) send(t *terminal, door *server, pay *call.Pay, then func(call.Answer)) {
	p := &hotPayment{Pay: pay, sent: r.now}
	r.payments = append(r.payments, p)
	t.send(door, pay, func(answer call.Answer) {
		if told, ok := answer.(*domain.Payment); ok && told.State == domain.Committed {
			p.told = r.now
		}
		then(answer)
	})
}

// spend takes from an account all that it is known to have. That must never be too much.
func (r *hotRun) spend() {
	account, known := pick(r.world, r.hot...), int64(opening)
	for _, p := range r.payments {
		if amount := p.amountFor(account); amount > 0 && p.told != 0 || amount < 0 && !p.aborted {
			known += amount
		}
	}
	if known <= 0 {
		return
	}
	t := r.anyone()
	pay := r.transfer(t, account, r.account(r.rand.IntN(r.shards), 1+r.rand.IntN(2)))
	pay.Terms.Legs[0].Amount = -known
	pay.Terms.Legs[1].Amount = known
	r.send(t, pick(r.world, r.hosts...), pay, func(answer call.Answer) {
		if told, ok := answer.(*domain.Payment); ok && told.Reason == domain.InsufficientFunds {
			r.fail("money", "account %d has been credited with %d, and cannot spend that", account, known)
		}
	})
}

func (p *hotPayment) amountFor(account domain.AccountID) int64 {
	if i := slices.IndexFunc(p.Terms.Legs, func(l domain.Leg) bool { return l.Account == account }); i >= 0 {
		return p.Terms.Legs[i].Amount
	}
	return 0
}

// cutInABurst returns a cut in which a block is on its way, and when it was asked for. The cut must pass a full audit.
func (r *hotRun) cutInABurst() (number uint64, asked time.Duration) {
	for range 50 {
		number = r.number()
		for range r.shards {
			r.burst()
		}
		r.runFor(r.between(0, 4*r.pace))
		asked = r.now
		for to := range domain.ShardID(r.shards) {
			r.operator.insist(&call.Cut{OnShard: call.OnShard{To: to}, Number: number}, 10, ignore)
		}
		if r.poll(5*time.Second, func() bool { return len(r.oracle.truths[0].cuts[number].rows) > 0 && r.oracle.partsOf(number) != nil }) && r.carriesABlock(number) {
			cut, _ := cuttest.New(r.withAllHistory(number), 1)
			report := cut.AuditFully(r.t.Context())
			r.expect(report.Passed(), "%v", report)
			return number, asked
		}
	}
	r.expect(false, "no cut had a block on its way")
	return 0, 0
}

func (r *hotRun) carriesABlock(cut uint64) bool {
	for _, from := range r.oracle.truths {
		sender := shard.Load(from.Self, r.topology, from.cuts[cut].rows)
		for _, to := range r.oracle.truths {
			for _, body := range sender.Ends.Unacknowledged(to.Self, to.cuts[cut].applied[from.Self]+1, sender.Ends.Last(to.Self)) {
				if len(commit.CommitsIn(sender.Decode(body))) > 2 {
					return true
				}
			}
		}
	}
	return false
}

func (r *hotRun) withAllHistory(cut uint64) []rows.Memory {
	parts := slices.Clone(r.oracle.partsOf(cut))
	for i := range parts {
		parts[i] = maps.Clone(parts[i])
		if store.Collected(parts[i]) > 0 {
			inheritHistory(parts[i], parts[r.topology.Sharding().ParentOf(domain.ShardID(i))])
		}
	}
	return parts
}

// settle asks what has become of every payment. All that were told as committed by some time must still be.
// A later one may be unknown, since a restore has lost it.
func (r *hotRun) settle(keptThrough time.Duration) {
	for some := range slices.Chunk(r.payments, 100) {
		unanswered := len(some)
		for _, p := range some {
			r.operator.insist(&call.Status{ID: p.ID}, 40, func(answer call.Answer) {
				unanswered--
				told, found := answer.(*domain.Payment)
				p.aborted = !found || told.State != domain.Committed
				switch {
				case !p.aborted:
					p.told = cmp.Or(p.told, r.now)
				case p.told != 0 && (found || p.told <= keptThrough), found && !told.State.Final():
					r.fail("durability", "%v was told at %v, and is now %s", p.ID, p.told, describe(answer))
				default:
					p.told = 0
				}
			})
		}
		r.expect(r.runUntil(time.Minute, func() bool { return unanswered == 0 }), "%d payments have no outcome", unanswered)
	}
	r.payments = slices.DeleteFunc(r.payments, func(p *hotPayment) bool { return p.aborted })
}

func (r *hotRun) checkAll() {
	r.runFor(maxVoteTimeout + patience)
	r.awaitQuiet()
	r.settle(math.MaxInt64)
	r.awaitCollection()
	feed := r.readFeed("")
	for _, account := range r.hot {
		statement := r.readStatement(account)
		r.checkStatement(account, statement)
		only := func(all []domain.Posting, reference string) []domain.Posting {
			return slices.DeleteFunc(slices.Clone(all), func(p domain.Posting) bool {
				return p.Account != account || reference != "" && p.Remittance.Reference() != reference
			})
		}
		r.expect(slices.Equal(only(feed, ""), statement), "the feed of account %d is not its statement", account)
		r.expect(slices.Equal(only(r.readFeed("order 3"), ""), only(statement, "order 3")), "a look-up on account %d differs from its statement", account)
		r.checkExport(account, statement)
	}
}

// readStatement returns it oldest first.
func (r *hotRun) readStatement(account domain.AccountID) (all []domain.Posting) {
	for request := (call.Statement{OnAccount: call.OnAccount{Account: account}}); ; {
		request.Limit = pick(r.world, 7, 50, 300)
		page := r.page(new(request))
		all = append(all, page.Postings...)
		request.Cursor = page.Cursor
		if !page.More {
			slices.Reverse(all)
			return all
		}
	}
}

// readFeed reads the owner's from every shard, parents first.
func (r *hotRun) readFeed(reference string) (all []domain.Posting) {
	for to := range domain.ShardID(r.shards) {
		request := call.Feed{OnShard: call.OnShard{To: to}, ParentsCursor: math.MaxUint32, Search: domain.Search{Reference: reference}}
		for more := true; more; {
			request.Limit = pick(r.world, 19, 300)
			page := r.page(new(request))
			all = append(all, page.Postings...)
			request.Cursor = page.Cursor
			more = page.More
		}
	}
	return all
}

func (r *hotRun) page(request call.Request) *domain.Postings {
	answer := r.prober.await(request)
	page, ok := answer.(*domain.Postings)
	r.expect(ok, "%s: %s", describe(request), describe(answer))
	return page
}

// checkStatement wants each committed leg once, in an order that the times allow, with a running balance that ends at the account's.
func (r *hotRun) checkStatement(account domain.AccountID, statement []domain.Posting) {
	unposted := map[domain.PaymentID]*hotPayment{}
	for _, p := range r.payments {
		if p.amountFor(account) != 0 {
			unposted[p.ID] = p
		}
	}
	last, balance, lastSent, run, longestRun := statement[0], int64(opening), time.Duration(0), 0, 0
	r.expect(last.Act != 0 && last.Amount == opening, "account %d begins with %+v", account, last)
	for _, posting := range statement[1:] {
		p := unposted[posting.Payment]
		r.expect(p != nil, "%+v is a repeat, or did not commit", posting)
		delete(unposted, p.ID)
		balance += p.amountFor(account)
		want := domain.Posting{Number: posting.Number, Previous: last.Number, Payment: p.ID, Remittance: p.Terms.Remittance, Account: account, Owner: r.prober.id.Member(),
			Amount: p.amountFor(account), Currency: euro, Period: posting.Period, Balance: domain.SumOf(balance), At: posting.At, SetBack: posting.SetBack}
		r.expect(posting == want && posting.Number > last.Number, "%+v should be %+v", posting, want)
		r.expect(p.told >= lastSent, "%+v follows a payment that was sent after it was told", posting)
		run++
		if posting.Number != last.Number+1 || posting.At != last.At {
			run = 0
		}
		longestRun = max(longestRun, run)
		lastSent = max(lastSent, p.sent)
		last = posting
	}
	read := r.prober.await(&call.GetAccount{OnAccount: call.OnAccount{Account: account}}).(*domain.Account)
	r.expect(len(unposted) == 0 && read.Balance == domain.SumOf(balance), "%+v should have %d, and lacks %d postings", read, balance, len(unposted))
	r.expect(longestRun > packed.PageSize, "account %d had no run longer than %d, which does not cross a page", account, longestRun)
}

type exportedPosting struct {
	Number    uint64   `parquet:"number"`
	Account   uint64   `parquet:"account"`
	Amount    int64    `parquet:"amount"`
	Payment   string   `parquet:"payment,optional"`
	Reference string   `parquet:"reference,optional"`
	Balance   [16]byte `parquet:"balance,decimal(0:38)"`
}

// checkExport exports the segments of one of the account's replicas. They must have the statement, as far as it is sealed.
func (r *hotRun) checkExport(account domain.AccountID, statement []domain.Posting) {
	home := r.topology.ShardOfAccount(account)
	truth := r.oracle.truths[home]
	sealed := truth.Catalogue.Sealed
	r.awaitCollection()
	var got, want []exportedPosting
	done := false
	pick(r.world, r.replicasOf(home)...).post(func(n *node.Replica) {
		for number := range sealed.Number {
			var file bytes.Buffer
			must(n.History.Lender().Read(new(shard.SegmentOn(truth.rows.Memory, number+1)), func(s *segment.Segment) error { return export.Postings(&file, home, s) }))
			all, err := parquet.Read[exportedPosting](bytes.NewReader(file.Bytes()), int64(file.Len()))
			must(err)
			got = append(got, slices.DeleteFunc(all, func(p exportedPosting) bool { return p.Account != uint64(account) })...)
		}
		done = true
	})
	r.expect(r.poll(5*time.Second, func() bool { return done }), "the replica exports nothing")
	for _, p := range statement {
		row := exportedPosting{Number: p.Number, Account: uint64(account), Amount: p.Amount, Reference: p.Remittance.Reference()}
		if p.Act == 0 {
			row.Payment = p.Payment.String()
		}
		_, low := p.Balance.Halves()
		binary.BigEndian.PutUint64(row.Balance[8:], low)
		if p.Number <= sealed.Postings {
			want = append(want, row)
		}
	}
	r.expect(slices.Equal(got, want) && len(want) > 100, "account %d has %d postings in its export, and %d are sealed, or they differ", account, len(got), len(want))
}
