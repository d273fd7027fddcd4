package rearrange

import (
	"context"
	"fmt"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// Move gives one server's replica or witness of a shard to another, in a folder whose turn it is. It says what that leaves to be deleted.
//
// It asks whether the cluster keeps its layout again once the shard is ready. Otherwise: the servers have just started, and none
// knows the version yet; the command waits for their election; the move goes only to the folder's file, which no server follows.
func (s *Servers) Move(ctx context.Context, folder *provision.Folder, shard domain.ShardID, from, to domain.MachineID) (m clusterfile.Move, left string, _ error) {
	err := s.Change(ctx, folder, func(folder *provision.Folder) error {
		m = folder.Config.MoveOf(shard, from, to)
		if _, err := folder.Config.After(m); err != nil {
			return err
		}
		if err := Patiently(ctx, func() error { return s.Prepare(ctx, m) }); err != nil {
			return fmt.Errorf("nothing was moved: %w", err)
		}
		return nil
	})
	if err != nil {
		return m, "", err
	}
	before, left := s.Config, "Nothing need be deleted"
	if !m.Witness {
		left = "Then " + Leftover(before, m)
	}
	return m, left, s.Change(ctx, folder, func(folder *provision.Folder) error {
		if !folder.Config.ArrangedLike(before) {
			return errRearranged
		}
		return folder.Make(m)
	})
}
