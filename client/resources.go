package client

import (
	"context"
	"time"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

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
	// Version counts the times that it has been declared.
	Version    uint32   `json:"version,omitempty"`
	Slots      int      `json:"slots"`
	SharedWith []uint32 `json:"shared_with,omitempty"`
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

// A Value is a little data kept with a resource.
type Value struct {
	// Version is zero if it was never written.
	Version uint64 `json:"version"`
	// Token is the one that it was written under.
	Token uint64 `json:"token"`
	Data  []byte `json:"data"`
}

// Inspect shows a resource's holders and queue.
func (c *Client) Inspect(ctx context.Context, resource Resource) (ResourceState, error) {
	response, err := c.Do(ctx, &pb.Request{Body: &pb.Request_Inspect{Inspect: &pb.InspectRequest{Resource: resource.Proto()}}})
	return resourceStateFrom(response.GetResource()), err
}

// DeclarePool creates, resizes or shares a named resource of the caller's member.
// Once it has succeeded, no attempt of an earlier call can take effect.
func (c *Client) DeclarePool(ctx context.Context, resource Resource, slots uint32, sharedWith ...uint32) (ResourceState, error) {
	read := func() (ResourceState, error) { return c.Inspect(ctx, resource) }
	return replace(read, func(present ResourceState) (ResourceState, error) {
		response, err := c.Do(ctx, &pb.Request{Body: &pb.Request_DeclarePool{
			DeclarePool: &pb.DeclarePoolRequest{Resource: resource.Proto(), Slots: slots, SharedWith: sharedWith, Replaces: present.Version}}})
		return resourceStateFrom(response.GetResource()), err
	})
}

// Put writes a resource's value if the fence's token is the caller's current
// lease's. The version must be one more than the present one.
func (c *Client) Put(ctx context.Context, fence Fence, version uint64, data []byte) (Value, error) {
	response, err := c.Do(ctx, &pb.Request{Body: &pb.Request_Put{
		Put: &pb.PutRequest{Resource: fence.Resource.Proto(), Token: fence.Token, Version: version, Data: data}}})
	return valueFrom(response.GetValue()), err
}

// Get reads a resource's value. It needs no lease.
func (c *Client) Get(ctx context.Context, resource Resource) (Value, error) {
	response, err := c.Do(ctx, &pb.Request{Body: &pb.Request_Get{Get: &pb.GetRequest{Resource: resource.Proto()}}})
	return valueFrom(response.GetValue()), err
}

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
		Holders:       each(r.GetHolders(), holdingFrom),
		Waiters:       each(r.GetWaiters(), terminalFrom),
		HolderCount:   int(r.GetHolderCount()),
		WaiterCount:   int(r.GetWaiterCount()),
		Draining:      int(r.GetDraining()),
		BlockedDebits: int(r.GetBlockedDebits()),
	}
}

func valueFrom(v *pb.Value) Value {
	return Value{Version: v.GetVersion(), Token: v.GetToken(), Data: v.GetData()}
}
