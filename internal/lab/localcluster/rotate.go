package localcluster

import (
	"context"
	"fmt"

	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// RotateAuthority replaces the authority and retires the old one, as an operator would, while the cluster serves.
// Clients follow it if their credentials are from c.Authority, from load.OpenTarget, or from a folder of c.Enrol's.
//
// Each step waits for the servers that are awake. The others read their bundles when they come back.
func (c *Cluster) RotateAuthority(ctx context.Context) error {
	c.rotating.Lock()
	defer c.rotating.Unlock()
	folder, err := provision.Open(c.Dir) // one of its own, since others are reading c.Folder
	if err != nil {
		return err
	}
	next, err := folder.Authority.Successor()
	if err != nil {
		return err
	}
	// Servers hear first, because whoever follows the authority's folder renews at once.
	if err := folder.Distribute(next.Trust()); err != nil {
		return err
	}
	if err := c.awaitKeys(ctx, func(k *pb.Keys) bool { return int(k.TrustVersion) == next.Trust().Version() }); err != nil {
		return err
	}
	if err := next.Save(folder.AuthorityDir()); err != nil {
		return err
	}
	folder.Authority = next
	if _, err := folder.RenewTerminals(); err != nil {
		return err
	}
	if err := folder.Renew(); err != nil {
		return err
	}
	if err := c.awaitKeys(ctx, func(k *pb.Keys) bool { return int(k.Issuer) == identity.NumberOf(next.Trust().Newest()) }); err != nil {
		return err
	}
	if err := folder.Retire(); err != nil {
		return err
	}
	return c.awaitKeys(ctx, func(k *pb.Keys) bool { return len(k.Trusted) == 1 })
}

func (c *Cluster) awaitKeys(ctx context.Context, reached func(*pb.Keys) bool) error {
	return Poll(ctx, func() error {
		servers := c.Servers()
		for i, state := range c.States(ctx, servers...) {
			if c.Awake(servers[i]) && (state == nil || !reached(state.Keys)) {
				return fmt.Errorf("server %d has not taken up its new credentials: %v %q", servers[i], state.GetKeys(), state.GetHealthProblems())
			}
		}
		return nil
	})
}
