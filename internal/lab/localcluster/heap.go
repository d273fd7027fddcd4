package localcluster

import (
	"bufio"
	"context"
	"fmt"
	"net/http"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// LiveHeap has a server collect its garbage, and returns the bytes that are left.
func (c *Cluster) LiveHeap(ctx context.Context, id domain.MachineID) (bytes int64, err error) {
	url := "https://" + c.Config.Server(id).Monitor + "/debug/pprof/heap?gc=1&debug=1"
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0, err
	}
	transport := &http.Transport{TLSClientConfig: c.Operator.ClientTLS(), DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return 0, fmt.Errorf("get %s: %w", url, err)
	}
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if _, err := fmt.Sscanf(lines.Text(), "# HeapAlloc = %d", &bytes); err == nil {
			return bytes, nil
		}
	}
	return 0, fmt.Errorf("get %s: %s, and no size of the heap", url, response.Status)
}
