package client

import (
	"context"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A RefundTotal is what one payer of a sale has been given back.
type RefundTotal struct {
	Account  uint64 `json:"account"`
	Currency string `json:"currency"`
	Charged  int64  `json:"charged"`
	// Refunded is the sum of the refunds that have committed, and Count their number.
	Refunded int64  `json:"refunded"`
	Count    uint64 `json:"count"`
	// Latest are the last 16 of them, oldest first.
	Latest []Refund `json:"latest,omitempty"`
}

// A Refund is a payment that gave part of a sale back.
type Refund struct {
	ID     PaymentID `json:"id"`
	Amount int64     `json:"amount"`
}

// Refunds returns a total for each account that a sale charged, or none unless it has committed.
// It is for whoever may read the sale. To make a refund, set [Terms.Refunds].
func (c *Client) Refunds(ctx context.Context, sale PaymentID) ([]RefundTotal, error) {
	response, err := c.Do(ctx, &pb.Request{Body: &pb.Request_GetRefunds{GetRefunds: &pb.GetRefundsRequest{Id: sale.Proto()}}})
	return each(response.GetRefunds().GetTotals(), func(t *pb.RefundTotal) RefundTotal {
		latest := each(t.Latest, func(r *pb.Refund) Refund { return Refund{idFrom(r.Id), r.Amount} })
		return RefundTotal{Account: t.Account, Currency: t.Currency, Charged: t.Charged, Refunded: t.Refunded, Count: t.Count, Latest: latest}
	}), err
}

// SetDailyLimit replaces the most that an account's debits may come to in a day. Zero is refused. The owner and the operators
// each have their own, and the lower holds. A debit beyond it aborts as OverLimit. Debits count only while there is a limit.
// Once it has succeeded, no attempt of an earlier call can take effect.
func (c *Client) SetDailyLimit(ctx context.Context, account uint64, limit int64) (Account, error) {
	return c.setDailyLimit(ctx, account, limit, false)
}

// LiftDailyLimit undoes SetDailyLimit. An owner lifts only its own limit, and an operator only the operators'.
func (c *Client) LiftDailyLimit(ctx context.Context, account uint64) (Account, error) {
	return c.setDailyLimit(ctx, account, 0, true)
}

func (c *Client) setDailyLimit(ctx context.Context, account uint64, limit int64, lift bool) (Account, error) {
	return c.changeAccount(ctx, account, func(present Account) (Account, error) {
		r := &pb.SetDailyLimitRequest{Account: account, Limit: limit, Replaces: present.DailyLimitVersion, Lift: lift}
		if c.Self().Member == 0 {
			r.Replaces = present.OperatorDailyLimitVersion
		}
		return c.account(ctx, &pb.Request{Body: &pb.Request_SetDailyLimit{SetDailyLimit: r}})
	})
}

// Demands are what operators require of each payment that a member proposes or signs a debit of, or that debits
// an account which it owns. One that falls short aborts as RequirementUnmet.
type Demands struct {
	// Voter, if set, must be a party. It may be a whole [Member].
	Voter Terminal `json:"voter,omitzero"`
	// Fees, if there are any, have each currency that a payment may move. Refunds pay none.
	Fees []Fee `json:"fees,omitempty"`
}

// A Fee is the least that a payment must credit to an account: a fixed amount, plus a share of each debit, rounded up.
type Fee struct {
	Currency string `json:"currency"`
	Account  uint64 `json:"account,omitempty"`
	Fixed    int64  `json:"fixed,omitempty"`
	// BasisPoints is the share, in hundredths of a percent.
	BasisPoints uint32 `json:"basis_points,omitempty"`
}

// A Requirement is one member's demands, as the shards have them. The other fields are as in a [Confinement].
type Requirement struct {
	Member uint32 `json:"member"`
	Demands
	Version      uint32   `json:"version"`
	Partial      bool     `json:"partial,omitempty"`
	SilentShards []uint32 `json:"silent_shards,omitempty"`
}

// Requirement reads what is required of a member, or of the caller's if that is zero. It is for that member and operators.
func (c *Client) Requirement(ctx context.Context, member uint32) (Requirement, error) {
	return c.requirement(ctx, &pb.Request{Body: &pb.Request_GetRequirement{GetRequirement: &pb.GetRequirementRequest{Member: member}}})
}

// Require replaces what is required of a member. It is for operators, and reaches the shards as Confine does.
// What is authorised already can still be captured.
func (c *Client) Require(ctx context.Context, member uint32, demands Demands) (set Requirement, _ error) {
	fees := each(demands.Fees, func(f Fee) *pb.Fee {
		return &pb.Fee{Currency: f.Currency, Account: f.Account, Fixed: f.Fixed, BasisPoints: f.BasisPoints}
	})
	err := replaceEverywhere(func() (uint32, bool, error) {
		present, err := c.Requirement(ctx, member)
		return present.Version, len(present.SilentShards) == 0, err
	}, func(replaces uint32) (err error) {
		set, err = c.requirement(ctx, &pb.Request{Body: &pb.Request_SetRequirement{
			SetRequirement: &pb.SetRequirementRequest{Member: member, Voter: demands.Voter.Proto(), Fees: fees, Replaces: replaces}}})
		return err
	})
	return set, err
}

func (c *Client) requirement(ctx context.Context, request *pb.Request) (Requirement, error) {
	response, err := c.Do(ctx, request)
	m := response.GetRequirement()
	fees := each(m.GetFees(), func(f *pb.Fee) Fee { return Fee{f.Currency, f.Account, f.Fixed, f.BasisPoints} })
	return Requirement{m.GetMember(), Demands{terminalFrom(m.GetVoter()), fees}, m.GetVersion(), m.GetPartial(), m.GetSilentShards()}, err
}
