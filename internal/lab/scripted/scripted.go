// Package scripted runs terminals in another process, which sends only what it is
// told to. A drill can then script every request of a client that it really
// freezes or kills.
package scripted

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/recording"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A Process is a running `tollgate puppet`. Orders given while it is frozen are
// carried out the moment that it wakes.
type Process struct {
	*localcluster.Process
	orders *rpc.Client
}

// Start starts a scripted process for the cluster, which records in the given history.
func Start(c *localcluster.Cluster, historyDir string) (*Process, error) {
	cmd := exec.Command(c.Binary, "puppet", c.Dir, historyDir)
	cmd.Stderr = os.Stderr
	orders, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	replies, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	process, err := localcluster.Spawn(cmd)
	if err != nil {
		return nil, fmt.Errorf("start a scripted process: %w", err)
	}
	return &Process{process, rpc.NewClient(pipes{replies, orders})}, nil
}

// A Terminal is one identity in a scripted process. It connects at its first request.
type Terminal struct {
	process *Process
	who     identity.Identity
}

// As returns the process's terminal with the given identity.
func (p *Process) As(who identity.Identity) Terminal { return Terminal{p, who} }

// Do is client.Client's, carried out in the process. An order cannot be called
// back, so Do returns only when the process answers or dies.
func (t Terminal) Do(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	encoded, err := proto.Marshal(request)
	if err != nil {
		return nil, err
	}
	var reply Reply
	if err := t.process.orders.Call("Scripted.Do", Order{t.who, encoded}, &reply); err != nil {
		return nil, fmt.Errorf("scripted terminal %v: %w", t.who, err)
	}
	if reply.Code != 0 {
		return nil, &client.Error{Code: client.Code(reply.Code), Message: reply.Message, Unknown: reply.Unknown}
	}
	response := new(pb.Response)
	return response, proto.Unmarshal(reply.Response, response)
}

// An Order is a request for a scripted process to send.
type Order struct {
	Who     identity.Identity
	Request []byte
}

// A Reply is an order's response, or its client.Error.
type Reply struct {
	Response []byte
	Code     int32
	Message  string
	Unknown  bool
}

// Serve is the scripted process's side. It follows orders until they end.
func Serve(ctx context.Context, clusterDir, historyDir string, orders io.Reader, replies io.WriteCloser) error {
	folder, err := provision.Open(clusterDir)
	if err != nil {
		return err
	}
	// It is never closed, since a scripted process ends by being killed.
	record, err := recording.Create(historyDir, "puppet")
	if err != nil {
		return err
	}
	server := rpc.NewServer()
	if err := server.RegisterName("Scripted", &host{ctx: ctx, folder: folder, record: record}); err != nil {
		return err
	}
	server.ServeConn(pipes{orders, replies})
	return nil
}

type host struct {
	ctx     context.Context
	folder  *provision.Folder
	record  *recording.Writer
	clients sync.Map // from an identity to a function that dials once
}

func (h *host) Do(order Order, reply *Reply) error {
	dial, _ := h.clients.LoadOrStore(order.Who, sync.OnceValues(func() (*client.Client, error) {
		return h.dial(order.Who)
	}))
	c, err := dial.(func() (*client.Client, error))()
	if err != nil {
		return err
	}
	request := new(pb.Request)
	if err := proto.Unmarshal(order.Request, request); err != nil {
		return err
	}
	response, err := c.Do(h.ctx, request)
	if failure, ok := errors.AsType[*client.Error](err); ok {
		*reply = Reply{Code: int32(failure.Code), Message: failure.Message, Unknown: failure.Unknown}
		return nil
	} else if err != nil {
		return err
	}
	reply.Response, err = proto.Marshal(response)
	return err
}

func (h *host) dial(who identity.Identity) (*client.Client, error) {
	credentials, err := h.folder.Authority.Following(h.folder.AuthorityDir()).Issue(who)
	if err != nil {
		return nil, err
	}
	self := &pb.Terminal{Member: uint32(who.Terminal.Member()), Number: who.Terminal.Number()}
	return client.Dial(h.ctx, client.Config{Servers: h.folder.Config.Doors(), TLS: credentials.ClientTLS(), Observer: h.record.UntimedObserver(self)})
}

type pipes struct {
	io.Reader
	io.WriteCloser
}
