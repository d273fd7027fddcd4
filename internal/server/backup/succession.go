package backup

import (
	"context"
	"errors"
	"fmt"
	"path"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/exactname"
	"github.com/tollgate-clearing/tollgate/internal/server/archive"
)

// This is what a place knows of which cluster has followed which. A copy of a cluster's folder may be too old to know that.

// Replaced is the statement of the warrant that stops a cluster's servers for good.
const Replaced = "This cluster has been replaced."

// MarkReplaced stores that warrant where the cluster's servers look for it.
func (p Place) MarkReplaced(ctx context.Context, cluster string, warrant []byte) error {
	_, err := p.put(ctx, path.Join("replaced", cluster, "warrant"), warrant)
	return err
}

// ErrBare is the error of a place that should have something of a cluster.
var ErrBare = errors.New("it has nothing of the cluster, as if it were not mounted")

// CheckHas fails unless the place has a backup of a cluster.
func (p Place) CheckHas(ctx context.Context, cluster string) error {
	if has, err := p.hasAnyIn(ctx, path.Join("bases", cluster)); has || err != nil {
		return err
	}
	return fmt.Errorf("%s: %w", p, ErrBare)
}

// Damaged stands for a warrant that has decayed. Like Unsigned, it stops no server, and counts for all else.
var Damaged = []byte("\x00This mark is damaged.")

// ReplacedMarks returns what MarkReplaced has stored, or anyone else who can write to the place.
func (p Place) ReplacedMarks(ctx context.Context, cluster string) (warrants [][]byte, _ error) {
	for o, err := range p.objects(ctx, path.Join("replaced", cluster), "") {
		if err != nil {
			return nil, err
		}
		warrant, err := p.get(ctx, o)
		switch {
		case err == nil:
			warrants = append(warrants, warrant)
		case errors.Is(err, archive.ErrCorrupt):
			warrants = append(warrants, Damaged)
		case !errors.Is(err, archive.ErrMissing):
			return nil, err
		}
	}
	return warrants, nil
}

const generationFormat = "generation-%d"

// ofOrigin returns the register, in the same place, of the first of a line of clusters. It has their generations, whatever their authorities.
func (r Register) ofOrigin(origin string) Register {
	r.folder = path.Join(path.Dir(r.folder), origin)
	return r
}

// AddGeneration comes before any server hears of it.
func (r Register) AddGeneration(ctx context.Context, origin string, g domain.Generation) error {
	return r.ofOrigin(origin).Add(ctx, Entry(fmt.Sprintf(generationFormat, g)))
}

// LastEntered returns the highest generation that has been added. It takes one listing, and fails with ErrBare if that is empty.
func (r Register) LastEntered(ctx context.Context, origin string) (last domain.Generation, _ error) {
	entries, err := r.ofOrigin(origin).Read(ctx)
	if err == nil && len(entries) == 0 {
		return 0, fmt.Errorf("%s: %w", r.place, ErrBare)
	}
	for e := range entries {
		var g domain.Generation
		if exactname.Scan(string(e), generationFormat, &g) {
			last = max(last, g)
		}
	}
	return last, err
}

// CatchUp adds a generation, unless the register has a later one, or may be a bare mount point's.
func (r Register) CatchUp(ctx context.Context, origin string, g domain.Generation) error {
	if last, err := r.LastEntered(ctx, origin); err != nil || last >= g {
		return err
	}
	return r.AddGeneration(ctx, origin, g)
}

// LastGeneration returns the highest that has been added, or that a base in the register's place has.
func (r Register) LastGeneration(ctx context.Context, origin string) (domain.Generation, error) {
	last, bare := r.LastEntered(ctx, origin)
	if bare != nil && !errors.Is(bare, ErrBare) {
		return 0, bare
	}
	bases, err := Place{r.place}.Bases(ctx, "")
	if err == nil && len(bases) == 0 {
		return last, bare
	}
	for _, b := range bases {
		if b.Origin == origin && !b.Rehearsal {
			last = max(last, b.Generation)
		}
	}
	return last, err
}
