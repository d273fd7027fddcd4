package archive

import (
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"maps"
	"path"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// Segments is the archive as one shard's replica uses it: a history.Archive.
type Segments struct {
	Cluster string
	Shard   domain.ShardID
	// Life returns the generation that names the shard's present life. If it is nil, that is 0.
	Life func() domain.Generation
	// Lineage, if set, says which segments the shard has inherited. Those are named as their first shard names them.
	Lineage func() shard.Lineage
	// ByName has the places, and Replicated says which the operator has declared so.
	ByName     map[string]*Place
	Replicated map[string]bool
}

// A Label is what the name of a segment's object says. With the links, a reader that has
// nothing but the archive can tell a cluster's segments from those of the one that it replaced.
type Label struct {
	Cluster string
	Shard   domain.ShardID
	Number  uint64
	// All are in hexadecimal. Link is the start of the segment's Chain, and Previous that of the one before.
	Hash, Link, Previous string
	// Life tells apart the histories of a cluster that was restored more than once. A name leaves it out if it is 0.
	Life domain.Generation
}

func (l Label) stem() string {
	life := ""
	if l.Life != 0 {
		life = fmt.Sprint("-g", l.Life)
	}
	return fmt.Sprintf("%s-%s-%s%s.seg", l.segment(), l.Link, l.Previous, life)
}

// segment returns how the names of all of a cluster's uploads of one begin.
func (l Label) segment() string {
	return fmt.Sprintf("%s/shard-%d/%08d-%s", l.Cluster, l.Shard, l.Number, l.Hash)
}

var labelPattern = regexp.MustCompile(`^([^/]+)/shard-(\d{1,4})/(\d{1,18})-([0-9a-f]{64})-([0-9a-f]{16})-([0-9a-f]{16})(?:-g(\d{1,5}))?\.seg\.\w+$`)

// ParseLabel reports false for the name of any other object.
func ParseLabel(name string) (Label, bool) {
	m := labelPattern.FindStringSubmatch(name)
	if m == nil {
		return Label{}, false
	}
	// The pattern admits only numbers that fit.
	home, _ := strconv.Atoi(m[2])
	number, _ := strconv.ParseUint(m[3], 10, 64)
	life, _ := strconv.Atoi("0" + m[7])
	return Label{m[1], domain.ShardID(home), number, m[4], m[5], m[6], domain.Generation(life)}, true
}

func (s *Segments) Places() []string { return slices.Sorted(maps.Keys(s.ByName)) }

func (s *Segments) IsReplicated(place string) bool { return s.Replicated[place] }

// Readers of a bucket mostly wait. Those of a folder mostly compute, so many of them would take the processors from payments.
func (s *Segments) Readers() int {
	for _, p := range s.ByName {
		if _, isFolder := p.store.(folder); isFolder {
			return min(max(runtime.GOMAXPROCS(0)/4, 2), 4)
		}
	}
	return 32
}

func (s *Segments) Put(ctx context.Context, place string, g, previous shard.Segment, file io.ReaderAt, size int64) (shard.Copy, error) {
	p := s.ByName[place]
	label := Label{s.Cluster, s.Shard, g.Number, hex.EncodeToString(g.Hash[:]), hex.EncodeToString(g.Chain[:8]), hex.EncodeToString(previous.Chain[:8]), 0}
	if s.Lineage != nil {
		label.Shard = s.Lineage().Sealer(s.Shard, g.Number)
	}
	if s.Life != nil {
		label.Life = s.Life()
	}
	o, err := p.Put(ctx, FreshName(label.stem()), file, size)
	if err == nil {
		err = p.Verify(ctx, o)
	}
	if err == nil {
		err = p.markHead(ctx, label)
	}
	if err != nil {
		return shard.Copy{}, err
	}
	return shard.Copy{Place: place, Replicated: s.Replicated[place], Name: o.Name, Size: o.Size, SHA256: o.SHA256}, nil
}

func (s *Segments) Fetch(ctx context.Context, c shard.Copy, to io.Writer) error {
	p := s.ByName[c.Place]
	if p == nil {
		return unknownPlace(c.Place)
	}
	return p.Fetch(ctx, objectOf(c), to)
}

func (s *Segments) ReaderAt(ctx context.Context, c shard.Copy) io.ReaderAt {
	p := s.ByName[c.Place]
	if p == nil {
		return unknownPlace(c.Place)
	}
	return p.ReaderAt(ctx, objectOf(c))
}

func (s *Segments) Twins(ctx context.Context, c shard.Copy) (twins []shard.Copy, _ error) {
	p := s.ByName[c.Place]
	if p == nil {
		return nil, unknownPlace(c.Place)
	}
	own, _ := ParseLabel(c.Name)
	segment := own.segment()
	for o, err := range p.Each(ctx, path.Dir(segment), segment) {
		if err != nil || !strings.HasPrefix(o.Name, segment) {
			return twins, err
		}
		if _, whole := ParseLabel(o.Name); whole && o.Name != c.Name {
			twins = append(twins, shard.Copy{Place: c.Place, Name: o.Name, Size: o.Size})
		}
	}
	return twins, nil
}

func (*Segments) Within(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, limit)
}

func objectOf(c shard.Copy) Object { return Object{c.Name, c.Size, c.SHA256} }

// An unknownPlace fails every read.
type unknownPlace string

func (p unknownPlace) Error() string {
	return fmt.Sprintf("the cluster file's archive has no place named %q: add it again", string(p))
}

func (p unknownPlace) ReadAt([]byte, int64) (int, error) { return 0, p }
