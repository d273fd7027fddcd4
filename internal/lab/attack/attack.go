// Package attack holds what outsiders, revoked terminals and hostile members can try against a server.
// Each attack ignores errors, runs until its context ends, and returns how much it got done.
package attack

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"io"
	"math/big"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/protobuf/proto"
)

// repeat has each of several goroutines call try again and again, and adds up what it returns.
func repeat(ctx context.Context, goroutines int, try func() int) int {
	var total atomic.Int64
	var group sync.WaitGroup
	for range goroutines {
		group.Go(func() {
			for ctx.Err() == nil {
				done := try()
				total.Add(int64(done))
				if done == 0 {
					time.Sleep(10 * time.Millisecond)
				}
			}
		})
	}
	group.Wait()
	return int(total.Load())
}

// connect hands a new connection to use, and then waits until the server closes it.
// It returns 1, or 0 if there was no connection.
func connect(ctx context.Context, address string, use func(net.Conn)) int {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return 0
	}
	_ = conn.(*net.TCPConn).SetLinger(0) // so that this machine does not run out of ports
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	use(conn)
	_, _ = io.Copy(io.Discard, conn) // an attacker does not care
	return 1
}

// Chain presents a self-made chain of up to 100 P-521 certificates, perSecond times a second, and counts
// its connections. Every certificate bears the name of the first one's issuer, so a server that
// looks for a path checks a signature for each.
func Chain(ctx context.Context, address string, certificates, perSecond int) int {
	chain := selfMade()
	chain.Certificate = chain.Certificate[:certificates]
	config := &tls.Config{
		InsecureSkipVerify:   true,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &chain, nil },
	}
	ticks := time.Tick(time.Second / time.Duration(perSecond))
	return repeat(ctx, 20*perSecond, func() int {
		select {
		case <-ticks:
			return connect(ctx, address, func(conn net.Conn) { _ = tls.Client(conn, config).Handshake() }) // an attacker does not care
		case <-ctx.Done():
			return 0
		}
	})
}

// selfMade is made once, since that takes longer than many an attack.
var selfMade = sync.OnceValue(func() (chain tls.Certificate) {
	const certificates = 100
	signer := must(ecdsa.GenerateKey(elliptic.P521(), rand.Reader))
	issuer := &x509.Certificate{Subject: pkix.Name{CommonName: "issuer"}}
	for i := range certificates {
		key := must(ecdsa.GenerateKey(elliptic.P521(), rand.Reader))
		template := &x509.Certificate{SerialNumber: big.NewInt(int64(i + 1)), Subject: issuer.Subject,
			NotAfter: time.Now().Add(24 * time.Hour), IsCA: true, BasicConstraintsValid: true}
		if i == 0 {
			template.Subject = pkix.Name{CommonName: "outsider"}
			template.IsCA = false
			chain.PrivateKey = key
		}
		chain.Certificate = append(chain.Certificate, must(x509.CreateCertificate(rand.Reader, template, issuer, key.Public(), signer)))
	}
	return chain
})

func must[T any](v T, err error) T {
	if err != nil {
		panic(err) // the arguments are fixed, and good
	}
	return v
}

// Silence keeps many connections open. Each sends the opening, which may be empty, and nothing more.
// One that the server closes is opened again at once. It counts the connections.
func Silence(ctx context.Context, address string, connections int, opening string) int {
	return repeat(ctx, connections, func() int {
		return connect(ctx, address, func(conn net.Conn) { _, _ = io.WriteString(conn, opening) }) // an attacker does not care
	})
}

// Scrape has many callers fetch a page as fast as they can, and counts the answers.
func Scrape(ctx context.Context, url string, callers int) int {
	transport := &http.Transport{MaxIdleConnsPerHost: callers}
	defer transport.CloseIdleConnections()
	return repeat(ctx, callers, func() int {
		response, err := transport.RoundTrip(must(http.NewRequestWithContext(ctx, "GET", url, nil)))
		if err != nil {
			return 0
		}
		defer response.Body.Close()
		_, _ = io.Copy(io.Discard, response.Body) // an attacker does not care
		return 1
	})
}

// Reflection asks a door for the description of its API, on several connections and
// without waiting for the answers. It counts the bytes that come back.
func Reflection(ctx context.Context, door string, as *tls.Config) int {
	request := &reflectionpb.ServerReflectionRequest{
		MessageRequest: &reflectionpb.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: "tollgate.v1.Clearing"}}
	return repeat(ctx, 4, func() (bytes int) {
		conn := must(grpc.NewClient("passthrough:///"+door, grpc.WithNoProxy(), grpc.WithTransportCredentials(credentials.NewTLS(as))))
		defer conn.Close()
		stream, err := reflectionpb.NewServerReflectionClient(conn).ServerReflectionInfo(ctx)
		if err != nil {
			return 0
		}
		go func() {
			for {
				if err := stream.Send(request); err != nil {
					return
				}
			}
		}()
		for {
			response, err := stream.Recv()
			if err != nil {
				return bytes
			}
			bytes += proto.Size(response)
		}
	})
}
