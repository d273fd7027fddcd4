package history

import (
	"fmt"
	"strings"

	"github.com/tollgate-clearing/tollgate/internal/base/exactname"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// Until a copy from another replica, or from the archive, has been verified, its name has one of these endings.
const partialEnding, fetchedEnding = ".partial", ".fetched"

// Name returns the name of a segment's file.
func Name(number uint64, hash segment.Hash) string { return fmt.Sprintf("%08d-%s.seg", number, hash) }

// parseName reports false unless a name is exactly that of a segment's file, with an ending. No other file is ever removed or moved.
func parseName(name, ending string) (g shard.Seal, ok bool) {
	var hash []byte
	name, ok = strings.CutSuffix(name, ending)
	if !ok || !exactname.Scan(name, "%08d-%x.seg", &g.Number, &hash) || len(hash) != len(g.Hash) {
		return shard.Seal{}, false
	}
	copy(g.Hash[:], hash)
	return g, true
}

// segmentOf returns the segment of which a file is a copy, whole or not.
func segmentOf(name string) (shard.Seal, bool) {
	for _, ending := range []string{"", partialEnding, fetchedEnding} {
		if g, ok := parseName(name, ending); ok {
			return g, true
		}
	}
	return shard.Seal{}, false
}
