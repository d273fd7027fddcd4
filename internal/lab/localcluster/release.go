package localcluster

import (
	"context"
	"os"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A Release is a program for a server to run.
type Release struct {
	Binary string
	// Flag, if set, is added to its command line.
	Flag string
}

// Install chooses what the servers run from their next start on.
func (c *Cluster) Install(release Release, ids ...domain.MachineID) {
	for _, id := range ids {
		c.with(id, func(s *server) { s.release = release })
	}
}

// RunUntilExit starts a server that is down and is expected to stop by itself, which is then
// no crash. It returns what that process logged, and how it exited. When the context ends it is killed.
func (c *Cluster) RunUntilExit(ctx context.Context, id domain.MachineID) (log string, err error) {
	before, err := os.ReadFile(c.LogPath(id))
	if err != nil {
		return "", err
	}
	var process *Process
	c.with(id, func(*server) { process, err = c.spawn(id) })
	if err != nil {
		return "", err
	}
	select {
	case <-process.exited:
		err = process.Wait()
	case <-ctx.Done():
		process.Kill()
		err = ctx.Err()
	}
	after, readErr := os.ReadFile(c.LogPath(id))
	if readErr != nil {
		return "", readErr
	}
	return string(after[len(before):]), err
}
