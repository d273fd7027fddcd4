package console

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/client"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const (
	// A view serves every open page for this long, so more pages cost the cluster nothing.
	viewLife = 700 * time.Millisecond
	// lookTimeout keeps a frozen server from freezing the page.
	lookTimeout = 500 * time.Millisecond
	findTimeout = 3 * time.Second
	// listLength bounds each list of a survey or of costs, and a statement.
	listLength = 12
)

// A cluster is the console's connections, and what it last saw through them.
type cluster struct {
	conns []*grpc.ClientConn // one for each server of a view

	mu     sync.Mutex
	last   view
	looked time.Time
}

// A view is the cluster at one moment. The page works out rates from two of them.
type view struct {
	AtMs    int64        `json:"at_ms"`
	Servers []serverView `json:"servers"`
}

type serverView struct {
	ID      int      `json:"id"`
	Address string   `json:"address"`
	Shards  []uint32 `json:"shards"` // of its replicas when it last answered; nil if it never has
	Down    string   `json:"down,omitempty"`
	State   message  `json:"state"`
	// Surveys are of the shards that it leads.
	Surveys map[uint32]message `json:"surveys"`
	Costs   message            `json:"costs"`

	doorOnly bool
}

// A message is written as protobuf's JSON, with every field.
type message struct{ proto.Message }

func (m message) MarshalJSON() ([]byte, error) {
	if m.Message == nil {
		return []byte("null"), nil
	}
	return protojson.MarshalOptions{UseProtoNames: true, EmitUnpopulated: true}.Marshal(m.Message)
}

func dial(addresses []string, config *tls.Config) (*cluster, error) {
	c := new(cluster)
	eager := grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: viewLife, Multiplier: 1, MaxDelay: viewLife}, MinConnectTimeout: findTimeout}
	for i, address := range addresses {
		if address == "" {
			continue
		}
		conn, err := grpc.NewClient("passthrough:///"+address, grpc.WithNoProxy(), grpc.WithTransportCredentials(client.LastingGRPCCredentials(config)), grpc.WithConnectParams(eager))
		if err != nil {
			c.close()
			return nil, fmt.Errorf("reach %s: %w", address, err)
		}
		c.conns = append(c.conns, conn)
		c.last.Servers = append(c.last.Servers, serverView{ID: i + 1, Address: address})
	}
	return c, nil
}

func (c *cluster) close() {
	for _, conn := range c.conns {
		conn.Close()
	}
}

// look returns a view, and asks every server for a new one if the last is too old.
func (c *cluster) look() view {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.looked) > viewLife {
		c.looked = time.Now()
		c.last = view{AtMs: c.looked.UnixMilli(), Servers: slices.Clone(c.last.Servers)}
		var all sync.WaitGroup
		for i, conn := range c.conns {
			all.Go(func() { c.last.Servers[i].refresh(pb.NewOperatorClient(conn)) })
		}
		all.Wait()
	}
	return c.last
}

func (s *serverView) refresh(server pb.OperatorClient) {
	ctx, cancel := context.WithTimeout(context.Background(), lookTimeout)
	defer cancel()
	*s = serverView{ID: s.ID, Address: s.Address, Shards: s.Shards, Surveys: map[uint32]message{}}
	state, err := server.Describe(ctx, &pb.DescribeRequest{})
	if err != nil {
		s.Down = status.Convert(err).Message()
		return
	}
	s.Shards = []uint32{}
	s.doorOnly = state.DoorOnly
	s.State = message{state}
	for _, r := range state.Replicas {
		s.Shards = append(s.Shards, r.Shard)
	}
	s.survey(server, state.Replicas)
}

// survey has its own time, or a distant server would use it all on Describe. What does not come stays absent, which the page tells from empty.
func (s *serverView) survey(server pb.OperatorClient, replicas []*pb.ReplicaState) {
	ctx, cancel := context.WithTimeout(context.Background(), lookTimeout)
	defer cancel()
	var all sync.WaitGroup
	all.Go(func() {
		if costs, err := server.Top(ctx, &pb.TopRequest{Limit: listLength}); err == nil {
			s.Costs = message{costs}
		}
	})
	surveys := make([]*pb.ShardSurvey, len(replicas))
	for i, r := range replicas {
		if r.Role == "leader" {
			all.Go(func() { surveys[i], _ = server.Survey(ctx, &pb.SurveyRequest{Shard: r.Shard, Limit: listLength}) }) // the page names the shard
		}
	}
	all.Wait()
	for _, survey := range surveys {
		if survey != nil {
			s.Surveys[survey.Shard] = message{survey}
		}
	}
}

// find looks up a payment's id, a terminal or an account's number.
func (c *cluster) find(ctx context.Context, query string) (map[string]message, error) {
	ctx, cancel := context.WithTimeout(ctx, findTimeout)
	defer cancel()
	up := slices.IndexFunc(c.look().Servers, func(s serverView) bool { return s.Down == "" && !s.doorOnly })
	if up < 0 {
		return nil, errors.New("no server answers")
	}
	server, query := pb.NewClearingClient(c.conns[up]), strings.TrimSpace(query)

	if id, err := client.ParsePaymentID(query); err == nil {
		payment, err := server.Status(ctx, &pb.StatusRequest{Id: id.Proto(), Detail: true})
		return map[string]message{"payment": {payment}}, plainly(err)
	}
	if digits, ok := strings.CutPrefix(query, "period "); ok {
		period, err := strconv.ParseUint(digits, 10, 32)
		if err != nil || period == 0 {
			return nil, errors.New("give a period's number, from 1")
		}
		settlement, err := server.GetSettlement(ctx, &pb.GetSettlementRequest{Period: uint32(period)})
		return map[string]message{"settlement": {settlement}}, plainly(err)
	}
	confinement := func(of client.Terminal) (*pb.Confinement, error) {
		return server.GetConfinement(ctx, &pb.GetConfinementRequest{Terminal: of.Proto()})
	}
	if terminal, err := client.ParseTerminal(query); err == nil {
		own, errOwn := confinement(terminal)
		member, errMember := confinement(client.Terminal{Member: terminal.Member})
		return map[string]message{"confinement": {own}, "member": {member}}, plainly(cmp.Or(errOwn, errMember))
	}
	number, err := strconv.ParseUint(query, 10, 64)
	if err != nil {
		return nil, errors.New("give an account's number, a terminal such as 12.3, a period such as \"period 1\", or a payment's id as PROPOSER:ANCHOR:TIME:KEY")
	}
	account, err := server.GetAccount(ctx, &pb.GetAccountRequest{Account: number})
	if err != nil {
		return nil, plainly(err)
	}
	member, err := confinement(client.Terminal{Member: account.Owner})
	if err != nil {
		return nil, plainly(err)
	}
	statement, err := server.Statement(ctx, &pb.StatementRequest{Account: number, Limit: listLength})
	return map[string]message{"account": {account}, "statement": {statement}, "member": {member}}, plainly(err)
}

// plainly keeps the message of a gRPC error, and drops its wrapping.
func plainly(err error) error {
	if err == nil {
		return nil
	}
	return errors.New(status.Convert(err).Message())
}
