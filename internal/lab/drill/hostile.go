package drill

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	rand "github.com/tollgate-clearing/tollgate/internal/base/randtest"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A hostile gateway has a true certificate and means harm. At every door it
// floods, hoards open payments, leaves answers unread and dribbles bytes.
// It ignores errors and tries again. None of its payments can commit, so it is not recorded.
type hostile struct {
	r        *run
	self     domain.TerminalID
	tls      *tls.Config
	accounts []uint64
	sent     atomic.Int64
}

func (r *run) newHostile() *hostile {
	h := &hostile{r: r, self: domain.Terminal(ownMember+1, 1)}
	h.tls = r.config(identity.Gateway(h.self)).TLS
	for _, accounts := range r.open(h.self.Member(), 2) {
		h.accounts = append(h.accounts, accounts...)
	}
	return h
}

// attack starts. The function that it returns stops, and counts the requests sent.
func (h *hostile) attack() (stop func() int) {
	ctx, cancel := context.WithCancel(h.r.ctx)
	var group sync.WaitGroup
	keep := func(try func()) {
		group.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				try()
			}
		})
	}
	for _, door := range h.r.cluster.Config.ForTerminals() {
		keep(func() { h.flood(ctx, door, true) })
		keep(func() { h.flood(ctx, door, false) })
		for range 20 {
			keep(func() { dribble(ctx, door) })
		}
	}
	return func() int {
		cancel()
		group.Wait()
		return int(h.sent.Load())
	}
}

// flood sends full batches as fast as the door will take them.
func (h *hostile) flood(ctx context.Context, door string, read bool) {
	conn, err := grpc.NewClient("passthrough:///"+door, grpc.WithNoProxy(), grpc.WithTransportCredentials(credentials.NewTLS(h.tls)))
	if err != nil {
		return
	}
	defer conn.Close()
	stream, err := pb.NewClearingClient(conn).Connect(ctx)
	if err != nil || stream.Send(&pb.ClientBatch{Hello: &pb.Hello{}}) != nil {
		return
	}
	first, err := stream.Recv()
	if err != nil {
		return
	}
	began := time.Now()
	go func() {
		for read {
			if _, err := stream.Recv(); err != nil {
				return
			}
		}
	}()
	for tag := uint64(0); ; {
		batch := &pb.ClientBatch{Requests: make([]*pb.Request, 1024)}
		for i := range batch.Requests {
			tag++
			batch.Requests[i] = h.request(first.Time + uint64(time.Since(began).Milliseconds()))
			batch.Requests[i].Tag = tag
		}
		if stream.Send(batch) != nil {
			return
		}
		h.sent.Add(int64(len(batch.Requests)))
	}
}

// request returns a payment that will stay open, or else something about an
// invented id or token, of the kinds that are last to be shed.
func (h *hostile) request(now uint64) *pb.Request {
	i := rand.N(len(h.accounts))
	from, to := h.accounts[i], h.accounts[(i+1)%len(h.accounts)]
	id := client.PaymentID{Proposer: name(h.self), Anchor: from, Time: now, Key: client.NewKey()}
	switch rand.N(4) {
	case 0:
		terms := client.Transfer(from, to, 1, workload.Currency)
		terms.VoteLater = true
		return payRequest(id, terms)
	case 1:
		return &pb.Request{Body: &pb.Request_Vote{Vote: &pb.VoteRequest{Id: id.Proto(), Digest: make([]byte, 32), Yes: true}}}
	case 2:
		return &pb.Request{Body: &pb.Request_Release{Release: &pb.ReleaseRequest{Resource: &pb.Resource{Account: from}, Token: rand.Uint64()}}}
	}
	return statusRequest(id)
}

// dribble starts a TLS handshake that never ends.
func dribble(ctx context.Context, door string) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", door)
	if err != nil {
		return
	}
	defer conn.Close()
	_, err = conn.Write([]byte{22, 3, 1, 0x40, 0}) // a handshake record of 16 KiB follows
	for ; err == nil && ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		_, err = conn.Write([]byte{0})
	}
}
