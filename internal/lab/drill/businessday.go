package drill

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	rand "github.com/tollgate-clearing/tollgate/internal/base/randtest"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// The members of a business day: the network that takes fees, then the banks, then the shops.
const (
	network      = ownMember + 1
	firstBank    = network + 1
	firstShop    = firstBank + banks
	banks, shops = 3, 5
)

// businessDay has banks and shops do all that a clearing network is for, beside the load and its liars, under the
// faults of chaos. It settles twice while they trade, and once more when all have stopped. Then it reconciles the books,
// and rebuilds them from the stream of changes.
// Last, the cluster is restored from its logs, and they do it all again.
func businessDay(r *run) {
	w := r.workload()
	w.Size.Shards = sized(r, 4, w.Size.Shards)
	w.Size.Terminals = sized(r, 60, 2000)
	w.SetAccounts(sized(r, 20_000, 200_000))
	w.SetRate(cmp.Or(r.Rate, sized(r, 100.0, 2000)))
	w.Liars.Terminals = 0.2
	r.start(w, localcluster.Options{Partitionable: true, Backups: clusterfile.Backups{Address: r.backupFolder()}}, 0)

	d := &day{run: r, enroller: r.cluster.Folder, done: map[deed]int{}, books: books{owners: map[uint64]uint32{}, committed: map[client.PaymentID]booking{}}}
	d.operator = d.enrol(identity.Operator(2))
	d.setUpShops(sized(r, 6, 48))
	d.followChanges()
	closeShops := d.openShops()

	d.trade(func() {})
	d.settleWithoutALeader()
	d.trade(func() {
		r.must(r.cluster.RotateAuthority(r.ctx))
		r.say("the authority is rotated, and the old one retired")
		d.did(rotation)
	})
	d.settleWithoutALeader()
	d.awaitEveryDeed(d.tally())
	closeShops()

	result := r.finishLoad()
	for _, told := range result.Lies {
		r.count(told)
		d.done[lie] += told
	}
	d.reconnect()
	d.settle()
	d.reconcile(w.Size.Members, result.Committed)
	d.rebuildFromChanges(result.Committed)
	r.auditHealed()

	d.throughARestore()
	before := d.tally()
	closeShops = d.openShops()
	d.awaitEveryDeed(before)
	closeShops()
	d.rebuildFromChanges(0)
	d.reconcileRestored()
	r.auditHealed()

	r.figure(string(failedByLostGateway), float64(d.done[failedByLostGateway]))
	for _, deed := range slices.Concat(counterDeeds, wholeDayDeeds) {
		r.figure(string(deed), float64(d.done[deed]))
		if d.done[deed] == 0 {
			r.must(fmt.Errorf("there were no %s, so they were not tested", deed))
		}
	}
}

// A deed is something that the day must do. It is named by the figure that counts it.
type deed string

const (
	sale                 deed = "sales"
	refund               deed = "refunds"
	authorisation        deed = "authorisations"
	fullCapture          deed = "full_captures"
	partialCapture       deed = "partial_captures"
	void                 deed = "voids"
	lapse                deed = "lapses"
	withdrawalRefused    deed = "withdrawals_refused"
	freeze               deed = "freezes"
	confinement          deed = "confinements"
	closing              deed = "closings"
	receiptVerified      deed = "receipts_verified"
	forgeryRefused       deed = "forged_receipts_refused"
	saleThroughABank     deed = "sales_through_banks"
	gatewayKilled        deed = "gateways_killed"
	excessRefundRefused  deed = "excess_refunds_refused"
	strayRefundRefused   deed = "stray_refunds_refused"
	overLimitRefused     deed = "over_limit_refused"
	tillOverLimitRefused deed = "tills_over_limit_refused"
	missingFeeRefused    deed = "missing_fees_refused"
	raise                deed = "raises"
	furtherCapture       deed = "further_captures"
	excessDrawRefused    deed = "excess_draws_refused"
	secondPaymentRefused deed = "second_payments_refused"
	unaskedCreditRefused deed = "unasked_credits_refused"
	declineWithACode     deed = "declines_with_codes"
	screenedCredit       deed = "screened_credits"
	// failedByLostGateway must never be done.
	failedByLostGateway deed = "failed_by_lost_gateway"

	settlement         deed = "settlements"
	rotation           deed = "rotations"
	ruleRestored       deed = "rules_kept_through_a_restore"
	lie                deed = "lies"
	oldReceiptVerified deed = "receipts_verified_after_rotation"
)

var (
	// Each of these is done in every period.
	counterDeeds = []deed{sale, refund, authorisation, fullCapture, partialCapture, void, lapse, withdrawalRefused, freeze, confinement, closing, receiptVerified, forgeryRefused,
		saleThroughABank, gatewayKilled, excessRefundRefused, strayRefundRefused, overLimitRefused, tillOverLimitRefused, missingFeeRefused, raise, furtherCapture, excessDrawRefused, secondPaymentRefused,
		unaskedCreditRefused, declineWithACode, screenedCredit}
	wholeDayDeeds = []deed{settlement, rotation, ruleRestored, lie, oldReceiptVerified}
)

