package drill

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
)

// keepsakes are what a member has from before any split: ids, holds, tokens, and places in its feed.
type keepsakes struct {
	*run
	member  *client.Client
	window  time.Duration // in which an id must arrive
	kept    []keepsake
	expired []client.PaymentID
	// One feed is followed throughout. The other's cursor is stored, and used again at the end.
	followed, stored fed
	stopFollowing    func()
}

type keepsake struct {
	account    uint64
	paid, held client.PaymentID
	token      uint64
}

// keepsakesPerShard puts some on both halves of every shard.
const keepsakesPerShard = 12

func (r *run) newKeepsakes(member *client.Client, window time.Duration) *keepsakes {
	k := &keepsakes{run: r, member: member, window: window}
	following, cancel := context.WithCancel(r.ctx)
	wait := r.spawn(func() {
		for page, err := range member.Follow(following, "") {
			if following.Err() != nil {
				return
			}
			r.must(err)
			k.followed.take(page)
		}
	})
	k.stopFollowing = func() { cancel(); wait() }

	_, byShard := r.openUnrecorded(ownMember, keepsakesPerShard)
	accounts := slices.Concat(byShard...)
	for i, account := range accounts {
		terms := client.Transfer(account, accounts[(i+len(accounts)/3)%len(accounts)], 5, workload.Currency)
		hold := terms
		hold.CaptureWithin = 30 * 24 * time.Hour
		token := k.nextToken(account)
		k.kept = append(k.kept, keepsake{account, k.pay(terms, client.Committed), k.pay(hold, client.Authorised), token})
	}
	k.catchUp(&k.stored)
	return k
}

// pay returns the id of a payment that has reached the wanted state. On a slow cluster an id may outgrow the window before it
// arrives. That one is kept too, since it must stay expired, and the payment is made with a new id, as the API says.
func (k *keepsakes) pay(terms client.Terms, want client.State) client.PaymentID {
	for began := time.Now(); ; {
		id := k.member.NewID(terms)
		payment, err := k.member.Pay(k.ctx, id, terms)
		k.must(err)
		age := time.Duration(k.member.Time()-id.Time) * time.Millisecond
		switch {
		case payment.State == want:
			return id
		case payment.Reason == client.Expired && age >= k.window && time.Since(began) < patience:
			k.say("%v arrived too late, and was answered after %v", id, age)
			k.expired = append(k.expired, id)
		default:
			k.must(fmt.Errorf("before any split, %v is %v (%v) after %v", id, payment.State, payment.Reason, age))
		}
	}
}

func (k *keepsakes) nextToken(account uint64) uint64 {
	lease, err := k.member.Acquire(k.ctx, client.Resource{Account: account}, client.LeaseOptions{})
	k.must(err)
	k.must(lease.Release(k.ctx))
	return lease.Token
}

// check needs the member's other payments to have ended.
func (k *keepsakes) check() {
	for _, one := range k.kept {
		if payment, err := k.member.Status(k.ctx, one.paid); !payment.Committed() {
			k.violate("%v committed before the splits, and is now %v (%v)", one.paid, payment.State, err)
		}
		if payment, err := k.member.Capture(k.ctx, one.held); !payment.Committed() {
			k.violate("%v was authorised before the splits, and capturing it gives %v (%v)", one.held, payment.State, err)
		}
		if token := k.nextToken(one.account); token <= one.token {
			k.violate("account %d had token %d before the splits, and now has %d", one.account, one.token, token)
		}
	}
	for _, id := range k.expired {
		if payment, err := k.member.Status(k.ctx, id); payment.Reason != client.Expired {
			k.violate("%v expired before the splits, and is now %v (%v)", id, payment.State, err)
		}
	}
	k.stopFollowing()
	k.checkFeed("followed", &k.followed)
	k.checkFeed("resumed", &k.stored)
	k.figure("postings_fed", float64(len(k.followed.postings)))
}

// fed is what a feed has given.
type fed struct {
	cursor   string
	postings []client.Posting
}

func (f *fed) take(page client.Page) {
	f.cursor = page.Cursor
	f.postings = append(f.postings, page.Postings...)
}

func (k *keepsakes) catchUp(f *fed) {
	for more := true; more; {
		page, err := k.member.Feed(k.ctx, f.cursor, 0)
		k.must(err)
		f.take(page)
		more = page.More
	}
}

// checkFeed sees that no posting came twice, and that they add up to the balances.
func (k *keepsakes) checkFeed(which string, f *fed) {
	unexplained := map[uint64]int64{}
	for account, err := range k.member.Accounts(k.ctx, 0) {
		k.must(err)
		unexplained[account.ID] += account.Balance.Int64()
	}
	k.catchUp(f)
	seen := map[client.Posting]bool{}
	for _, p := range f.postings {
		key := client.Posting{Account: p.Account, Payment: p.Payment}
		if seen[key] {
			k.violate("the %s feed gave account %d's posting of %v twice", which, p.Account, p.Payment)
		}
		seen[key] = true
		unexplained[p.Account] -= p.Amount
	}
	for account, amount := range unexplained {
		if amount != 0 {
			k.violate("the %s feed leaves %d of account %d's balance unexplained", which, amount, account)
		}
	}
}
