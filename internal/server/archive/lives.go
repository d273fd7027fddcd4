package archive

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// MarkLife tells every place that the shard has begun a life. Otherwise, until that
// has archived a segment, a reader of the archive would take the lost life for the present one.
func (s *Segments) MarkLife(ctx context.Context, life domain.Generation) error {
	var errs []error
	text := strings.NewReader("The segments of this shard's earlier lives are void, unless this one has archived them again.\n")
	for _, p := range s.ByName {
		_, err := p.Put(ctx, FreshName(fmt.Sprintf("%s/shard-%d/life-g%d", s.Cluster, s.Shard, life)), text, text.Size())
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

var lifePattern = regexp.MustCompile(`^([^/]+)/shard-(\d{1,4})/life-g(\d{1,3})\.\w+$`)

// ParseLife returns the cluster, shard and life in the name of an object that MarkLife wrote, as a label with no segment.
func ParseLife(name string) (Label, bool) {
	m := lifePattern.FindStringSubmatch(name)
	if m == nil {
		return Label{}, false
	}
	// The pattern admits only numbers that fit.
	home, _ := strconv.Atoi(m[2])
	life, _ := strconv.Atoi(m[3])
	return Label{Cluster: m[1], Shard: domain.ShardID(home), Life: domain.Generation(life)}, true
}
