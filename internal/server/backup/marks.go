package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/atomicfile"
)

// MarksFile, in a restored cluster's bundle, has the marks that its restore could not leave.
const MarksFile = "marks.json"

// A Mark says, in one place, that a cluster has been replaced. If it is signed, the servers that read it stop for good.
type Mark struct {
	Place   string `json:"place"`
	Cluster string `json:"cluster"`
	Warrant []byte `json:"warrant,omitempty"`
	// Beside is a cluster whose backups or register show that the place is the true one, and no bare mount point. By default it is the marked one.
	Beside string `json:"beside,omitempty"`
}

// Unsigned is the warrant of a restore that lacks the old authority. It stops no server, but mirrors and later restores go by it.
var Unsigned = []byte("\x00" + Replaced)

// Leave returns nil once the mark is where the cluster's servers look for it. It may be repeated.
func (m Mark) Leave(ctx context.Context) error {
	place, err := OpenPlace(m.Place)
	if err != nil {
		return err
	}
	there, err := place.ReplacedMarks(ctx, m.Cluster)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(there, func(warrant []byte) bool { return bytes.Equal(warrant, m.Warrant) }) {
		if err := place.MarkReplaced(ctx, m.Cluster, m.Warrant); err != nil {
			return err
		}
	}
	beside := cmp.Or(m.Beside, m.Cluster)
	err = place.CheckHas(ctx, beside)
	if errors.Is(err, ErrBare) {
		if keepers, _ := place.keepers(ctx, ""); slices.Contains(keepers, beside) { // if they cannot be read, it is bare
			return nil
		}
	}
	return err
}

// LeaveLate also tells the place of the last generation, which may have been taken while it was away.
// Otherwise an old copy of a folder would find no later one there.
func (m Mark) LeaveLate(ctx context.Context, origin string, last domain.Generation) error {
	if err := m.Leave(ctx); err != nil || last == 0 {
		return err
	}
	register, err := OpenRegister(m.Place, origin)
	if err != nil {
		return err
	}
	if known, _ := register.LastEntered(ctx, origin); known >= last { // if that fails, it is only added twice
		return nil
	}
	return register.AddGeneration(ctx, origin, last)
}

// WriteMarks puts some in a bundle.
func WriteMarks(bundle string, marks []Mark) error {
	text, err := json.Marshal(marks)
	if err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(bundle, MarksFile), append(text, '\n'), 0o600)
}

// ReadMarks returns those in a bundle, which usually has none.
func ReadMarks(bundle string) (marks []Mark, _ error) {
	path := filepath.Join(bundle, MarksFile)
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &marks)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return marks, nil
}
