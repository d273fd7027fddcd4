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
// inherited is the last segment that the restore left in the archive, or the zero one.
func (s *Segments) MarkLife(ctx context.Context, life domain.Generation, inherited shard.Segment) error {
	const text = "The segments of this shard's earlier lives are void, unless they lead to the one that this object's name gives.\n"
	name := fmt.Sprintf("%s/shard-%d/life-g%d-%08d-%x", s.Cluster, s.Shard, life, inherited.Number, inherited.Chain[:8])
	var errs []error
	for _, p := range s.ByName {
		_, err := p.Put(ctx, FreshName(name), strings.NewReader(text), int64(len(text)))
		if err == nil && inherited.Number > 0 {
			err = p.markHead(ctx, Label{Cluster: s.Cluster, Shard: s.Shard, Number: inherited.Number, Link: fmt.Sprintf("%x", inherited.Chain[:8]), Life: life})
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

var lifePattern = regexp.MustCompile(`^([^/]+)/shard-(\d{1,4})/life-g(\d{1,5})(?:-(\d{1,18})-([0-9a-f]{16}))?\.\w+$`)

// ParseLife returns what the name of an object from MarkLife says, as a label with no hash.
// The first release's mark of a restore names no segment.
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
