package drill

import (
	"context"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/recording"
	"github.com/tollgate-clearing/tollgate/internal/lab/scripted"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const (
	// A script's own terminals belong to members from ownMember up, and its
	// accounts start at ownAccount. No workload reaches either.
	ownMember  domain.MemberID = 1000
	ownAccount uint64          = 1 << 40

	// patience bounds a call that must succeed in the end.
	patience = 2 * time.Minute
)

// config returns the settings of one of the script's own terminals, which is
// recorded in the load's history.
func (r *run) config(id identity.Identity) client.Config {
	credentials, err := r.cluster.Authority.Issue(id)
	r.must(err)
	return client.Config{Servers: r.doorsFor(id), TLS: credentials.ClientTLS(), Observer: r.history().Observer(name(id.Terminal).Proto())}
}

// doorsFor leaves an operator out of the servers that are only doors, and a terminal out of the rest.
func (r *run) doorsFor(id identity.Identity) []string {
	if id.Terminal.Operator() {
		return r.cluster.Config.ForOperators()
	}
	return r.cluster.Config.ForTerminals()
}

func name(id domain.TerminalID) client.Terminal {
	return client.Terminal{Member: uint32(id.Member()), Number: id.Number()}
}

func (r *run) history() *recording.Writer {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.recorder == nil {
		var err error
		r.recorder, err = recording.Create(r.load.History(), "drill")
		r.must(err)
	}
	return r.recorder
}

// dial connects a terminal, which finish closes.
func (r *run) dial(config client.Config) *client.Client {
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	c, err := client.Dial(ctx, config)
	r.must(err)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.clients = append(r.clients, c.Close)
	return c
}

func (r *run) dismissClients() (err error) {
	for _, dismiss := range r.clients {
		dismiss()
	}
	if r.recorder != nil {
		err = r.recorder.Close()
	}
	r.clients = nil
	r.recorder = nil
	r.probe = nil
	return err
}

// open opens fresh accounts for a member, and returns them by shard: at least
// perShard on each.
func (r *run) open(owner domain.MemberID, perShard int) [][]uint64 {
	run, byShard := r.openUnrecorded(owner, perShard)
	r.history().Opened(run)
	return byShard
}

// openUnrecorded is for accounts whose payments are in no history, so that the checker does not read them.
func (r *run) openUnrecorded(owner domain.MemberID, perShard int) (*pb.AccountRun, [][]uint64) {
	byShard := make([][]uint64, r.cluster.Topology.Shards())
	r.mu.Lock()
	run := &pb.AccountRun{First: ownAccount + r.opened, Owner: uint32(owner), Currency: workload.Currency, OpeningBalance: workload.OpeningBalance}
	for short := len(byShard); short > 0; run.Count++ {
		account := run.First + uint64(run.Count)
		shard := r.cluster.Topology.ShardOfAccount(domain.AccountID(account))
		byShard[shard] = append(byShard[shard], account)
		if len(byShard[shard]) == perShard {
			short--
		}
	}
	r.opened += uint64(run.Count)
	r.mu.Unlock()

	var door domain.MachineID
	r.must(localcluster.Poll(r.ctx, func() error {
		door = door%domain.MachineID(len(r.cluster.Holders())) + 1
		ctx, cancel := context.WithTimeout(r.ctx, 5*time.Second)
		defer cancel()
		_, err := r.cluster.Operate(door).OpenAccounts(ctx, &pb.OpenAccountsRequest{Runs: []*pb.AccountRun{run}})
		return err
	}))
	return run, byShard
}

// A caller sends requests until they are answered. It is a client here, or in a scripted process.
type caller interface {
	Do(context.Context, *pb.Request) (*pb.Response, error)
}

// do sends a request that must succeed.
func (r *run) do(c caller, request *pb.Request) *pb.Response {
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	response, err := c.Do(ctx, request)
	r.must(err)
	return response
}

func (r *run) gateway(member domain.MemberID, number uint32) *client.Client {
	return r.dial(r.config(identity.Gateway(domain.Terminal(member, number))))
}

// terminals connects n terminals of a member, numbered from first.
func (r *run) terminals(member domain.MemberID, first uint32, n int) []*client.Client {
	clients := make([]*client.Client, n)
	r.each(n, 16, func(i int) {
		clients[i] = r.dial(r.config(identity.Terminal(domain.Terminal(member, first+uint32(i)))))
	})
	return clients
}

// startScripted starts a process to freeze or kill. It is killed by finish at the latest.
func (r *run) startScripted() *scripted.Process {
	p, err := scripted.Start(r.cluster, r.load.History())
	r.must(err)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.clients = append(r.clients, p.Kill)
	return p
}
