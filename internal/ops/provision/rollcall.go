package provision

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// answerWithin is how long a door has to take a connection and finish its handshake.
const answerWithin = 5 * time.Second

// A presence is what a call at a server's door shows.
type presence int

const (
	// absent means that the connection is refused, or taken by something that is plainly no server of the cluster.
	absent presence = iota
	// silent means that its host is out of reach, which a cut does as well as a fire.
	silent
	// mute means that something takes it and shows no certificate, as a paused server does.
	mute
	// distrusted means that the cluster's certificate is shown, and does not pass.
	distrusted
	serving
)

// A roll has a cluster's servers by their presence, removed ones too.
type roll map[presence][]clusterfile.Server

// checkDoors fails if they show that some server runs, or may only be paused. Against the second, an operator's word counts.
func (f *Folder) checkDoors(ctx context.Context, stopped bool) (roll, error) {
	found, err := callRoll(ctx, f.Config, f.OperatorDir())
	if err != nil {
		return nil, err
	}
	if running := slices.Concat(found[serving], found[distrusted]); len(running) > 0 {
		return nil, fmt.Errorf("%d of the old servers still run, such as server %d at %s: stop them all, for good, and run this again", len(running), running[0].ID, running[0].Door)
	}
	if paused := found[mute]; len(paused) > 0 && !stopped {
		return nil, fmt.Errorf("%d of the old servers may only be paused, since their doors take connections, such as server %d at %s: "+
			"stop them all, for good, or give --stopped if something else listens there", len(paused), paused[0].ID, paused[0].Door)
	}
	found[silent] = slices.DeleteFunc(found[silent], func(s clusterfile.Server) bool { return s.Removed })
	return found, nil
}

// mayBeCutOff reports whether some server could be running unseen. A firewall refuses a connection just as a host with no server does.
func (r roll) mayBeCutOff() bool {
	return len(r[silent]) > 0 || slices.ContainsFunc(r[absent], func(s clusterfile.Server) bool { return !s.Removed && !isFreeHere(s.Door) })
}

// isFreeHere reports whether an address is one of this machine's, at which nothing listens. It does not listen itself, so it keeps no server from starting.
func isFreeHere(address string) bool {
	at, err := net.ResolveTCPAddr("tcp4", address)
	if err != nil || at.IP.To4() == nil {
		return false
	}
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return false
	}
	defer func() { _ = syscall.Close(socket) }() // nothing was sent
	return syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1) == nil &&
		syscall.Bind(socket, &syscall.SockaddrInet4{Port: at.Port, Addr: [4]byte(at.IP.To4())}) == nil
}

// Down returns the servers whose doors an operator cannot use.
func (f *Folder) Down(ctx context.Context, operator domain.TerminalID) ([]clusterfile.Server, error) {
	found, err := callRoll(ctx, f.Config, f.TerminalDir(operator))
	return slices.DeleteFunc(slices.Concat(found[absent], found[silent], found[mute], found[distrusted]), func(s clusterfile.Server) bool { return s.Removed }), err
}

func callRoll(ctx context.Context, cluster *clusterfile.Config, credentials string) (roll, error) {
	settings, err := client.LoadCredentials(credentials)
	if err != nil {
		return nil, err
	}
	answers := make([]presence, len(cluster.Servers))
	var calls sync.WaitGroup
	for i, s := range cluster.Servers {
		calls.Go(func() { answers[i] = knock(ctx, s.Door, cluster, settings) })
	}
	calls.Wait()
	found := roll{}
	for i, s := range cluster.Servers {
		found[answers[i]] = append(found[answers[i]], s)
	}
	return found, ctx.Err()
}

func knock(ctx context.Context, door string, cluster *clusterfile.Config, settings *tls.Config) presence {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", door)
	if errors.Is(err, syscall.ECONNREFUSED) {
		return absent
	}
	if err != nil {
		return silent
	}
	defer conn.Close()
	err = tls.Client(conn, settings).HandshakeContext(ctx)
	refused, shown := errors.AsType[*tls.CertificateVerificationError](err)
	_, notTLS := errors.AsType[tls.RecordHeaderError](err)
	switch {
	case err == nil:
		return serving
	case shown && slices.ContainsFunc(refused.UnverifiedCertificates[0].URIs, func(name *url.URL) bool { return cluster.IsOrFollows(name.Host) }):
		return distrusted
	case shown || notTLS:
		return absent
	}
	return mute
}
