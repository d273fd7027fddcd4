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

// SetInviters says which members may invite this terminal, its own among them if it wishes. It must
// name some. Other members' proposals that name it are refused with NotPermitted, and payments that
// are open already go on. It needs every shard. Once it has succeeded, no attempt of an earlier call can take effect.
func (c *Client) SetInviters(ctx context.Context, members ...uint32) (Inviters, error) {
	return c.setInviters(ctx, members, false)
}

// LiftInviters undoes SetInviters, so that any member may invite this terminal.
func (c *Client) LiftInviters(ctx context.Context) (Inviters, error) {
	return c.setInviters(ctx, nil, true)
}

func (c *Client) setInviters(ctx context.Context, members []uint32, lift bool) (set Inviters, _ error) {
	err := replaceEverywhere(func() (uint32, bool, error) {
		present, err := c.Inviters(ctx)
		return present.Version, true, err
	}, func(replaces uint32) (err error) {
		set, err = c.inviters(ctx, &pb.Request{Body: &pb.Request_SetInviters{SetInviters: &pb.SetInvitersRequest{Members: members, Replaces: replaces, Lift: lift}}})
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
//
// Once it may have had effect, it never writes over a later change. Otherwise: a resume's answer is lost; a suspension
// is confirmed; the resume starts again, and undoes that. But two callers that read the same version can each win on
// some shards, so after its first such conflict it starts again, unless the setting has moved beyond that tie.
//
// It also starts again if some shard missed the read. Otherwise: that shard has the same contents at the
// next version, takes this change for a retry, and goes on to accept an old attempt that read its version.
func replaceEverywhere[V uint32 | uint64](read func() (version V, fromAll bool, _ error), change func(replaces V) error) error {
	var made V // by the last attempt that may have had effect
	for {
		hadEffect := made != 0
		version, fromAll, err := read()
		if err == nil && hadEffect && version > made {
			err = refusal(VersionConflict, "a later change has replaced this one: read the setting, and make the change again only if it is still wanted")
		} else if err == nil {
			err = change(version)
			if err == nil || errors.Is(err, ErrUnknown) {
				made = version + 1
			}
		}
		switch {
		case err == nil && fromAll:
			return nil
		case err != nil && (hadEffect || !errors.Is(err, VersionConflict)):
			failure := *asError(err)
			failure.Unknown = made != 0
			return &failure
		}
	}
}
