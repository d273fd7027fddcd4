package layout

import (
	"encoding/json"
	"errors"
	"hash/crc32"
	"path/filepath"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// InBundle is the one folder of its bundle that a server writes to.
const InBundle = "learnt"

// FileIn returns the file in which a folder has a server's Saved, as JSON.
func FileIn(folder, cluster string) string { return filepath.Join(folder, "layout-"+cluster+".json") }

// Saved is what a server keeps in its data folder, and again in its bundle.
type Saved struct {
	// Logged is the newest edition that it has heard of.
	Logged call.Layout
	// Learnt are the machines that have been added or moved, as they or others have told it.
	Learnt []clusterfile.Server
	// Overruled is its bundle's file as it was when Logged's settings came. What has been edited there since then wins.
	Overruled string
}

// With joins two copies. Each machine is taken by itself, since its move to another host makes no edition.
// Otherwise: C moves; A and B boot from old data folders of the same edition; the old C returns; the three serve without what the new one has.
func (s Saved) With(other Saved) Saved {
	if other.Logged.Edition > s.Logged.Edition {
		s, other = other, s
	}
	s.Learnt = slices.Clone(s.Learnt)
	for _, machine := range other.Learnt {
		if i := slices.IndexFunc(s.Learnt, func(own clusterfile.Server) bool { return own.ID == machine.ID }); i < 0 {
			s.Learnt = append(s.Learnt, machine)
		} else if machine.Supersedes(s.Learnt[i]) {
			s.Learnt[i] = machine
		}
	}
	return s
}

// summed is a file of Saved. Without its Sum: a digit of the edition flips; every server takes that as news; no two agree again.
type summed struct {
	Saved json.RawMessage
	Sum   uint32
}

// Encode returns the text of its file.
func (s Saved) Encode() []byte {
	text, _ := json.Marshal(s) // which has only numbers and text
	text, _ = json.Marshal(summed{text, crc32.ChecksumIEEE(text)})
	return text
}

// Decode undoes Encode, and fails if the text is damaged.
func Decode(text []byte) (s Saved, _ error) {
	var file summed
	if err := json.Unmarshal(text, &file); err != nil {
		return s, err
	}
	if file.Sum != crc32.ChecksumIEEE(file.Saved) {
		return s, errors.New("its checksum is wrong")
	}
	err := json.Unmarshal(file.Saved, &s)
	return s, err
}
