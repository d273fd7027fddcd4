package loadclient

import (
	"crypto/rand"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// A slowRandom stands for the computing that a handshake does, and notes if too many do so at once.
type slowRandom struct {
	readers atomic.Int32
	crowded atomic.Bool
}

func (r *slowRandom) Read(b []byte) (int, error) {
	if r.readers.Add(1) > maxComputing {
		r.crowded.Store(true)
	}
	defer r.readers.Add(-1)
	time.Sleep(time.Millisecond)
	return rand.Read(b)
}

// The server never answers.
func TestACrowdComputesItsHandshakesInTurns(t *testing.T) {
	shorttest.Skip(t)
	const lines = 40
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	random := new(slowRandom)
	config := Config{Doors: []string{listener.Addr().String()}, Crowded: true, Agenda: must(NewAgenda())}
	defer config.Agenda.Close()
	config.TLS = must(must(identity.NewAuthority("test")).Issue(identity.Terminal(domain.Terminal(1, 1)))).ClientTLS()
	config.TLS.Rand = random
	for range lines {
		l := New(config)
		defer l.Close()
		l.Call(put(1, nil), func(Answer) {})
	}
	for range lines {
		conn := must(listener.Accept())
		defer conn.Close()
		_, _ = conn.Read(make([]byte, 1)) // its greeting, unless it has given up
	}
	if random.crowded.Load() {
		t.Errorf("over %d handshakes computed at once, and an answer would wait behind them all", maxComputing)
	}
}
