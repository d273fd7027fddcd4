//go:build browser

package console_test

import (
	"net/http/httptest"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/console"
)

func TestAListThatCouldNotBeAskedForIsNotShownAsEmpty(t *testing.T) {
	cluster := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 1})
	page := must(console.New(console.Config{Servers: cluster.Config.Doors(), TLS: cluster.Operator.ClientTLS()}))
	server := httptest.NewServer(page)
	t.Cleanup(func() { server.Close(); page.Close() })
	b := newBrowser(t)
	b.do(chromedp.Navigate(page.URL(server.Listener.Addr())))
	b.shows("open", "^No payment is open")

	cluster.Kill(2)
	for _, list := range []string{"open", "locks", "evidence"} {
		b.shows(list, "^Not known for shard 1, which did not answer")
	}
	for _, list := range []string{"members", "terminals", "slow"} {
		b.shows(list, "Not known for server 2, which did not answer")
	}
	b.shows("figures", `Open payments\s+–`)
}
