package client

import (
	"context"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// Freeze makes an account take no new debit. What is held already may still commit, and credits arrive.
// It is for operators, as are Unfreeze, SetFloor, CloseAccount and Reopen. Once one has succeeded, no attempt of an earlier one can take effect.
// While some shard has yet to hear of the account's closing, it takes effect, but its outcome is unknown.
func (c *Client) Freeze(ctx context.Context, account uint64) (Account, error) {
	return c.changeControls(ctx, account, func(r *pb.SetControlsRequest) { r.Frozen = true })
}

// Unfreeze undoes Freeze.
func (c *Client) Unfreeze(ctx context.Context, account uint64) (Account, error) {
	return c.changeControls(ctx, account, func(r *pb.SetControlsRequest) { r.Frozen = false })
}

// SetFloor changes the least that may be available in an account. A floor above what is available now is refused with InsufficientFunds.
func (c *Client) SetFloor(ctx context.Context, account uint64, floor int64) (Account, error) {
	return c.changeControls(ctx, account, func(r *pb.SetControlsRequest) { r.Floor = floor })
}

// CloseAccount makes an account take no new credit, and makes its floor zero. Credits that are on their way still arrive.
// It succeeds once every shard has heard of it: while one is down, it is refused or its outcome is unknown.
// It is Closing until its members have paid all of its money out, and then Closed for good.
// An overdrawn account is refused with InsufficientFunds.
func (c *Client) CloseAccount(ctx context.Context, account uint64) (Account, error) {
	return c.changeControls(ctx, account, func(r *pb.SetControlsRequest) {
		r.Closing = true
		r.Floor = 0
	})
}

// Reopen undoes CloseAccount, unless the account has closed. Its floor stays at zero.
func (c *Client) Reopen(ctx context.Context, account uint64) (Account, error) {
	return c.changeControls(ctx, account, func(r *pb.SetControlsRequest) { r.Closing = false })
}

// changeAccount replaces one of an account's settings. Its read does not wait for a closing, which any shard can hold up.
func (c *Client) changeAccount(ctx context.Context, account uint64, write func(present Account) (Account, error)) (Account, error) {
	read := func() (Account, error) {
		return c.account(ctx, &pb.Request{Body: &pb.Request_GetAccount{GetAccount: &pb.GetAccountRequest{Account: account, ToChange: true}}})
	}
	return replace(read, write)
}

func (c *Client) changeControls(ctx context.Context, account uint64, change func(*pb.SetControlsRequest)) (Account, error) {
	return c.changeAccount(ctx, account, func(present Account) (Account, error) {
		r := &pb.SetControlsRequest{Account: account, Frozen: present.Frozen, Closing: present.Closing, Floor: present.Floor, Replaces: present.ControlsVersion}
		change(r)
		return c.account(ctx, &pb.Request{Body: &pb.Request_SetControls{SetControls: r}})
	})
}

// Restrictions say what a terminal may not do. With any of them, it also cannot change delegates, guards, limits, pools or confinements,
// and may void, raise or capture in part only the holds that it proposed.
type Restrictions struct {
	// Suspended leaves it only reading, releasing, voting no when invited, and cancelling what it proposed, until that is authorised.
	Suspended bool `json:"suspended,omitempty"`
	// ReceiveOnly lets it sign no debit and lease no account.
	ReceiveOnly bool `json:"receive_only,omitempty"`
	// Accounts, unless there are none, are the only ones that it may debit or lease. There may be 16.
	Accounts []uint64 `json:"accounts,omitempty"`
	// Limit, unless it is zero, is the most that all the debits which it signs in one payment may come to. They must be in Currency.
	Limit    int64  `json:"limit,omitempty"`
	Currency string `json:"currency,omitempty"`
	// DailyLimit, unless it is zero, is the most that it may take from each of its Accounts in a day. It needs those, and Currency.
	DailyLimit int64 `json:"daily_limit,omitempty"`
}

// A Confinement is the restrictions of one terminal, or the suspension of a member.
type Confinement struct {
	Restrictions
	Version uint64 `json:"version"`
	// Partial means that the last change did not reach every shard. Make it again.
	Partial bool `json:"partial,omitempty"`
	// SilentShards did not answer, and may have something else.
	SilentShards []uint32 `json:"silent_shards,omitempty"`
}

// Confinement reads what a terminal may not do or, if its Number is 0, whether its member is suspended.
// It is for that member and operators.
func (c *Client) Confinement(ctx context.Context, terminal Terminal) (Confinement, error) {
	return c.confinement(ctx, &pb.Request{Body: &pb.Request_GetConfinement{GetConfinement: &pb.GetConfinementRequest{Terminal: terminal.Proto()}}})
}

// Confine replaces a terminal's restrictions. It is for operators, and the other terminals of the same member that
// are not confined. A payment that oversteps them aborts, but a yes that was given before stands.
//
// It is refused as Malformed if it would free the terminal of its Accounts, its Limit or its DailyLimit. So taking
// away a terminal's last account cannot let it use them all. Give ReceiveOnly to allow no debit, or call Loosen.
// A suspension is not refused for that: the terminal is suspended, and keeps the accounts and limits that it had.
//
// It succeeds once every shard has the change, and then no attempt of an earlier call can take effect.
// While a shard is down, the change takes effect on the others, and the outcome is unknown.
func (c *Client) Confine(ctx context.Context, terminal Terminal, to Restrictions) (Confinement, error) {
	return c.confine(ctx, terminal, to, false)
}

// Loosen is Confine, but lifts whatever the restrictions leave out. With none, it lifts them all.
func (c *Client) Loosen(ctx context.Context, terminal Terminal, to Restrictions) (Confinement, error) {
	return c.confine(ctx, terminal, to, true)
}

func (c *Client) confine(ctx context.Context, terminal Terminal, to Restrictions, lift bool) (set Confinement, _ error) {
	if to.Accounts != nil && len(to.Accounts) == 0 && !to.ReceiveOnly {
		return set, refusal(Malformed, "the list of accounts is empty, which would restrict nothing: give ReceiveOnly to allow no debit, or leave the list nil")
	}
	restrictions := &pb.Restrictions{Suspended: to.Suspended, ReceiveOnly: to.ReceiveOnly, Accounts: to.Accounts, Limit: to.Limit, Currency: to.Currency, DailyLimit: to.DailyLimit}
	err := replaceEverywhere(func() (uint64, bool, error) {
		present, err := c.Confinement(ctx, terminal)
		return present.Version, len(present.SilentShards) == 0, err
	}, func(replaces uint64) (err error) {
		set, err = c.confinement(ctx, &pb.Request{Body: &pb.Request_SetConfinement{
			SetConfinement: &pb.SetConfinementRequest{Terminal: terminal.Proto(), Restrictions: restrictions, Replaces: replaces, Lift: lift}}})
		return err
	})
	return set, err
}

// Suspend stops all of a member's terminals from agreeing to payments, leasing and changing settings, and its accounts from
// taking new debits. They still take credits. It is for operators, and reaches the shards as Confine does.
func (c *Client) Suspend(ctx context.Context, member uint32) error {
	_, err := c.Confine(ctx, Terminal{Member: member}, Restrictions{Suspended: true})
	return err
}

// Resume undoes Suspend. Each terminal keeps its own restrictions.
func (c *Client) Resume(ctx context.Context, member uint32) error {
	_, err := c.Confine(ctx, Terminal{Member: member}, Restrictions{})
	return err
}

func (c *Client) confinement(ctx context.Context, request *pb.Request) (Confinement, error) {
	response, err := c.Do(ctx, request)
	m := response.GetConfinement()
	r := m.GetRestrictions()
	return Confinement{
		Restrictions: Restrictions{Suspended: r.GetSuspended(), ReceiveOnly: r.GetReceiveOnly(), Accounts: r.GetAccounts(), Limit: r.GetLimit(), Currency: r.GetCurrency(), DailyLimit: r.GetDailyLimit()},
		Version:      m.GetVersion(), Partial: m.GetPartial(), SilentShards: m.GetSilentShards(),
	}, err
}
