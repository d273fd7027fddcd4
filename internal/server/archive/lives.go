package archive

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// MarkLife tells every place that the shard has begun a life. Otherwise, until that
// has archived a segment, a reader of the archive would take the lost life for the present one.
func (s *Segments) MarkLife(ctx context.Context, life domain.Generation) error {
	return s.mark(ctx, fmt.Sprint("life-g", life), "The segments of this shard's earlier lives are void, unless this one has archived them again.\n")
}

// MarkLoss is MarkLife for a life that began with an accepted loss. That archives nothing again, so the mark names one of its segments, or the zero one.
func (s *Segments) MarkLoss(ctx context.Context, life domain.Generation, last shard.Segment) error {
	return s.mark(ctx, fmt.Sprintf("life-g%d-%08d-%x", life, last.Number, last.Chain[:8]),
		"The segments of this shard's earlier lives are void, unless they lead to the one that this object's name gives.\n")
}

func (s *Segments) mark(ctx context.Context, name, text string) error {
	var errs []error
	for _, p := range s.ByName {
		_, err := p.Put(ctx, FreshName(fmt.Sprintf("%s/shard-%d/%s", s.Cluster, s.Shard, name)), strings.NewReader(text), int64(len(text)))
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

var lifePattern = regexp.MustCompile(`^([^/]+)/shard-(\d{1,4})/life-g(\d{1,5})(?:-(\d{1,18})-([0-9a-f]{16}))?\.\w+$`)

// ParseLife returns what the name of an object from MarkLife or MarkLoss says, as a label with no hash.
func ParseLife(name string) (Label, bool) {
	m := lifePattern.FindStringSubmatch(name)
	if m == nil {
		return Label{}, false
	}
	// The pattern admits only numbers that fit.
	home, _ := strconv.Atoi(m[2])
	life, _ := strconv.Atoi(m[3])
	number, _ := strconv.ParseUint("0"+m[4], 10, 64)
	return Label{Cluster: m[1], Shard: domain.ShardID(home), Number: number, Link: m[5], Life: domain.Generation(life)}, true
}
