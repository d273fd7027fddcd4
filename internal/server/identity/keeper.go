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

// A Keeper holds a server's credentials. It takes up renewed ones when their
// files change, so that renewal needs no restart.
type Keeper struct {
	dir string // empty if the credentials exist only in memory

	mu      sync.Mutex
	current *Credentials
	checked time.Time
	files   [2]time.Time // when the certificate and the key last changed
}

// Keep reads a server's credentials from its bundle.
func Keep(dir string) (*Keeper, error) {
	files := changeTimes(dir)
	c, err := Load(dir)
	if err != nil {
		return nil, err
	}
	if c.Role != RoleServer {
		return nil, fmt.Errorf("%s holds the credentials of %s: name a server's bundle from `tollgate init`", dir, c.Identity)
	}
	return &Keeper{dir: dir, current: c, files: files}, nil
}

// Keeper returns a keeper that always holds these credentials.
func (c *Credentials) Keeper() *Keeper { return &Keeper{current: c} }

// Server returns the server's id.
func (k *Keeper) Server() domain.ServerID { return k.Current().Server }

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
	return k.current
}

// reload keeps the old credentials if the new ones are bad. A renewal that has
// replaced only one file so far looks bad, and is taken up when the other changes.
func (k *Keeper) reload() {
	files := changeTimes(k.dir)
	if files == k.files {
		return
	}
	k.files = files
	c, err := Load(k.dir)
	if err == nil && (c.Identity != k.current.Identity || c.issuedFor != k.current.issuedFor || !c.trust.root.Equal(k.current.trust.root)) {
		err = fmt.Errorf("%s now holds the credentials of %s of cluster %s", k.dir, c.Identity, c.Cluster())
	}
	if err != nil {
		slog.Warn("keeping the old certificate", "error", err)
		return
	}
	k.current = c
	slog.Info("certificate renewed", "expires", c.Expires)
}

func changeTimes(dir string) (times [2]time.Time) {
	for i, name := range []string{CertificateFile, KeyFile} {
		if info, err := os.Stat(filepath.Join(dir, name)); err == nil {
			times[i] = info.ModTime()
		}
	}
	return times
}
