package archive

import (
	"context"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// markHead records that the place has been given a segment. The record lies outside the shard's folder, so that it outlasts that.
//
// Invariant (exports are whole): a head is written after its segment, and is listed before it, so a place never seems to lack one that it has.
func (p *Place) markHead(ctx context.Context, l Label) error {
	const text = "This place was given the segment that this object's name gives. An export refuses the place if that is gone.\n"
	name := fmt.Sprintf("%s/heads/shard-%d-g%d-%08d-%s", l.Cluster, l.Shard, l.Life, l.Number, l.Link)
	_, err := p.Put(ctx, FreshName(name), strings.NewReader(text), int64(len(text)))
	return err
}

var headPattern = regexp.MustCompile(`^([^/]+)/heads/shard-(\d{1,4})-g(\d{1,5})-(\d{1,18})-([0-9a-f]{16})\.\w+$`)

// ParseMark returns what the name of a head or of a life's mark says, as a label with no hash. Each names a segment that its shard has reached.
func ParseMark(name string) (Label, bool) {
	m := headPattern.FindStringSubmatch(name)
	if m == nil {
		return ParseLife(name)
	}
	// The pattern admits only numbers that fit.
	home, _ := strconv.Atoi(m[2])
	life, _ := strconv.Atoi(m[3])
	number, _ := strconv.ParseUint(m[4], 10, 64)
	return Label{Cluster: m[1], Shard: domain.ShardID(home), Number: number, Link: m[5], Life: domain.Generation(life)}, true
}
