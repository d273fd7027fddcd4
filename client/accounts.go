package client

import (
	"context"
	"errors"
	"iter"
	"math/big"
	"slices"
	"time"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// An Account is a balance in one currency. Balances have 128 bits.
type Account struct {
	ID    uint64 `json:"id"`
	Owner uint32 `json:"owner"`
	// Delegates are further members that may debit, lease and read it.
	Delegates []uint32 `json:"delegates,omitempty"`
	// DelegatesVersion counts the times that they have been set.
	DelegatesVersion uint32 `json:"delegates_version,omitempty"`
	Currency         string `json:"currency"`
	// Floor is the least that Available may be.
	Floor   int64    `json:"floor"`
	Balance *big.Int `json:"balance"`
	// Held and Incoming are the debits and credits that are not yet decided.
	Held      *big.Int `json:"held"`
	Incoming  *big.Int `json:"incoming"`
	Available *big.Int `json:"available"`
	// A frozen account takes no new debit, and one that is closing no new credit. One that is closed is closing too.
	Frozen  bool `json:"frozen,omitempty"`
	Closing bool `json:"closing,omitempty"`
	Closed  bool `json:"closed,omitempty"`
	// ControlsVersion counts the times that Frozen, Closing and Floor have been set.
	ControlsVersion uint32 `json:"controls_version,omitempty"`
	// Guarded means that only its owner's and delegates' authorisations may credit it. GuardVersion counts the times that this has been set.
	Guarded      bool   `json:"guarded,omitempty"`
	GuardVersion uint32 `json:"guard_version,omitempty"`
	// Screened means that its owner votes on its credits: see [Client.Screen]. ScreeningVersion counts the times that this has been set.
	Screened         bool   `json:"screened,omitempty"`
	ScreeningVersion uint32 `json:"screening_version,omitempty"`
	// DailyLimit is the owner's, and OperatorDailyLimit the operators'. Zero is none. Each version counts the times that its limit has been set.
	DailyLimit                int64  `json:"daily_limit,omitempty"`
	DailyLimitVersion         uint32 `json:"daily_limit_version,omitempty"`
	OperatorDailyLimit        int64  `json:"operator_daily_limit,omitempty"`
	OperatorDailyLimitVersion uint32 `json:"operator_daily_limit_version,omitempty"`
	// SpentToday is what has counted towards them.
	SpentToday int64 `json:"spent_today,omitempty"`
}

// A Posting is one committed leg, or an opening balance. Its shard and number identify it.
type Posting struct {
	Shard    uint32    `json:"shard"`
	Number   uint64    `json:"number"`
	Payment  PaymentID `json:"payment,omitzero"` // zero for an opening balance
	Account  uint64    `json:"account"`
	Amount   int64     `json:"amount"`
	Currency string    `json:"currency"`
	// Balance is the account's, after this posting.
	Balance *big.Int  `json:"balance"`
	Posted  time.Time `json:"posted"`
	// Act is, for an opening balance, the number on its shard of the operator's act that opened the account.
	Act uint64 `json:"act,omitempty"`
	// These are from the payment's terms.
	Reference string    `json:"reference,omitempty"`
	Refunds   PaymentID `json:"refunds,omitzero"`
	DrawsOn   PaymentID `json:"draws_on,omitzero"`
	// Period is the period of settlement that the payment is in.
	Period uint32 `json:"period,omitempty"`
	// Terms are the payment's, from [Client.FeedWithTerms] and [Client.FollowWithTerms]. After a partial capture, Amount is less than its leg's.
	Terms *Terms `json:"terms,omitempty"`
}

// A Page is part of a statement or of the feed.
type Page struct {
	Postings []Posting `json:"postings"`
	// Cursor asks for the next page.
	Cursor string `json:"cursor"`
	// More says that there is more to read now, even if this page is empty.
	More bool `json:"more"`

	slow bool // it is long, and took over slowPage to come
}

// Account reads an account.
func (c *Client) Account(ctx context.Context, account uint64) (Account, error) {
	return c.account(ctx, &pb.Request{Body: &pb.Request_GetAccount{GetAccount: &pb.GetAccountRequest{Account: account}}})
}

// Accounts yields those that a member owns or is a delegate of, in no useful order. Zero means the caller's
// member or, for an operator, every account. If a page cannot be read, it yields an error last.
//
// Anyone can make a member the delegate of an account. So look at Owner before taking a credit there for the member's own.
func (c *Client) Accounts(ctx context.Context, member uint32) iter.Seq2[Account, error] {
	return func(yield func(Account, error) bool) {
		for page := (&pb.AccountPage{More: true}); page.More; {
			response, err := c.doPage(ctx, &pb.Request{Body: &pb.Request_ListAccounts{ListAccounts: &pb.ListAccountsRequest{Member: member, Cursor: page.Cursor}}})
			if err != nil {
				yield(Account{}, err)
				return
			}
			page = response.GetAccounts()
			for _, a := range page.Accounts {
				if !yield(accountFrom(a), nil) {
					return
				}
			}
		}
	}
}

// SetDelegates replaces the members that may use an account besides its owner.
// Once it has succeeded, no attempt of an earlier call can take effect.
func (c *Client) SetDelegates(ctx context.Context, account uint64, delegates ...uint32) (Account, error) {
	return c.changeAccount(ctx, account, func(present Account) (Account, error) {
		return c.account(ctx, &pb.Request{Body: &pb.Request_SetDelegates{
			SetDelegates: &pb.SetDelegatesRequest{Account: account, Delegates: delegates, Replaces: present.DelegatesVersion}}})
	})
}

// Guard makes a new authorisation that credits an account abort as NotPermitted, unless the account's owner or a delegate proposes it.
// So no stranger can keep the account from closing for weeks. Anyone can still pay it outright, and what is incoming already can still be captured.
// It is for the owner and operators, as is Unguard. Once either has succeeded, no attempt of an earlier call can take effect.
func (c *Client) Guard(ctx context.Context, account uint64) (Account, error) {
	return c.setGuard(ctx, account, true)
}

// Unguard undoes Guard.
func (c *Client) Unguard(ctx context.Context, account uint64) (Account, error) {
	return c.setGuard(ctx, account, false)
}

// Screen makes a new payment that credits an account abort as RequirementUnmet, unless the account's owner proposes it or, as a whole [Member],
// is a voter or a signer. It needs every shard. It is for the owner and operators, as is Unscreen.
func (c *Client) Screen(ctx context.Context, account uint64) (Account, error) {
	return c.setScreening(ctx, account, true)
}

// Unscreen undoes Screen.
func (c *Client) Unscreen(ctx context.Context, account uint64) (Account, error) {
	return c.setScreening(ctx, account, false)
}

func (c *Client) setScreening(ctx context.Context, account uint64, screened bool) (Account, error) {
	return c.changeAccount(ctx, account, func(present Account) (Account, error) {
		return c.account(ctx, &pb.Request{Body: &pb.Request_SetScreening{
			SetScreening: &pb.SetScreeningRequest{Account: account, Screened: screened, Replaces: present.ScreeningVersion}}})
	})
}

func (c *Client) setGuard(ctx context.Context, account uint64, guarded bool) (Account, error) {
	return c.changeAccount(ctx, account, func(present Account) (Account, error) {
		return c.account(ctx, &pb.Request{Body: &pb.Request_SetGuard{
			SetGuard: &pb.SetGuardRequest{Account: account, Guarded: guarded, Replaces: present.GuardVersion}}})
	})
}

// Statement reads a page of an account's postings, newest first. The first
// page's cursor is empty. A limit of zero means the most, which is 200.
func (c *Client) Statement(ctx context.Context, account uint64, cursor string, limit uint32) (Page, error) {
	return c.StatementBetween(ctx, account, time.Time{}, time.Time{}, cursor, limit)
}

// StatementBetween is Statement for the postings that are dated at or after from, and before until. A zero time
// leaves that end open. Give the same times for every page. The first pages may be empty, and say More.
//
// If a server's clock has been set back, the statement still has exactly the postings whose dates are in the
// range, in the reverse of the order in which they were made. So a posting's balance may not follow from the next one's.
func (c *Client) StatementBetween(ctx context.Context, account uint64, from, until time.Time, cursor string, limit uint32) (Page, error) {
	return c.page(ctx, &pb.Request{Body: &pb.Request_Statement{
		Statement: &pb.StatementRequest{Account: account, Cursor: cursor, Limit: limit, FromUs: dateBound(from), UntilUs: dateBound(until)}}})
}

// Find yields an account's postings that have a reference, newest first, and an error last if a page cannot be read.
// The cluster looks through the statement between the two times, which are as for StatementBetween. So give them if the account is busy.
func (c *Client) Find(ctx context.Context, account uint64, reference string, from, until time.Time) iter.Seq2[Posting, error] {
	return func(yield func(Posting, error) bool) {
		if reference == "" {
			yield(Posting{}, refusal(Malformed, "the reference is empty: give the one to look for"))
			return
		}
		for page := (Page{More: true}); page.More; {
			var err error
			page, err = c.page(ctx, &pb.Request{Body: &pb.Request_Statement{Statement: &pb.StatementRequest{
				Account: account, Reference: reference, Cursor: page.Cursor, FromUs: dateBound(from), UntilUs: dateBound(until)}}})
			if err != nil {
				yield(Posting{}, err)
				return
			}
			for _, p := range page.Postings {
				if !yield(p, nil) {
					return
				}
			}
		}
	}
}

// dateBound keeps a time from before 1970 from being taken for none.
func dateBound(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return max(t.UnixMicro(), 1)
}

// NextLimit returns a limit for the feed's next page: twice what this one has, or half if it was slow to come. So a reader
// that is behind soon gets pages as long as its line allows, and one that is not is never charged for them.
func (p Page) NextLimit() uint32 {
	if p.slow {
		return uint32(max(len(p.Postings)/2, usualPage))
	}
	return uint32(max(2*len(p.Postings), usualPage))
}

// slowPage is well within the time after which a door hangs up on a stream that takes nothing more.
const usualPage, slowPage = 200, time.Second

// Feed reads a page of the postings of all the member's accounts, oldest first
// on each shard. A cursor is good for ever, unless a restore loses its postings: store it with what was read.
// A limit of zero means 200, and the most is 4,000. [Page.NextLimit] chooses one.
func (c *Client) Feed(ctx context.Context, cursor string, limit uint32) (Page, error) {
	return c.page(ctx, &pb.Request{Body: &pb.Request_Feed{Feed: &pb.FeedRequest{Cursor: cursor, Limit: limit}}})
}

// FeedWithTerms is Feed, and gives each posting its payment's terms. A page has at most 200 postings. Either takes the other's cursors.
func (c *Client) FeedWithTerms(ctx context.Context, cursor string) (Page, error) {
	return c.page(ctx, &pb.Request{Body: &pb.Request_Feed{Feed: &pb.FeedRequest{Cursor: cursor, Terms: true}}})
}

// Follow yields the pages of the feed that have postings, from a cursor on, and waits for more as they are posted on
// any shard. No posting is missed or repeated, whichever servers fail. It reads no faster than the pages are taken.
// It yields an error last, when the context ends or it is refused for a lasting reason.
func (c *Client) Follow(ctx context.Context, cursor string) iter.Seq2[Page, error] {
	return c.follow(ctx, cursor, false)
}

// FollowWithTerms is Follow, with the pages of FeedWithTerms.
func (c *Client) FollowWithTerms(ctx context.Context, cursor string) iter.Seq2[Page, error] {
	return c.follow(ctx, cursor, true)
}

func (c *Client) follow(ctx context.Context, cursor string, terms bool) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		request := &pb.FeedRequest{Cursor: cursor, Wait: true, Terms: terms}
		for {
			page, err := c.page(ctx, &pb.Request{Body: &pb.Request_Feed{Feed: request}})
			if err != nil {
				yield(Page{}, err)
				return
			}
			if len(page.Postings) > 0 && !yield(page, nil) {
				return
			}
			request = &pb.FeedRequest{Cursor: page.Cursor, Limit: page.NextLimit(), Wait: true, Terms: terms}
		}
	}
}

