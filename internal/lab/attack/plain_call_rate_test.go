//go:build heavy

package attack

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// A terminal's requests_per_second must bound its plain gRPC calls too. The limit
// is lowered to 500 here, so that even a slow machine can show it being exceeded.
func TestPlainCallsKeepToRequestsPerSecond(t *testing.T) {
	const limit, seconds = 500, 5
	limits := domain.DefaultLimits()
	limits.Terminal.RequestsPerSecond = limit
	c := localtest.Start(t, localcluster.Options{Replicas: 1, Limits: &limits, Env: []string{"GOMAXPROCS=2"}})
	settings, err := client.LoadCredentials(localtest.Enrol(t, c, "1.1"))
	if err != nil {
		t.Fatal(err)
	}
	cpu := c.Sum(t.Context(), "cpu_us_total")
	answered := makePlainCalls(t, c.Config.Server(1).Door, settings, "/tollgate.v1.Clearing/NewId", []byte{0, 0, 0, 0, 2, 8, 1}, seconds*time.Second)
	cores := float64(c.Sum(t.Context(), "cpu_us_total")-cpu) / 1e6 / seconds
	if answered > 2*limit*(seconds+1) {
		t.Errorf("a terminal that may make %d requests a second had %d plain calls a second answered, and kept %.1f cores of the server busy", limit, answered/seconds, cores)
	}
}

// makePlainCalls keeps 400 calls open on one connection, and returns how many were answered.
func makePlainCalls(t *testing.T, address string, settings *tls.Config, path string, message []byte, length time.Duration) int64 {
	settings = settings.Clone()
	settings.NextProtos = []string{"h2"}
	conn, err := tls.Dial("tcp", address, settings)
	if err != nil {
		t.Error(err)
		return 0
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(length))
	out := bufio.NewWriter(conn)
	out.WriteString(http2.ClientPreface)
	framer := http2.NewFramer(out, nil)
	framer.WriteSettings()
	framer.WriteWindowUpdate(0, 1<<30)

	var answered atomic.Int64
	ended := make(chan struct{}, 1<<12)
	go func() {
		defer close(ended)
		for in := http2.NewFramer(nil, bufio.NewReader(conn)); ; {
			f, err := in.ReadFrame()
			if err != nil {
				return
			}
			if h, ok := f.(*http2.HeadersFrame); ok && h.StreamEnded() {
				answered.Add(1)
				ended <- struct{}{}
			}
		}
	}()
	var block bytes.Buffer
	headers := hpack.NewEncoder(&block)
	for id, open := uint32(1), 0; ; id, open = id+2, open+1 {
		if open == 400 {
			out.Flush()
			for ; open > 200; open-- {
				if _, alive := <-ended; !alive {
					return answered.Load()
				}
			}
		}
		block.Reset()
		for _, h := range [][2]string{{":method", "POST"}, {":scheme", "https"}, {":authority", "tollgate"}, {":path", path}, {"content-type", "application/grpc"}} {
			headers.WriteField(hpack.HeaderField{Name: h[0], Value: h[1]})
		}
		framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: message == nil})
		if message != nil {
			framer.WriteData(id, true, message)
		}
	}
}
