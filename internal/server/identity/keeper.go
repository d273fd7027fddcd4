package identity

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// recheck is how often, at most, a keeper looks at its files.
const recheck = time.Second

// A Keeper holds a server's credentials. It takes up new ones when their
// files change, so that no renewal, rotation or revocation needs a restart.
type Keeper struct {
	dir string // empty if the credentials exist only in memory

	mu      sync.Mutex
	current *Credentials
	// informed is current with the withdrawals that other servers have shown, or nil if its file has them all.
	informed *Credentials
	learnt   *Trust // what informed was made from
	inMemory string // the file that Recall was given, if any
	checked  time.Time
	files    [3]string // as they were last read
	refused  error     // why those were not taken up, if they were not
}

// Keep reads a server's credentials from its bundle.
//
// A renewal replaces the key and the certificate one after the other, and may be interrupted. So a server's key
// file has a copy of its certificate, and that stands in while the two files do not belong together.
func Keep(dir string) (*Keeper, error) {
	files := readFiles(dir)
	c, refused := Load(dir)
	if refused != nil {
		var err error
		c, err = load(dir, KeyFile)
		if err != nil {
			return nil, refused
		}
	}
	if c.Role != RoleServer {
		return nil, fmt.Errorf("%s holds the credentials of %s: name a server's bundle from `tollgate init`", dir, c.Identity)
	}
	return &Keeper{dir: dir, current: c, files: files, refused: refused}, nil
}

// Keeper returns a keeper that always holds these credentials.
func (c *Credentials) Keeper() *Keeper { return &Keeper{current: c} }

// Server returns the server's id.
func (k *Keeper) Server() domain.MachineID { return k.Current().Server }

// Cluster returns the id of the server's cluster.
func (k *Keeper) Cluster() string { return k.Current().Cluster() }

// Current returns the newest good credentials.
func (k *Keeper) Current() *Credentials {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.dir != "" && time.Since(k.checked) >= recheck {
		k.checked = time.Now()
		k.reload()
	}
	return k.inUse()
}

// Trust returns whom the server trusts now.
func (k *Keeper) Trust() *Trust { return k.Current().trust }

// Refused says why the files in the bundle are not in use, or is nil.
func (k *Keeper) Refused() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.refused
}

// reload keeps the old credentials if the new ones are bad. A renewal that has
// replaced only one file so far looks bad, and is taken up when the other changes.
func (k *Keeper) reload() {
	files := readFiles(k.dir)
	changed := files != k.files
	if !changed && k.refused == nil { // otherwise they may have come into date
		return
	}
	k.files = files
	c, err := Load(k.dir)
	switch {
	case err != nil:
	case c.Identity != k.current.Identity || c.issuedFor != k.current.issuedFor:
		err = fmt.Errorf("%s now holds the credentials of %s of cluster %s", k.dir, c.Identity, c.Cluster())
	case !c.trust.follows(k.current.trust):
		err = fmt.Errorf("%s in %s is older than version %d, which is in use, or is another cluster's", AuthorityFile, k.dir, k.current.trust.Version())
	}
	k.refused = err
	if err != nil && changed {
		slog.Warn("keeping the old credentials", "error", err)
	}
	if err != nil {
		return
	}
	learnt := k.learnt
	k.current = c
	k.informed = nil
	k.learnt = nil
	if learnt != nil {
		k.overlay(learnt)
	}
	k.noteInMemory()
	slog.Info("took up new credentials", "expires", c.Expires, "authority", c.Issuer(), "trust_version", c.trust.Version())
}

func readFiles(dir string) (files [3]string) {
	for i, name := range []string{AuthorityFile, CertificateFile, KeyFile} {
		text, _ := os.ReadFile(filepath.Join(dir, name)) // if it fails, so does Load
		files[i] = string(text)
	}
	return files
}
