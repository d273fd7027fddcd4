package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// profile fetches a CPU profile of the timed part of the run, or of its first 30 s, from every server at once.
func (l *Load) profile(ctx context.Context) error {
	dir := l.options.Profiles
	seconds := min(max(1, int(l.plan.Duration.Seconds())), 30)
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	time.Sleep(time.Until(l.origin))
	var group errgroup.Group
	for _, server := range l.target.Config.Present() {
		group.Go(func() error {
			return l.fetch(ctx, server, fmt.Sprint("/debug/pprof/profile?seconds=", seconds), func(page io.Reader) error {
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

// fetch reads a page of a server's monitor port, as an operator.
func (l *Load) fetch(ctx context.Context, server clusterfile.Server, path string, read func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+server.Monitor+path, nil)
	if err != nil {
		return err
	}
	transport := &http.Transport{TLSClientConfig: l.target.Operator.ClientTLS(), DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("get %s: %s", request.URL, response.Status)
	}
	return read(response.Body)
}
