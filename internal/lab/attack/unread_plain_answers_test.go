//go:build heavy

package attack

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// One ordinary terminal asks for pages of its own feed as plain gRPC calls, within its budget,
// and opens no flow-control window for the answers. docs/security.md allows it 512 open plain
// calls, and says that a caller which takes nothing for 10 s is closed.
func TestUnreadPlainAnswersAreBounded(t *testing.T) {
	const calls, perConnection = 3000, 2000
	c := localtest.Start(t, localcluster.Options{Env: []string{"GOMAXPROCS=2"}})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 2, Owner: 1, Currency: "EUR", OpeningBalance: 1000})
	till := localtest.Dial(t, c, "1.1", client.Config{})
	sale := client.Transfer(2, 1, 110, "EUR")
	saleID := till.NewID(sale)
	saleID.Proposer.Number = 1 << 31
	saleID.Anchor = 1 << 63
	if p, err := till.Pay(t.Context(), saleID, sale); err != nil || !p.Committed() {
		t.Fatal(p, err)
	}
	for range 110 { // a full page of its own postings, with the longest reference and a refund's id
		terms := client.Transfer(1, 2, 1, "EUR")
		terms.Reference = strings.Repeat("x", 64)
		terms.Refunds = saleID
		if p, err := till.Pay(t.Context(), till.NewID(terms), terms); err != nil || !p.Committed() {
			t.Fatal(p, err)
		}
	}
	till.Close()
	settings, err := client.LoadCredentials(localtest.Enrol(t, c, "1.1"))
	if err != nil {
		t.Fatal(err)
	}
	heap := func() int64 {
		bytes, err := c.LiveHeap(t.Context(), 1)
		if err != nil {
			t.Fatal(err)
		}
		return bytes >> 20
	}
	resident := func() int64 {
		state, err := c.Describe(t.Context(), 1)
		if err != nil {
			t.Fatal(err)
		}
		return state.Metrics["rss_bytes"] >> 20
	}
	before, residentBefore := heap(), resident()

	var deaf *deafCaller
	began := time.Now()
	for i := range calls {
		if i%perConnection == 0 {
			deaf = dialDeafCaller(t, c.Config.Server(1).Door, settings)
		}
		if deaf.call("/tollgate.v1.Clearing/Feed", &pb.FeedRequest{}) != nil {
			break // the door has closed it, which is right
		}
		time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / 400)))
	}
	t.Logf("after %d calls in %v: live heap %d MB, from %d; resident %d MB, from %d", calls, time.Since(began).Round(time.Second), heap(), before, resident(), residentBefore)
	time.Sleep(20 * time.Second) // 10 s without progress, and a sweep
	if grown := heap() - before; grown > 100 {
		t.Errorf("20 s after its last call, one terminal that reads no answer still holds %d MB of the server's heap (resident: %d MB)", grown, resident())
	}
}

// A deafCaller speaks HTTP/2 with a window of zero, so the server can send it no data.
type deafCaller struct {
	framer *http2.Framer
	next   uint32
}

func dialDeafCaller(t *testing.T, address string, settings *tls.Config) *deafCaller {
	settings = settings.Clone()
	settings.NextProtos = []string{"h2"}
	conn, err := tls.Dial("tcp", address, settings)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	conn.Write([]byte(http2.ClientPreface))
	d := &deafCaller{framer: http2.NewFramer(conn, nil), next: 1}
	d.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
	go func() { // headers and settings are taken, so the socket is never full
		for in := http2.NewFramer(nil, conn); ; {
			if _, err := in.ReadFrame(); err != nil {
				return
			}
		}
	}()
	return d
}

func (d *deafCaller) call(path string, request proto.Message) error {
	var block bytes.Buffer
	headers := hpack.NewEncoder(&block)
	for _, h := range [][2]string{{":method", "POST"}, {":scheme", "https"}, {":authority", "tollgate"}, {":path", path}, {"content-type", "application/grpc"}} {
		headers.WriteField(hpack.HeaderField{Name: h[0], Value: h[1], Sensitive: true})
	}
	body, _ := proto.Marshal(request)
	id := d.next
	d.next += 2
	if err := d.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true}); err != nil {
		return err
	}
	return d.framer.WriteData(id, true, append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...))
}
