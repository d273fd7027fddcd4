package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"time"

	"google.golang.org/grpc"

	"github.com/tollgate-clearing/tollgate/internal/clientcore"
	"github.com/tollgate-clearing/tollgate/proto/tcp"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A Config says how to reach a cluster, and as whom. Only Servers and TLS are needed.
type Config struct {
	// Servers are some servers' addresses. The client learns the rest.
	Servers []string
	// TLS holds the caller's certificate and the cluster's authority. See LoadCredentials.
	TLS *tls.Config

	// Vote makes the client a participant. It is called once for each invitation,
	// on a goroutine of its own, with a context that ends at the vote's deadline.
	// An error casts no vote; if the invitation comes again, Vote is asked again.
	//
	// Its yes alone signs no debit and lends no lease. If the terms ask that of this
	// terminal, the client votes no instead, unless Consent covers them.
	Vote func(context.Context, Invitation) (yes bool, err error)
	// Consent, if set, is called after each yes from Vote, and names what that yes may give
	// away. Take its accounts and amounts from your own records, and never from the
	// invitation: anyone may invite you, as often as they like. An error is as for Vote.
	Consent func(context.Context, Invitation) (Consent, error)
	// Preview, if set, is shown most payments that name this terminal while they are still being replicated, on a goroutine of its own.
	// With ForMember, it is shown those that this gateway will be asked about for its member too.
	// If an invitation to the very same terms follows, Vote is called once Preview has returned, and finds the result in Invitation.Previewed.
	// Look things up here, but hold nothing: the payment may never start, and then only the context ends. Vote must also work without.
	//
	// It takes up to a round trip between the sites off each payment. It is off because it costs the cluster another message for each
	// vote. Set it if you think for longer than that round trip, and not by preparing a database. journal/early-invitations.md has the runs.
	Preview func(context.Context, Preview) any
	// VoteAll takes the place of Vote and Consent, at a fraction of their cost, in a gateway that decides at once or in bulk. It is given the
	// invitations that have come since its last call, up to 1,024, and sets the Choice and Consent of each. It must not keep the slice.
	// Its calls do not overlap, so it must not wait for a person. The context ends at the last of the deadlines.
	VoteAll func(context.Context, []Ballot)
	// Overruled is told why a yes has become a no. By default that goes to slog.
	Overruled func(Invitation, error)
	// Outcome, if set, is told how each payment that was voted on has ended, or that it is Authorised.
	// That is neither committed nor aborted, and no second call follows it: ask with Status.
	Outcome func(Invitation, Payment)
	// ForMember has a gateway take a share of the invitations that name its whole member, as well as its own. Vote
	// and Consent then speak for the member. Another gateway may be asked for the same vote, and the first to reach the
	// cluster counts. So gateways must record what they prepare in one database, and go by the outcome, not by their votes.
	//
	// It is off because it lets this program sign the member's debits. Set it in each of a bank's gateways. journal/members-as-voters.md has the design.
	ForMember bool
	// Listen has invitations and outcomes pushed here even though Vote is not set.
	// Of a terminal's streams that listen, the newest at each server gets them.
	Listen bool
	// NoStandby keeps a client that listens to one connection, unless its server misses a shard. By default it has a
	// second, idle one in another site, where it carries on within a second of its
	// server falling silent, and it pings while it waits for one. With NoStandby, an idle
	// client takes 8 s to notice a server without power, and about 11 s to notice one that is frozen.
	//
	// Without standbys the largest server took about 100 MiB less, and a commit 7% less of the servers' time. NoStandby is off because,
	// without them, the loss of a site failed 4% of the payments of the next 10 s, and with them none. Set it if
	// connections are scarce and no payment waits for this terminal's vote. journal/standby.md has the runs.
	NoStandby bool

	// First is the server to try first. By default it is a random one of Servers.
	First string
	// OnlyThese keeps the client to Servers, as behind a proxy or within one site.
	// If none of them is in another site, it is as with NoStandby.
	//
	// It spares the client attempts on addresses that it cannot reach, a gain that was not measured. It is off because a client
	// that learns every address outlives the loss of those that it was given. Set it if the servers' own addresses are out of
	// reach or forbidden. It has no journal entry of its own: internal/clientcore/README.md has the rules for moving.
	OnlyThese bool
	// Pace is the least time between two batches. A busy gateway that sets a
	// millisecond or so costs its server less, by an amount that was not measured alone. By default nothing is
	// held back, since a terminal has nothing to gather and would only wait. journal/wake-ups.md is about batching.
	Pace time.Duration
	// Silence is how long a server that owes an answer may say nothing before it is
	// taken for dead. It is pinged after three tenths of that. The default is 1 s.
	// A server that has said that it is behind gets more time, and is kept until another has been found.
	Silence time.Duration
	// KeepAlive is the time between an idle connection's TCP keepalives. The
	// default is 5 s, and a negative value sends none. While there is a standby
	// they are twice as far apart, and the standby's own six times. Both double while the line is full.
	KeepAlive time.Duration
	// GRPC makes the stream use gRPC. By default it uses plain frames if the server
	// offers them, which costs both ends less.
	//
	// It gains no speed, only a stream that tools for gRPC understand. It is off because a lone request took 35 µs over gRPC and 12 µs
	// over frames, and a server with 5,000 terminals took 440 to 486 MiB instead of 262 to 318. Set it if
	// something on the way to the servers needs gRPC. journal/terminal-transport.md has the runs.
	GRPC bool
	// Dial replaces the TCP dialer, and KeepAlive with it.
	Dial func(ctx context.Context, address string) (net.Conn, error)

	Observer Observer

	keyring *keyring // made from TLS, by whatever is given the Config
}

