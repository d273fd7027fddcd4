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
)

// profile fetches a CPU profile of the timed part of the run, or of its first 30 s, from every server at once.
func (l *Load) profile(ctx context.Context) error {
	dir := l.options.Profiles
	target := l.target
	seconds := min(max(1, int(l.plan.Duration.Seconds())), 30)
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	time.Sleep(time.Until(l.origin))
	transport := &http.Transport{TLSClientConfig: target.Operator.ClientTLS()}
	defer transport.CloseIdleConnections()
	var group errgroup.Group
	for _, server := range target.Config.Present() {
		group.Go(func() error {
			url := fmt.Sprintf("https://%s/debug/pprof/profile?seconds=%d", server.Monitor, seconds)
			return download(ctx, &http.Client{Transport: transport}, url, filepath.Join(dir, fmt.Sprintf("server-%d.pprof", server.ID)))
		})
	}
	return group.Wait()
}

func download(ctx context.Context, client *http.Client, url, path string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("get %s: %s", url, response.Status)
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, response.Body)
	return errors.Join(err, file.Close())
}
