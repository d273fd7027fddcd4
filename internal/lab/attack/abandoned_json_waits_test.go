//go:build heavy

package attack

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// One terminal asks, as JSON, to wait for a payment of its own, sends one byte more, and hangs up.
// A terminal may have 512 plain calls open and 8 connections, and none of these has a connection.
func TestAbandonedJSONWaitsEnd(t *testing.T) {
	const calls = 2100
	c := localtest.Start(t, localcluster.Options{Env: []string{"GOMAXPROCS=2"}})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 2, Owner: 1, Currency: "EUR", OpeningBalance: 1000})
	till := localtest.Dial(t, c, "1.1", client.Config{})
	terms := client.Transfer(1, 2, 1, "EUR")
	terms.VoteLater = true
	terms.VoteTimeout = 5 * time.Minute
	id := till.NewID(terms)
	if _, err := till.Propose(t.Context(), id, terms); err != nil {
		t.Fatal(err)
	}
	till.Close()
	settings, err := client.LoadCredentials(localtest.Enrol(t, c, "1.1"))
	if err != nil {
		t.Fatal(err)
	}
	settings.ClientSessionCache = tls.NewLRUClientSessionCache(1)

	goroutines := func() (n int) {
		response, err := http.Get("http://" + c.Config.Server(1).Monitor + "/metrics")
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		for lines := bufio.NewScanner(response.Body); lines.Scan() && n == 0; {
			fmt.Sscanf(lines.Text(), "go_goroutines %d", &n)
		}
		return n
	}
	before := goroutines()
	heapBefore, _ := c.LiveHeap(t.Context(), 1)

	body := fmt.Sprintf(`{"id": %q, "wait": true}`, id)
	var padding strings.Builder // each call keeps its headers
	for i := range 1000 {
		fmt.Fprintf(&padding, "%x:\r\n", i)
	}
	request := fmt.Sprintf("POST /tollgate.v1.Clearing/Status HTTP/1.1\r\nHost: tollgate\r\n%sContent-Length: %d\r\n\r\n%s", &padding, len(body), body)
	const atOnce = 7
	for range calls / atOnce {
		var conns []*tls.Conn
		for range atOnce {
			conn, err := tls.Dial("tcp", c.Config.Server(1).Door, settings)
			if err != nil {
				t.Fatal(err)
			}
			conn.Write([]byte(request))
			conns = append(conns, conn)
		}
		time.Sleep(5 * time.Millisecond)
		for _, conn := range conns {
			conn.Write([]byte("P")) // the beginning of another request
		}
		time.Sleep(45 * time.Millisecond) // within its 1 MiB a second
		for _, conn := range conns {
			conn.Close()
		}
	}
	time.Sleep(15 * time.Second)
	heap, _ := c.LiveHeap(t.Context(), 1)
	if left := goroutines() - before; left > 600 {
		t.Errorf("15 s after one terminal closed its last connection, the door still serves %d of its %d calls, with %d MB more heap", left, calls, (heap-heapBefore)>>20)
	}
}