func (c *Client) account(ctx context.Context, request *pb.Request) (Account, error) {
	response, err := c.Do(ctx, request)
	if err != nil {
		return Account{}, err
	}
	return accountFrom(response.GetAccount()), nil
}

func accountFrom(a *pb.Account) Account {
	return Account{
		ID:               a.GetId(),
		Owner:            a.GetOwner(),
		Delegates:        a.GetDelegates(),
		DelegatesVersion: a.GetDelegatesVersion(),
		Currency:         a.GetCurrency(),
		Floor:            a.GetFloor(),
		Balance:          decimal(a.GetBalance()),
		Held:             decimal(a.GetHeld()),
		Incoming:         decimal(a.GetIncoming()),
		Available:        decimal(a.GetAvailable()),
		Frozen:           a.GetFrozen(),
		Closing:          a.GetClosing(),
		Closed:           a.GetClosed(),
		ControlsVersion:  a.GetControlsVersion(),
		Guarded:          a.GetGuarded(),
		GuardVersion:     a.GetGuardVersion(),
		Screened:         a.GetScreened(),
		ScreeningVersion: a.GetScreeningVersion(),

		DailyLimit:                a.GetDailyLimit(),
		DailyLimitVersion:         a.GetDailyLimitVersion(),
		OperatorDailyLimit:        a.GetOperatorDailyLimit(),
		OperatorDailyLimitVersion: a.GetOperatorDailyLimitVersion(),
		SpentToday:                a.GetSpentToday(),
	}
}

