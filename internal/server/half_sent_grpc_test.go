//go:build heavy

package server_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// untilDone is the part of a message that never comes.
type untilDone struct{ context.Context }

func (u untilDone) Read([]byte) (int, error) {
	<-u.Done()
	return 0, u.Err()
}

// One member's ordinary terminals begin gRPC messages, and finish none. Each keeps within all its limits.
// They are to get no more of a door than they would over frames.
func TestOneMembersHalfSentGRPCMessagesTakeBoundedMemory(t *testing.T) {
	const terminals, streams, plainCalls = 20, 16, 480
	c := localtest.Start(t, localcluster.Options{Replicas: 1})
	before, err := c.LiveHeap(t.Context(), 1)
	check(t, err)
	message := make([]byte, 1<<20)
	binary.BigEndian.PutUint32(message[1:], 1<<20) // so five bytes are missing

	for n := range terminals {
		credentials, err := client.LoadCredentials(localtest.Enrol(t, c, fmt.Sprint("7.", n+1)))
		check(t, err)
		transport := &http.Transport{TLSClientConfig: credentials.Clone(), Protocols: new(http.Protocols), MaxConnsPerHost: 1}
		transport.Protocols.SetHTTP2(true) // and no other, which is how a door knows gRPC
		t.Cleanup(transport.CloseIdleConnections)
		begin := func(call string, part []byte) {
			body := io.MultiReader(bytes.NewReader(part), untilDone{t.Context()})
			request, _ := http.NewRequestWithContext(t.Context(), "POST", "https://"+c.Config.Doors()[0]+"/tollgate.v1.Clearing/"+call, body)
			request.Header.Set("Content-Type", "application/grpc")
			if response, err := transport.RoundTrip(request); err == nil {
				<-t.Context().Done()
				response.Body.Close()
			}
		}
		for range streams {
			go begin("Connect", message)
		}
		for range plainCalls {
			go begin("GetAccount", message[:128<<10])
		}
	}

	const most = 512 << 20
	for began := time.Now(); time.Since(began) < 45*time.Second; {
		time.Sleep(5 * time.Second)
		heap, err := c.LiveHeap(t.Context(), 1)
		check(t, err)
		t.Logf("after %.0f s the live heap has grown by %d MiB", time.Since(began).Seconds(), (heap-before)>>20)
		if heap-before > most {
			t.Fatalf("%d terminals of one member hold %d MiB of a server, and nothing bounds it but their number", terminals, (heap-before)>>20)
		}
	}
}