// A day is a business day in progress.
type day struct {
	*run
	books
	operator *client.Client
	offices  [banks]*bankOffice
	counters []*counter
	// enroller has the terminals' credentials, which outlast a restore.
	enroller   *provision.Folder
	unrecorded bool
	// changes is the file of the stream, and killReader is nil until something adds to it.
	changes    string
	killReader func()

	doneMu sync.Mutex
	done   map[deed]int
}

func (d *day) did(what deed) {
	d.doneMu.Lock()
	defer d.doneMu.Unlock()
	d.done[what]++
}

func (d *day) tally() map[deed]int {
	d.doneMu.Lock()
	defer d.doneMu.Unlock()
	return maps.Clone(d.done)
}

func (d *day) awaitEveryDeed(since map[deed]int) {
	d.must(localcluster.Poll(d.ctx, func() error {
		now := d.tally()
		for _, deed := range counterDeeds {
			if now[deed] == since[deed] {
				return fmt.Errorf("there are no new %s", deed)
			}
		}
		return nil
	}))
}

// trade deals one period's faults, with something else going on meanwhile.
func (d *day) trade(meanwhile func()) {
	before := d.tally()
	finished := d.spawn(meanwhile)
	d.strikeFor(sized(d.run, 6*time.Second, 40*time.Second), sized(d.run, 2, 4))
	finished()
	d.followChanges()
	d.awaitEveryDeed(before)
}

// settleWithoutALeader keeps the shards in different periods for as long as an election takes.
func (d *day) settleWithoutALeader() {
	leader := d.leader(pick(d.shards()))
	d.cluster.Kill(leader)
	d.inject("server %d, a leader, is killed as the period closes", leader)
	d.settle()
	d.must(d.cluster.Restart(leader))
	d.ready()
}

// setUpShops makes n counters.
func (d *day) setUpShops(n int) {
	currencies := []string{"EUR", "JPY"}
	fees := map[string]uint64{}
	var demands client.Demands
	for _, currency := range currencies {
		fees[currency] = d.openAccount(network, currency, 0)
		demands.Fees = append(demands.Fees, client.Fee{Currency: currency, Account: fees[currency], Fixed: fee})
	}
	_, err := d.operator.Require(d.ctx, uint32(network), demands)
	d.must(err)
	for i := range d.offices {
		d.offices[i] = d.openOffice(firstBank + domain.MemberID(i))
	}
	d.counters = make([]*counter, n)
	d.each(n, 8, func(i int) {
		currency := currencies[i%len(currencies)]
		d.counters[i] = d.newCounter(i, currency, fees[currency])
	})
}

// openShops sets the counters to work, until the function that it returns is called. Each then checks its receipts again.
func (d *day) openShops() (closeShops func()) {
	var stop atomic.Bool
	stopped := d.crowd(len(d.counters), func(i int) {
		for turn := i; !stop.Load(); turn++ {
			d.counters[i].serve(counterStories[turn%len(counterStories)])
			d.sleep(rand.N(50 * time.Millisecond))
		}
		d.counters[i].verifyAgain()
	})
	return func() { stop.Store(true); stopped() }
}

// enrol connects a recorded client that reads its credentials from a folder, as a real one does, and so follows the rotation.
func (d *day) enrol(id identity.Identity) *client.Client {
	d.must(d.cluster.Enrol(id))
	return d.dial(d.enrolled(id.Terminal))
}

func (d *day) enrolled(id domain.TerminalID) client.Config {
	credentials, err := client.LoadCredentials(d.enroller.TerminalDir(id))
	d.must(err)
	config := client.Config{Servers: d.doorsFor(identity.Terminal(id)), TLS: credentials}
	if !d.unrecorded {
		config.Observer = d.history().Observer(name(id).Proto())
	}
	return config
}

func idOf(c *client.Client) domain.TerminalID {
	return domain.Terminal(domain.MemberID(c.Self().Member), c.Self().Number)
}

// connect is for a client that comes after the history has been checked.
func (d *day) connect(id identity.Identity) *client.Client {
	credentials, err := d.cluster.Authority.Issue(id)
	d.must(err)
	return d.dial(client.Config{Servers: d.doorsFor(id), TLS: credentials.ClientTLS()})
}

func (d *day) openAccount(owner domain.MemberID, currency string, balance int64) uint64 {
	d.run.mu.Lock()
	account := ownAccount + d.opened
	d.opened++
	d.run.mu.Unlock()

	ctx, cancel := context.WithTimeout(d.ctx, patience)
	defer cancel()
	d.must(d.operator.OpenAccounts(ctx, client.AccountRun{First: account, Count: 1, Owner: uint32(owner), Currency: currency, OpeningBalance: balance}))
	d.history().Opened(&pb.AccountRun{First: account, Count: 1, Owner: uint32(owner), Currency: currency, OpeningBalance: balance})
	d.noteOwner(account, owner)
	return account
}
