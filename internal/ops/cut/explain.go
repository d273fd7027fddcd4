package cut

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/cutpart"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// maxExamples bounds the items that one difference names.
const maxExamples = 4

// A list is on a server, and may be far too long to fetch.
type list struct {
	server  domain.MachineID
	shard   domain.ShardID
	name    string
	request *pb.ChecksumCutRequest
	whole   *pb.CutChecksums // for the empty prefix, once it is known
}

func (l *list) same(other *list) bool { return slices.Equal(l.whole.Buckets, other.whole.Buckets) }

// rangeChecksums returns nil if the server does not answer.
func (a *auditor) rangeChecksums(l *list, prefix []byte) *pb.CutChecksums {
	if len(prefix) == 0 && l.whole != nil {
		return l.whole
	}
	l.request.Prefix = prefix
	checksummer, err := a.Replica(l.server, l.shard).ChecksumCut(a.ctx, l.request)
	if !a.answered(l.server, l.shard, err) {
		return nil
	}
	if len(prefix) == 0 {
		l.whole = checksummer
	}
	return checksummer
}

// explain names items that one list has and the other has not. It follows one
// bucket that differs, until both sides are few enough to list.
func (a *auditor) explain(l, m *list) string {
	for prefix := []byte{}; len(prefix) <= cutpart.MaxPrefix; {
		ours, theirs := a.rangeChecksums(l, prefix), a.rangeChecksums(m, prefix)
		if ours == nil || theirs == nil {
			break
		}
		if max(ours.Count, theirs.Count) <= cutpart.MaxListed {
			examples := slices.Concat(surplus(l.name, ours, theirs), surplus(m.name, theirs, ours))
			text := strings.Join(examples[:min(len(examples), maxExamples)], "; ")
			if n := max(len(examples), len(differing(l.whole, m.whole))); n > min(len(examples), maxExamples) {
				text += fmt.Sprintf(" (of at least %d such)", n)
			}
			return text
		}
		buckets := differing(ours, theirs)
		if len(buckets) == 0 {
			break
		}
		prefix = append(prefix, buckets[0])
	}
	return "the place could not be found"
}

func differing(ours, theirs *pb.CutChecksums) (buckets []byte) {
	for i := range ours.Buckets {
		if ours.Buckets[i] != theirs.Buckets[i] {
			buckets = append(buckets, byte(i))
		}
	}
	return buckets
}

// surplus describes what ours has more often than theirs.
func surplus(name string, ours, theirs *pb.CutChecksums) (examples []string) {
	matched := map[uint64]int{}
	for _, item := range theirs.Items {
		matched[item.Hash]++
	}
	for _, item := range ours.Items {
		matched[item.Hash]--
		if matched[item.Hash] < 0 {
			examples = append(examples, fmt.Sprintf("only %s has %s", name, item.Text))
		}
	}
	return examples
}
