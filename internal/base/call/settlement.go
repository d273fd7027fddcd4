package call

import (
	"cmp"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

type (
	// ClosePeriod is answered with a *domain.Done. It goes to one shard, which tells the rest.
	// A period that is closed stays so, and a late or repeated call is harmless.
	ClosePeriod struct {
		OnShard
		Period domain.Period
	}
	// GetSettlement is answered with a *domain.Settlement. A door sends it to every shard.
	GetSettlement struct {
		OnShard
		Period domain.Period // zero only asks how far the periods have come
		// Member is the only one whose positions are wanted. An operator may name any, or none for
		// all members, and then the page begins with From.
		Member, From domain.MemberID
	}
)

func (r *ClosePeriod) Check(caller domain.TerminalID) *domain.Problem {
	return cmp.Or(operatorsOnly(caller), refuseIf(r.Period == 0, domain.Malformed, "no period is named: they are numbered from 1"))
}

func (r *GetSettlement) Check(caller domain.TerminalID) *domain.Problem {
	r.Member = cmp.Or(r.Member, caller.Member())
	return refuseIf(r.Member != caller.Member() && !caller.Operator(), domain.NotPermitted, "only operators read another member's position: leave the member out")
}

func (r *ClosePeriod) Fields(c *codec.Coder) {
	codec.Uint(c, &r.To)
	codec.Uint(c, &r.Period)
}

func (r *GetSettlement) Fields(c *codec.Coder) {
	codec.Uint(c, &r.To)
	codec.Uint(c, &r.Period)
	codec.Uint(c, &r.Member)
	codec.Uint(c, &r.From)
}
