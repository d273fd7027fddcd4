package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/archive"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// A Mount tells the folder that a cluster's servers share from the bare mount point beneath it. Each server
// enters its name in the register that it finds, so only the true folder has another's. Any goroutine may use it.
//
// Invariant (durability): nothing counts as shipped or registered unless it is in a folder that another server has written to.
// Otherwise: a server starts before the share is mounted; it leads every shard; all the backups go to its own disk.
type Mount struct {
	Register Register
	// Recollection is needed by Check and CheckKnown.
	Recollection *Recollection
	// seen is the object that last had such a name. While that is there, no listing is needed.
	seen  atomic.Pointer[archive.Object]
	noted atomic.Pointer[string]
}

// Check fails if the place may be a server's own disk.
func (m *Mount) Check(ctx context.Context, config *clusterfile.Config, self domain.MachineID) error {
	folder, err := m.recognise(ctx, config, self)
	if err == nil {
		err = m.checkShared(ctx, config, self)
	}
	if err != nil {
		return err
	}
	return m.note(ctx, config, self, folder)
}

// CheckKnown fails if the server must not even enter its name.
func (m *Mount) CheckKnown(ctx context.Context, config *clusterfile.Config, self domain.MachineID) error {
	_, err := m.recognise(ctx, config, self)
	return err
}

// keepersApart returns the servers whose names count.
func keepersApart(config *clusterfile.Config, self domain.MachineID) []domain.MachineID {
	return slices.DeleteFunc(config.Apart(self), func(id domain.MachineID) bool { return len(config.ReplicasOn(id)) == 0 })
}

func (m *Mount) checkShared(ctx context.Context, config *clusterfile.Config, self domain.MachineID) error {
	var others []Entry
	for _, id := range keepersApart(config, self) {
		others = append(others, KeeperEntry(config.ID, id))
	}
	if len(others) == 0 {
		return nil
	}
	if lacks, err := m.Lacks(ctx, others...); !lacks {
		return err
	}
	return fmt.Errorf("no other server has written to the folder that server %d finds at %s: it must be shared, and mounted on every server", self, m.Register.place)
}

// Lacks reports whether the place is a folder that has none of some servers' names. A bucket cannot be unmounted, and is not asked.
func (m *Mount) Lacks(ctx context.Context, names ...Entry) (bool, error) {
	place := m.Register.place
	if place.Folder() == "" {
		return false, nil
	}
	if o := m.seen.Load(); o != nil {
		if n, err := place.ReaderAt(ctx, *o).ReadAt(make([]byte, 1), 0); n == 1 || errors.Is(err, context.DeadlineExceeded) {
			return false, err
		}
	}
	for o, err := range place.Each(ctx, m.Register.folder, "") {
		if err != nil {
			return false, err
		}
		if o.Size > 1 && slices.Contains(names, entryOf(o)) {
			m.seen.Store(&o)
			return false, nil
		}
	}
	return true, nil
}
