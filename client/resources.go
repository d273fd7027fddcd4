package client

import (
	"context"
	"iter"
	"math"
	"time"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// Forever is the maximum hold of a resource whose holder may keep it for as long as it renews. Any longer time means the same.
const Forever = math.MaxUint32 * time.Millisecond

// A Holding describes somebody's lease.
type Holding struct {
	Holder Terminal `json:"holder"`
	Token  uint64   `json:"token"`
	Slot   int      `json:"slot"`
	// ValidFor counts from when the question was sent.
	ValidFor time.Duration `json:"valid_for_ns"`
}

// A ResourceState shows who holds a resource and who waits for it.
type ResourceState struct {
	Resource Resource `json:"resource"`
	// Version rises each time that it is declared or deleted.
	Version    uint32   `json:"version,omitempty"`
	Slots      int      `json:"slots"`
	SharedWith []uint32 `json:"shared_with,omitempty"`
	// MaxHold is as [Client.SetMaxHold] set it, or zero for the cluster's.
	MaxHold time.Duration `json:"max_hold_ns,omitempty"`
	// Holders and Waiters list the first 1,000 of each, waiters in order.
	Holders     []Holding  `json:"holders,omitempty"`
	Waiters     []Terminal `json:"waiters,omitempty"`
	HolderCount int        `json:"holder_count"`
	WaiterCount int        `json:"waiter_count"`
	// Draining counts slots whose lease has ended but whose payments have not settled.
	Draining int `json:"draining"`
	// BlockedDebits counts debits without the token, which wait for the next handover.
	BlockedDebits int `json:"blocked_debits"`
}

// A Value is a little data kept with a resource, or with one of its slots.
type Value struct {
	// Version is zero if there is no value.
	Version uint64 `json:"version"`
	// Token is the one that it was written under.
	Token uint64 `json:"token"`
	Data  []byte `json:"data"`
	// Deleted says that this version deleted it. Once no lease that may write it is left, its version is zero again.
	Deleted bool `json:"deleted,omitempty"`
}

// Inspect shows a resource's holders and queue.
func (c *Client) Inspect(ctx context.Context, resource Resource) (ResourceState, error) {
	response, err := c.Do(ctx, &pb.Request{Body: &pb.Request_Inspect{Inspect: &pb.InspectRequest{Resource: resource.Proto()}}})
	return resourceStateFrom(response.GetResource()), err
}

// Watch yields a resource's state now, and again as soon as its holders change. A lease that begins and ends
// between two answers is not seen. It lists at most 10 holders and 10 waiters. It yields an error last, when the
// context ends or it is refused for a lasting reason.
func (c *Client) Watch(ctx context.Context, resource Resource) iter.Seq2[ResourceState, error] {
	return func(yield func(ResourceState, error) bool) {
		seen := &pb.WatchRequest{Resource: resource.Proto()}
		for {
			response, err := c.Do(ctx, &pb.Request{Body: &pb.Request_Watch{Watch: seen}})
			if err != nil {
				yield(ResourceState{}, err)
				return
			}
			s := response.GetResource()
			news := !seen.Wait || s.GetNewestToken() != seen.NewestToken || s.GetHolderCount() != seen.HolderCount
			if news && !yield(resourceStateFrom(s), nil) {
				return
			}
			seen = &pb.WatchRequest{Resource: seen.Resource, NewestToken: s.GetNewestToken(), HolderCount: s.GetHolderCount(), Wait: true}
		}
	}
}

// DeclarePool creates, resizes or shares a named resource of the caller's member, and keeps its maximum hold.
// Once it has succeeded, no attempt of an earlier call can take effect.
func (c *Client) DeclarePool(ctx context.Context, resource Resource, slots uint32, sharedWith ...uint32) (ResourceState, error) {
	return c.changeResource(ctx, resource, func(present ResourceState) *pb.Request {
		return declareRequest(&pb.DeclarePoolRequest{Resource: resource.Proto(), Replaces: present.Version,
			Slots: slots, SharedWith: sharedWith, MaxHoldMs: millis(present.MaxHold)})
	})
}

// SetMaxHold says how long renewals can keep a lease while others wait, on a name or an account of the caller's member.
// Zero means the cluster's limit, and [Forever] none. A holder that dies still loses its lease after its TTL.
func (c *Client) SetMaxHold(ctx context.Context, resource Resource, hold time.Duration) (ResourceState, error) {
	if hold < 0 {
		return ResourceState{}, refusal(Malformed, "a maximum hold of %v: give a length of time, or zero for the cluster's", hold)
	}
	return c.changeResource(ctx, resource, func(present ResourceState) *pb.Request {
		return declareRequest(&pb.DeclarePoolRequest{Resource: resource.Proto(), Replaces: present.Version,
			Slots: uint32(present.Slots), SharedWith: present.SharedWith, MaxHoldMs: millis(hold)})
	})
}

func declareRequest(r *pb.DeclarePoolRequest) *pb.Request {
	return &pb.Request{Body: &pb.Request_DeclarePool{DeclarePool: r}}
}

// DeletePool removes the settings and all the values of a resource of the caller's member. It is refused
// as Busy while the resource is leased. If the resource is used again, its tokens go on rising.
func (c *Client) DeletePool(ctx context.Context, resource Resource) error {
	_, err := c.changeResource(ctx, resource, func(present ResourceState) *pb.Request {
		return &pb.Request{Body: &pb.Request_DeletePool{DeletePool: &pb.DeletePoolRequest{Resource: resource.Proto(), Replaces: present.Version}}}
	})
	return err
}

func (c *Client) changeResource(ctx context.Context, resource Resource, request func(present ResourceState) *pb.Request) (ResourceState, error) {
	read := func() (ResourceState, error) { return c.Inspect(ctx, resource) }
	return replace(read, func(present ResourceState) (ResourceState, error) {
		response, err := c.Do(ctx, request(present))
		return resourceStateFrom(response.GetResource()), err
	})
}

// Put writes a resource's value if the fence's token is the caller's current
// lease's. The version must be one more than the present one.
func (c *Client) Put(ctx context.Context, fence Fence, version uint64, data []byte) (Value, error) {
	return c.put(ctx, fence, &pb.PutRequest{Version: version, Data: data})
}

// PutSlot is Put for a slot's own value. The lease must be on that slot.
func (c *Client) PutSlot(ctx context.Context, fence Fence, slot int, version uint64, data []byte) (Value, error) {
	return c.put(ctx, fence, &pb.PutRequest{Slot: slotProto(slot), Version: version, Data: data})
}

// Delete deletes a resource's value. It is a write like [Client.Put], and names the next version.
func (c *Client) Delete(ctx context.Context, fence Fence, version uint64) (Value, error) {
	return c.put(ctx, fence, &pb.PutRequest{Version: version, Delete: true})
}

// DeleteSlot is Delete for a slot's own value. The lease must be on that slot.
func (c *Client) DeleteSlot(ctx context.Context, fence Fence, slot int, version uint64) (Value, error) {
	return c.put(ctx, fence, &pb.PutRequest{Slot: slotProto(slot), Version: version, Delete: true})
}

func (c *Client) put(ctx context.Context, fence Fence, put *pb.PutRequest) (Value, error) {
	put.Resource = fence.Resource.Proto()
	put.Token = fence.Token
	response, err := c.Do(ctx, &pb.Request{Body: &pb.Request_Put{Put: put}})
	return valueFrom(response.GetValue()), err
}

// Get reads a resource's value. It needs no lease.
func (c *Client) Get(ctx context.Context, resource Resource) (Value, error) {
	return c.get(ctx, &pb.GetRequest{Resource: resource.Proto()})
}

// GetSlot reads a slot's own value, which passes from each holder of the slot to the next. It needs no lease.
func (c *Client) GetSlot(ctx context.Context, resource Resource, slot int) (Value, error) {
	return c.get(ctx, &pb.GetRequest{Resource: resource.Proto(), Slot: slotProto(slot)})
}

func (c *Client) get(ctx context.Context, get *pb.GetRequest) (Value, error) {
	response, err := c.Do(ctx, &pb.Request{Body: &pb.Request_Get{Get: get}})
	return valueFrom(response.GetValue()), err
}

// slotProto keeps a number that is out of range, as a negative one is, from turning into another slot's.
func slotProto(slot int) *uint32 { return new(uint32(min(uint64(slot), math.MaxUint32))) }

// CheckToken is for outside storage. It fails with StaleToken unless the token is
// a current lease's, and with NotHolder if the fence names another holder.
func (c *Client) CheckToken(ctx context.Context, fence Fence) (Holding, error) {
	response, err := c.Do(ctx, &pb.Request{Body: &pb.Request_CheckToken{
		CheckToken: &pb.CheckTokenRequest{Resource: fence.Resource.Proto(), Token: fence.Token, Holder: fence.Holder.Proto()}}})
	return holdingFrom(response.GetLease()), err
}

func holdingFrom(l *pb.Lease) Holding {
	return Holding{
		Holder:   terminalFrom(l.GetHolder()),
		Token:    l.GetToken(),
		Slot:     int(l.GetSlot()),
		ValidFor: time.Duration(l.GetValidForUs()) * time.Microsecond,
	}
}

func resourceStateFrom(r *pb.ResourceState) ResourceState {
	return ResourceState{
		Resource:      resourceFrom(r.GetResource()),
		Version:       r.GetVersion(),
		Slots:         int(r.GetSlots()),
		SharedWith:    r.GetSharedWith(),
		MaxHold:       time.Duration(r.GetMaxHoldMs()) * time.Millisecond,
		Holders:       each(r.GetHolders(), holdingFrom),
		Waiters:       each(r.GetWaiters(), terminalFrom),
		HolderCount:   int(r.GetHolderCount()),
		WaiterCount:   int(r.GetWaiterCount()),
		Draining:      int(r.GetDraining()),
		BlockedDebits: int(r.GetBlockedDebits()),
	}
}

func valueFrom(v *pb.Value) Value {
	return Value{Version: v.GetVersion(), Token: v.GetToken(), Data: v.GetData(), Deleted: v.GetDeleted()}
}
