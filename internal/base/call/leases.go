package call

import (
	"cmp"
	"math"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// OnResource addresses a request to a resource.
type OnResource struct{ Resource domain.Resource }

func (r *OnResource) Shard(t *domain.Topology) domain.ShardID { return t.ShardOfResource(r.Resource) }

func (r *OnResource) Check(caller domain.TerminalID) *domain.Problem { return r.Resource.Check(caller) }

type (
	// Acquire is answered with a *domain.Standing.
	Acquire struct {
		OnResource
		Ticket         domain.Ticket
		Serial         domain.Serial
		TTL, WaitLimit time.Duration
	}
	// Await is answered with a *domain.Standing.
	Await struct {
		OnResource
		Ticket domain.Ticket
		Wait   bool
		// Renews says that the caller will renew a lease that is told to it as shorter than it asked for.
		Renews bool
	}
	// Renew is answered with a *domain.Lease.
	Renew struct {
		OnResource
		Token domain.Token
		TTL   time.Duration
	}
	// Release is answered with a *domain.Released.
	Release struct {
		OnResource
		Token  domain.Token
		Ticket domain.Ticket
		Serial domain.Serial // with a ticket
	}
	// Inspect is answered with a *domain.ResourceState.
	Inspect struct{ OnResource }
	// Watch is answered with a *domain.ResourceState.
	Watch struct {
		OnResource
		NewestToken domain.Token
		HolderCount uint32
		Wait        bool
	}
	// DeclarePool is answered with a *domain.ResourceState.
	DeclarePool struct {
		OnResource
		Slots      uint32
		SharedWith []domain.MemberID
		Replaces   domain.Revision
		MaxHold    time.Duration
	}
	// DeletePool is answered with a *domain.ResourceState.
	DeletePool struct {
		OnResource
		Replaces domain.Revision
	}
	// Put is answered with a *domain.Value.
	Put struct {
		OnResource
		domain.Value
		Cell domain.Cell
	}
	// Get is answered with a *domain.Value.
	Get struct {
		OnResource
		Cell domain.Cell
	}
	// CheckToken is answered with a *domain.Lease.
	CheckToken struct {
		OnResource
		Token  domain.Token
		Holder domain.TerminalID // or zero for any
	}
)

func (r *Acquire) Check(caller domain.TerminalID) *domain.Problem {
	r.TTL = cmp.Or(max(r.TTL, 0), domain.DefaultLease)
	return cmp.Or(terminalsOnly(caller), r.Resource.Check(caller),
		refuseIf(r.Ticket == 0, domain.Malformed, "no ticket: choose a new number other than 0 for each acquisition"),
		refuseIf(r.Serial == 0, domain.Malformed, "no serial: give each attempt a higher one, such as the time in microseconds"),
		checkSerial(r.Serial))
}

func checkSerial(serial domain.Serial) *domain.Problem {
	return refuseIf(serial > math.MaxInt64, domain.Malformed, "the serial is over 2^63-1: use the time in microseconds")
}

func (r *Renew) Check(caller domain.TerminalID) *domain.Problem {
	r.TTL = cmp.Or(max(r.TTL, 0), domain.DefaultLease)
	return r.Resource.Check(caller)
}

func (r *Release) Check(caller domain.TerminalID) *domain.Problem {
	return cmp.Or(terminalsOnly(caller), r.Resource.Check(caller),
		refuseIf((r.Token == 0) == (r.Ticket == 0), domain.Malformed, "release a token or a ticket: give exactly one"),
		checkSerial(r.Serial))
}

// Saw reports whether a resource has the holders that the watcher last saw. A new holder has the highest
// token so far. So if the newest is the same, holders can only have left, and their number shows that.
func (r *Watch) Saw(s *domain.ResourceState) bool {
	return s.NewestToken == r.NewestToken && s.HolderCount == r.HolderCount
}

// checkOwner refuses another member's name. Only its shard knows who owns an account.
func (r *OnResource) checkOwner(caller domain.TerminalID) *domain.Problem {
	if p := r.Resource.Check(caller); p != nil {
		return p
	}
	return refuseIf(r.Resource.Account == 0 && r.Resource.Owner != caller.Member() && !caller.Operator(), domain.NotPermitted,
		"the name is another member's: ask its owner to declare or delete it")
}

func (r *DeletePool) Check(caller domain.TerminalID) *domain.Problem { return r.checkOwner(caller) }

func (r *DeclarePool) Check(caller domain.TerminalID) *domain.Problem {
	return cmp.Or(r.checkOwner(caller),
		refuseIf(r.Resource.Account != 0 && (r.Slots > 1 || len(r.SharedWith) > 0), domain.Malformed,
			"an account is always a lock, shared with its delegates: declare a name instead"),
		refuseIf(r.MaxHold < 0, domain.Malformed, "a maximum hold below zero: give a length of time, or zero for the cluster's"),
		refuseIf(r.Slots < 1, domain.Malformed, "a pool with no slots: give 1 to 10,000"),
		refuseIf(r.Slots > domain.MaxSlots, domain.TooLarge, "too many slots: give 1 to 10,000"),
		checkMembers(r.SharedWith, domain.MaxSharedWith))
}

func (r *Put) Check(caller domain.TerminalID) *domain.Problem {
	return cmp.Or(r.Resource.Check(caller),
		refuseIf(r.Version == 0, domain.Malformed, "no version: give one more than the present, so 1 for the first write"),
		refuseIf(len(r.Data) > domain.MaxValue, domain.TooLarge, "the value is over 4 KiB: keep it elsewhere and put its name"),
		refuseIf(r.Deleted && len(r.Data) > 0, domain.Malformed, "a deletion with data: write the value or delete it"),
		checkCell(r.Cell))
}

func (r *Get) Check(caller domain.TerminalID) *domain.Problem {
	return cmp.Or(r.Resource.Check(caller), checkCell(r.Cell))
}

func checkCell(cell domain.Cell) *domain.Problem {
	return refuseIf(cell > domain.MaxSlots, domain.Malformed, "no pool has such a slot: give 0 to 9,999")
}

func (r *Acquire) Fields(c *codec.Coder) {
	r.Resource.Fields(c)
	codec.Uint(c, &r.Ticket)
	codec.Uint(c, &r.Serial)
	codec.Int(c, &r.TTL)
	codec.Int(c, &r.WaitLimit)
}

func (r *Await) Fields(c *codec.Coder) {
	r.Resource.Fields(c)
	codec.Uint(c, &r.Ticket)
	c.Bool(&r.Wait)
	if c.Version >= version.Second {
		c.Bool(&r.Renews)
	}
}

func (r *Renew) Fields(c *codec.Coder) {
	r.Resource.Fields(c)
	codec.Uint(c, &r.Token)
	codec.Int(c, &r.TTL)
}

func (r *Release) Fields(c *codec.Coder) {
	r.Resource.Fields(c)
	codec.Uint(c, &r.Token)
	codec.Uint(c, &r.Ticket)
	codec.Uint(c, &r.Serial)
}

func (r *Inspect) Fields(c *codec.Coder) { r.Resource.Fields(c) }

func (r *DeclarePool) Fields(c *codec.Coder) {
	r.Resource.Fields(c)
	codec.Uint(c, &r.Slots)
	codec.Uints(c, &r.SharedWith)
	codec.Uint(c, &r.Replaces)
	codec.Int(c, &r.MaxHold)
}

func (r *DeletePool) Fields(c *codec.Coder) {
	r.Resource.Fields(c)
	codec.Uint(c, &r.Replaces)
}

func (r *Watch) Fields(c *codec.Coder) {
	r.Resource.Fields(c)
	codec.Uint(c, &r.NewestToken)
	codec.Uint(c, &r.HolderCount)
	c.Bool(&r.Wait)
}

func (r *Put) Fields(c *codec.Coder) {
	r.Resource.Fields(c)
	r.Value.Fields(c)
	codec.Uint(c, &r.Cell)
}

func (r *Get) Fields(c *codec.Coder) {
	r.Resource.Fields(c)
	codec.Uint(c, &r.Cell)
}

func (r *CheckToken) Fields(c *codec.Coder) {
	r.Resource.Fields(c)
	codec.Uint(c, &r.Token)
	r.Holder.Fields(c)
}
