package backup

import (
	"context"
	"fmt"
	"io"
	"iter"
	"path"
	"strings"
	"time"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/shipper"
)

// A Log is the object of a shipper.Piece, which is compressed by Zstandard, and then encrypted if it is sealed.
type Log struct {
	Object
	shipper.Span
	Sealed bool
	// keys is the keysName of those that it is sealed to. Names have it from version 4 on.
	keys string
}

// hasOtherKeys reports whether its name shows that it was not written for some recipients, or for none.
func (l Log) hasOtherKeys(recipients []string) bool {
	return l.Sealed != (len(recipients) > 0) || l.keys != "" && l.keys != keysName(recipients)
}

// spanFormat sorts a shard's logs by where they end.
const spanFormat = "%016x-%016x-%d_from-%x-%x-%d_g%d_s%d"

// keysFollow comes between a log's span and its keys.
const keysFollow = "_to-"

// logsFrom returns what comes just before the names of the logs that end at a time or later.
func (s Source) logsFrom(t domain.IDTime) string {
	return fmt.Sprintf("%s/%011x/%016x", s.folder("logs"), uint64(t)/uint64(time.Hour.Milliseconds()), uint64(t))
}

func (s Source) logStem(l Log) string {
	from, to := l.From, l.To
	stem := path.Join(path.Dir(s.logsFrom(to.Clock)), fmt.Sprintf(spanFormat, to.Clock, to.Entries, to.Wall, from.Clock, from.Entries, from.Wall, l.Life, l.Shards))
	if l.keys != "" {
		stem += keysFollow + l.keys
	}
	if l.Sealed {
		stem += ".age"
	}
	return stem
}

// parseLog reports false unless an object is named exactly as one of the shard's logs is.
func (s Source) parseLog(o Object) (l Log, ok bool) {
	name, sealed := strings.CutSuffix(path.Base(o.stem()), ".age")
	name, keys, _ := strings.Cut(name, keysFollow)
	l = Log{Object: o, Sealed: sealed, keys: keys}
	from, to := &l.From, &l.To
	_, err := fmt.Sscanf(name, spanFormat, &to.Clock, &to.Entries, &to.Wall, &from.Clock, &from.Entries, &from.Wall, &l.Life, &l.Shards)
	return l, err == nil && o.stem() == s.logStem(l)
}

// Logs yields a shard's logs that end at a time or later, in the order of their ends. They may be of several lives.
func (p Place) Logs(ctx context.Context, of Source, from domain.IDTime) iter.Seq2[Log, error] {
	return func(yield func(Log, error) bool) {
		for o, err := range p.objects(ctx, of.folder("logs"), of.logsFrom(from)) {
			if l, ok := of.parseLog(o); (ok || err != nil) && !yield(l, err) {
				return
			}
		}
	}
}

// HasLogs reports whether a cluster, or with no id any cluster, has shipped a log that is still there.
func (p Place) HasLogs(ctx context.Context, cluster string) (bool, error) {
	return p.hasAnyIn(ctx, path.Join("logs", cluster))
}

// ReadLog returns a log's entries.
func (p Place) ReadLog(ctx context.Context, l Log, keys []age.Identity) (*shipper.Piece, error) {
	compressed, err := p.Read(ctx, []Object{l.Object}, l.Sealed, keys)
	if err != nil {
		return nil, err
	}
	in, err := zstd.NewReader(compressed, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer in.Close()
	encoded, err := io.ReadAll(in)
	if err != nil {
		return nil, err
	}
	piece := new(shipper.Piece)
	if err := codec.Decode(encoded, piece); err != nil || piece.Span != l.Span || uint64(len(piece.Entries)) != l.To.Entries-l.From.Entries {
		return nil, fmt.Errorf("%s in %s does not hold what its name says", l.Name, p)
	}
	return piece, nil
}
