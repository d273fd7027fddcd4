package client

import (
	"context"
	"errors"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// Inviters are the members whose payments may name a terminal as a voter, signer or holder.
type Inviters struct {
	// Members are in rising order. None means anyone.
	Members []uint32 `json:"members"`
	Version uint32   `json:"version"`
	// Partial means that the last change did not reach every shard. Make it again.
	Partial bool `json:"partial,omitempty"`
}

// Inviters reads who may invite this terminal.
func (c *Client) Inviters(ctx context.Context) (Inviters, error) {
	return c.inviters(ctx, &pb.Request{Body: &pb.Request_GetInviters{GetInviters: &pb.GetInvitersRequest{}}})
}

// SetInviters says which members may invite this terminal, its own among them if it wishes. With none,
// anyone may. Other members' proposals that name it are refused with NotPermitted, and payments that
// are open already go on. It needs every shard. Once it has succeeded, no attempt of an earlier call can take effect.
func (c *Client) SetInviters(ctx context.Context, members ...uint32) (set Inviters, _ error) {
	err := replaceEverywhere(func() (uint32, bool, error) {
		present, err := c.Inviters(ctx)
		return present.Version, true, err
	}, func(replaces uint32) (err error) {
		set, err = c.inviters(ctx, &pb.Request{Body: &pb.Request_SetInviters{SetInviters: &pb.SetInvitersRequest{Members: members, Replaces: replaces}}})
		return err
	})
	return set, err
}

func (c *Client) inviters(ctx context.Context, request *pb.Request) (Inviters, error) {
	response, err := c.Do(ctx, request)
	m := response.GetInviters()
	return Inviters{Members: append([]uint32{}, m.GetMembers()...), Version: m.GetVersion(), Partial: m.GetPartial()}, err
}

// replaceEverywhere changes a setting that every shard keeps, naming the highest version that it has just read.
// Two callers can each win on some shards, so after a conflict it starts again even if it has had effect.
//
// It also starts again if some shard missed the read. Otherwise: that shard has the same contents at the
// next version, takes this change for a retry, and goes on to accept an old attempt that read its version.
func replaceEverywhere[V any](read func() (version V, fromAll bool, _ error), change func(replaces V) error) error {
	unknown := false
	for {
		version, fromAll, err := read()
		if err == nil {
			err = change(version)
			unknown = unknown || err == nil || errors.Is(err, ErrUnknown)
		}
		switch {
		case err == nil && fromAll:
			return nil
		case err != nil && !errors.Is(err, VersionConflict):
			failure := *asError(err)
			failure.Unknown = unknown
			return &failure
		}
	}
}
