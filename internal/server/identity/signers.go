package identity

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/tollgate-clearing/tollgate/internal/base/exactname"
	"github.com/tollgate-clearing/tollgate/internal/server/atomicfile"
)

// signersDir is in the authority's folder. It has an empty file for each of the signers, so that two commands at once lose none.
const signersDir = "signers"

// signers are the servers' certificates that an authority and those before it have issued. A retired authority's key
// may be a thief's, who can choose any dates. So only a list can tell the certificates that may have signed genuine receipts.
type signers struct {
	mu  sync.Mutex
	all map[signer]bool
}

func newSigners() *signers { return &signers{all: map[signer]bool{}} }

type signer struct {
	authority   int
	fingerprint string
}

func (s *signers) add(authority int, certificate []byte) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.all[signer{authority, fmt.Sprintf("%x", sha256.Sum256(certificate))}] = true
}

// before returns the fingerprints of what was issued by authorities before the given one.
func (s *signers) before(authority int) (fingerprints []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for issued := range s.all {
		if issued.authority < authority {
			fingerprints = append(fingerprints, issued.fingerprint)
		}
	}
	return fingerprints
}

// read adds those that a folder has, and returns those that it lacks. The lock is held, or not yet needed.
func (s *signers) read(dir string) (lacking map[signer]bool, _ error) {
	entries, err := os.ReadDir(filepath.Join(dir, signersDir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	lacking = maps.Clone(s.all)
	for _, entry := range entries {
		var found signer
		if exactname.Scan(entry.Name(), "%d-%s", &found.authority, &found.fingerprint) && len(found.fingerprint) == 2*sha256.Size {
			s.all[found] = true
			delete(lacking, found)
		}
	}
	return lacking, nil
}

// NoteSigners makes the authority and its folder agree on which servers' certificates have been issued.
// Call it before such a certificate is handed out, and before Retire.
func (a *Authority) NoteSigners(dir string) error {
	a.signers.mu.Lock()
	defer a.signers.mu.Unlock()
	lacking, err := a.signers.read(dir)
	if err != nil || len(lacking) == 0 {
		return err
	}
	folder := filepath.Join(dir, signersDir)
	if err := atomicfile.MakeFolder(folder); err != nil {
		return err
	}
	for s := range lacking {
		if err := os.WriteFile(filepath.Join(folder, fmt.Sprintf("%d-%s", s.authority, s.fingerprint)), nil, 0o600); err != nil {
			return err
		}
	}
	return atomicfile.SyncFolder(folder)
}

// vouchFor lists, in a new authority's trust, what a has certified with the authorities before the given one.
func (a *Authority) vouchFor(next *Authority, before int) {
	all := slices.Concat(a.trust.Signers, a.signers.before(before))
	slices.Sort(all)
	next.trust.Signers = slices.Compact(all)
}
