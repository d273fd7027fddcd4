package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// A narrowLine brings 10 kB a second once it is narrow.
type narrowLine struct {
	net.Conn
	narrow *atomic.Bool
}

func (l narrowLine) Read(b []byte) (int, error) {
	n, err := l.Conn.Read(b[:min(len(b), 500)])
	if l.narrow.Load() {
		time.Sleep(time.Duration(n) * time.Second / 10_000)
	}
	return n, err
}

func TestAPageThatTakesSecondsToArriveIsNotTakenForSilence(t *testing.T) {
	t.Parallel()
	const postings = 3000
	c := localtest.Start(t, localcluster.Options{Shards: 1})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: postings, Owner: 1, Currency: "EUR", OpeningBalance: 1})
	for name, grpc := range map[string]bool{"1.1": false, "1.2": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var narrow atomic.Bool
			shop := localtest.Dial(t, c, name, client.Config{GRPC: grpc, Dial: func(ctx context.Context, address string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
				return narrowLine{conn, &narrow}, err
			}})
			narrow.Store(true)
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			if page, err := shop.Feed(ctx, "", postings); err != nil || len(page.Postings) < postings/2 || int(page.NextLimit()) >= len(page.Postings) {
				t.Errorf("got %d postings, and %v. The next page would have %d", len(page.Postings), err, page.NextLimit())
			}
		})
	}
}
