package drill

import (
	"context"
	"fmt"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/domain"
	"github.com/tollgate-clearing/tollgate/internal/identity"
	"github.com/tollgate-clearing/tollgate/internal/lab/history"
	"github.com/tollgate-clearing/tollgate/internal/lab/local"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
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
	return client.Config{Servers: r.cluster.Config.Doors(), TLS: credentials.ClientTLS(), Observer: r.history().Observer(name(id.Terminal).Proto())}
}

func name(id domain.TerminalID) client.Terminal {
	return client.Terminal{Member: uint32(id.Member()), Number: id.Number()}
}

func (r *run) history() *history.Writer {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.recorder == nil {
		var err error
		r.recorder, err = history.Create(r.load.History(), "drill")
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
	r.clients, r.recorder, r.probe = nil, nil, nil
	return err
}

// open opens fresh accounts for a member, and returns them by shard: at least
// perShard on each.
func (r *run) open(owner domain.MemberID, perShard int) [][]uint64 {
	byShard := make([][]uint64, r.cluster.Topology.Shards())
	r.mu.Lock()
	run := &pb.AccountRun{First: ownAccount + r.opened, Owner: uint32(owner), Currency: workload.Currency, OpeningBalance: workload.OpeningBalance}
	for short := len(byShard); short > 0; run.Count++ {
		account := run.First + uint64(run.Count)
		shard := r.cluster.Topology.ShardOfAccount(domain.AccountID(account))
		if byShard[shard] = append(byShard[shard], account); len(byShard[shard]) == perShard {
			short--
		}
	}
	r.opened += uint64(run.Count)
	r.mu.Unlock()

	r.history().Opened(run)
	var door domain.ServerID
	r.must(local.Poll(r.ctx, func() error {
		door = door%domain.ServerID(r.cluster.Topology.Servers()) + 1
		ctx, cancel := context.WithTimeout(r.ctx, 5*time.Second)
		defer cancel()
		_, err := r.cluster.Operate(door).OpenAccounts(ctx, &pb.OpenAccountsRequest{Runs: []*pb.AccountRun{run}})
		return err
	}))
	return byShard
}

// A prober is a terminal of the script's own, with two accounts on every shard.
type prober struct {
	*client.Client
	config   client.Config
	accounts [][]uint64
}

// prober returns the run's prober. Its first use needs every shard to be working.
func (r *run) prober() *prober {
	if r.probe == nil {
		config := r.config(identity.Gateway(domain.Terminal(ownMember, 1)))
		r.probe = &prober{Client: r.dial(config), config: config, accounts: r.open(ownMember, 2)}
	}
	return r.probe
}

// transfer returns the terms of a payment from one shard to another, or within one.
func (p *prober) transfer(from, to domain.ShardID) client.Terms {
	return client.Transfer(p.accounts[from][0], p.accounts[to][1], 1, workload.Currency)
}

// commitOn commits a payment within a shard, however many tries that takes.
func (r *run) commitOn(shard domain.ShardID) (id client.PaymentID) {
	p := r.prober()
	r.must(local.Poll(r.ctx, func() error {
		ctx, cancel := context.WithTimeout(r.ctx, 5*time.Second)
		defer cancel()
		terms := p.transfer(shard, shard)
		id = p.NewID(terms)
		outcome, err := p.Pay(ctx, id, terms)
		if !outcome.Committed() {
			return fmt.Errorf("shard %d commits nothing: the last try was %v (%v), with error %v", shard, outcome.State, outcome.Reason, err)
		}
		return nil
	}))
	return id
}

// ask sends each request once to one server, as the prober. An answer is nil if it had no result.
func (r *run) ask(server domain.ServerID, requests ...*pb.Request) []*pb.Response {
	ctx, cancel := context.WithTimeout(r.ctx, 10*time.Second)
	defer cancel()
	answers := make([]*pb.Response, len(requests))
	conn, err := client.Connect(ctx, r.cluster.Config.Server(server).Door, r.prober().config)
	if err != nil {
		return answers
	}
	defer conn.Close()
	for i, request := range requests {
		defer r.spawn(func() { answers[i], _ = conn.Do(ctx, request) })()
	}
	return answers
}

func payRequest(id client.PaymentID, terms client.Terms) *pb.Request {
	return &pb.Request{Body: &pb.Request_Pay{Pay: &pb.PayRequest{Id: id.Proto(), Terms: terms.Proto(), Wait: true}}}
}

func statusRequest(id client.PaymentID) *pb.Request {
	return &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{Id: id.Proto()}}}
}

func accountRequest(account uint64) *pb.Request {
	return &pb.Request{Body: &pb.Request_GetAccount{GetAccount: &pb.GetAccountRequest{Account: account}}}
}
