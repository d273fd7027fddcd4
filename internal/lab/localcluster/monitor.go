package localcluster

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// LiveHeap has a server collect its garbage, and returns the bytes that are left.
func (c *Cluster) LiveHeap(ctx context.Context, id domain.MachineID) (bytes int64, err error) {
	err = Fetch(ctx, c.Operator, c.Config.Server(id).Monitor, "/debug/pprof/heap?gc=1&debug=1", func(page io.Reader) error {
		for lines := bufio.NewScanner(page); lines.Scan(); {
			if _, err := fmt.Sscanf(lines.Text(), "# HeapAlloc = %d", &bytes); err == nil {
				return nil
			}
		}
		return fmt.Errorf("server %d gave no size of its heap", id)
	})
	return bytes, err
}

// Profile fetches a CPU profile of 1 to 30 s from every server at once, into a folder.
func Profile(ctx context.Context, operator *identity.Credentials, servers []clusterfile.Server, length time.Duration, dir string) error {
	seconds := min(max(1, int(length.Seconds())), 30)
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	var group errgroup.Group
	for _, server := range servers {
		group.Go(func() error {
			return Fetch(ctx, operator, server.Monitor, fmt.Sprint("/debug/pprof/profile?seconds=", seconds), func(page io.Reader) error {
				file, err := os.Create(filepath.Join(dir, fmt.Sprintf("server-%d.pprof", server.ID)))
				if err != nil {
					return err
				}
				_, err = io.Copy(file, page)
				return errors.Join(err, file.Close())
			})
		})
	}
	return group.Wait()
}

// Fetch reads a page of a server's monitor port, as an operator.
func Fetch(ctx context.Context, operator *identity.Credentials, monitor, path string, read func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+monitor+path, nil)
	if err != nil {
		return err
	}
	transport := &http.Transport{TLSClientConfig: operator.ClientTLS(), DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return fmt.Errorf("get %s: %w", request.URL, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("get %s: %s", request.URL, response.Status)
	}
	return read(response.Body)
}