func (c *Client) page(ctx context.Context, request *pb.Request) (Page, error) {
	began := time.Now()
	response, err := c.doPage(ctx, request)
	page := response.GetPostings()
	lacksTerms := func(p *pb.Posting) bool { return p.Payment != nil && p.Terms == nil }
	if request.GetFeed().GetTerms() && slices.ContainsFunc(page.GetPostings(), lacksTerms) {
		return Page{}, errors.New("a server of an earlier release gave postings without their terms: ask again once every server has been upgraded")
	}
	slow := len(page.GetPostings()) >= usualPage && time.Since(began) > slowPage
	return Page{Postings: each(page.GetPostings(), postingFrom), Cursor: page.GetCursor(), More: page.GetMore(), slow: slow}, err
}

func postingFrom(p *pb.Posting) Posting {
	var terms *Terms
	if p.Terms != nil {
		terms = new(termsFrom(p.Terms))
	}
	return Posting{
		Terms:     terms,
		Shard:     p.Shard,
		Number:    p.Number,
		Payment:   idFrom(p.Payment),
		Account:   p.Account,
		Amount:    p.Amount,
		Currency:  p.Currency,
		Balance:   decimal(p.Balance),
		Posted:    timeFrom(p.PostedAtUs),
		Act:       p.Act,
		Reference: p.Reference,
		Refunds:   idFrom(p.Refunds),
		DrawsOn:   idFrom(p.DrawsOn),
		Period:    p.Period,
	}
}

// decimal reads a balance. Servers are trusted to write digits.
func decimal(s string) *big.Int {
	n := new(big.Int)
	n.SetString(s, 10)
	return n
}