// An Observer sees what crosses the wire. Its functions are optional. They are
// called from many goroutines, and must neither block nor change what they see.
type Observer struct {
	// Sending is called before an attempt can reach the server. It must not make a call of its own.
	Sending func(*Attempt)
	// Answered is called once for every attempt that Sending saw, with the same
	// pointer, even if the caller has stopped waiting or no answer ever came.
	Answered func(*Attempt)
	// Invited and Notified see every invitation and outcome that is pushed. An outcome
	// that comes after its attempt has been answered, or given up, counts as pushed.
	Invited  func(invitation *pb.Invitation, received time.Time)
	Notified func(outcome *pb.Payment, received time.Time)

	// OnlyBytes is for an observer that keeps messages as they were on the wire. Its attempts may then lack Request and
	// Response, whose decoding costs more than all else that the client does. InvitedBytes is Invited for such an observer.
	OnlyBytes    bool
	InvitedBytes func(invitation []byte, received time.Time)
}

// An Attempt is one request, sent once to one server.
type Attempt struct {
	Server  uint32
	Request *pb.Request
	// Sent is no later than the request left.
	Sent time.Time
	// Response is nil if no answer came, and then the attempt's fate is unknown.
	Response *pb.Response
	// Received is when the answer came, or was given up.
	Received time.Time
	// RequestBytes is Request as it was encoded, without its tag. ResponseBytes is nil if no answer came.
	RequestBytes, ResponseBytes []byte
	// Mark is the observer's own: Sending may set it for Answered to read.
	Mark uint64
}

func (cfg *Config) listens() bool { return cfg.Listen || cfg.votes() }

func (cfg *Config) votes() bool { return cfg.Vote != nil || cfg.VoteAll != nil }

func (cfg *Config) keepAlive() time.Duration { return cmp.Or(cfg.KeepAlive, 5*time.Second) }

// channel returns a gRPC channel to one server, which costs little while idle.
func (cfg *Config) channel(address string) (*grpc.ClientConn, error) {
	if cfg.TLS == nil {
		return nil, refusal(NotPermitted, "no credentials: set Config.TLS")
	}
	// A window of fixed size needs no pings to estimate it, and takes no memory until used.
	const window = 4 << 20
	channel, err := grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(cfg.keyring.forGRPC()),
		grpc.WithAuthority(cmp.Or(cfg.TLS.ServerName, ServerName)),
		grpc.WithContextDialer(cfg.dial),
		grpc.WithReadBufferSize(0), // TLS has a buffer of its own
		grpc.WithStaticStreamWindowSize(window),
		grpc.WithStaticConnWindowSize(window),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(64<<20)),
		grpc.WithIdleTimeout(0),
		grpc.WithDisableRetry(),
	)
	if err != nil {
		return nil, refusal(Malformed, "cannot use the address %q: %v", address, err)
	}
	return channel, nil
}

func (cfg *Config) dial(ctx context.Context, address string) (net.Conn, error) {
	return cfg.dialWithin(ctx, address, 0)
}

// dialWithin gives TCP the usual time if the limit is zero.
func (cfg *Config) dialWithin(ctx context.Context, address string, limit time.Duration) (net.Conn, error) {
	if cfg.Dial != nil {
		return cfg.Dial(ctx, address)
	}
	dialer := net.Dialer{KeepAlive: -1, Timeout: cmp.Or(limit, max(clientcore.DialLimit, cfg.Silence))}
	if idle := cfg.keepAlive(); idle > 0 {
		dialer.KeepAliveConfig = net.KeepAliveConfig{Enable: true, Idle: idle, Interval: time.Second, Count: 3}
	}
	conn, err := tcp.Dial(ctx, &dialer, address)
	if err != nil {
		return nil, err
	}
	return conn, nil
}
