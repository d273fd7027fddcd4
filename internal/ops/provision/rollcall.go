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
	// absent means that nothing takes the connection, or something that is plainly no server of the cluster.
	absent presence = iota
	// mute means that something takes it and shows no certificate, as a paused server does.
	mute
	// distrusted means that the cluster's certificate is shown, and does not pass.
	distrusted
	serving
)

// A roll has a cluster's servers by their presence, removed ones too.
type roll map[presence][]clusterfile.Server

// CheckStopped fails if a door or the place shows that some server runs. It returns those that may only be paused.
func (f *Folder) CheckStopped(ctx context.Context) (paused []clusterfile.Server, _ error) {
	found, err := callRoll(ctx, f.Config, f.OperatorDir())
	if err != nil {
		return nil, err
	}
	if running := slices.Concat(found[serving], found[distrusted]); len(running) > 0 {
		return nil, fmt.Errorf("%d of the old servers still run, such as server %d at %s: stop them all, for good, and run this again", len(running), running[0].ID, running[0].Door)
	}
	return found[mute], f.CheckNotShipping(ctx)
}

// checkStoppedOrFenced lets a paused server pass only if it will find the mark of the restore when it wakes.
func (f *Folder) checkStoppedOrFenced(ctx context.Context) error {
	paused, err := f.CheckStopped(ctx)
	if err == nil && len(paused) > 0 && f.Config.Backups.Address == "" {
		return fmt.Errorf("server %d at %s may only be paused, since its door takes connections: stop it for good or, if something else listens there, use tollgate recover --stopped", paused[0].ID, paused[0].Door)
	}
	return err
}

// Down returns the servers whose doors an operator cannot use.
func (f *Folder) Down(ctx context.Context, operator domain.TerminalID) ([]clusterfile.Server, error) {
	found, err := callRoll(ctx, f.Config, f.TerminalDir(operator))
	return slices.DeleteFunc(slices.Concat(found[absent], found[mute], found[distrusted]), func(s clusterfile.Server) bool { return s.Removed }), err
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
	if err != nil {
		return absent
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
