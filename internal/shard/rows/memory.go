package rows

import (
	"iter"
	"maps"
	"slices"
	"strings"
)

// Memory is a Disk and a Writer that needs no disk, for running a shard by itself.
type Memory map[string][]byte

func (m Memory) Get(key []byte) []byte { return m[string(key)] }
func (m Memory) Set(key, value []byte) { m[string(key)] = append([]byte{}, value...) }
func (m Memory) Delete(key []byte)     { delete(m, string(key)) }

func (m Memory) Scan(prefix []byte, visit func(key, value []byte)) {
	m.ScanWhile(prefix, func(key, value []byte) bool {
		visit(key, value)
		return true
	})
}

func (m Memory) ScanWhile(prefix []byte, visit func(key, value []byte) bool) {
	for _, key := range slices.Sorted(maps.Keys(m)) {
		if strings.HasPrefix(key, string(prefix)) && !visit([]byte(key), m[key]) {
			return
		}
	}
}

func (m Memory) Range(r Range) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		m.ScanWhile(nil, func(key, value []byte) bool { return !r.Has(key) || yield(key, value) })
	}
}
