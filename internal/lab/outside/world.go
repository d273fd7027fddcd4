//go:build linux

package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// Members 1 to 5 trade. Each has a head office (1) that is never confined, two tills (2, 3), and a liar (4).
// They and members 10, 11, 12 and 14 may also have a till in Node (5), one that speaks JSON (6), and a gateway that works in bulk (7).
// Terminals from 10 up are revoked one after another.
const (
	traders        = 5
	stranger       = 6  // is party to nothing
	bystander      = 7  // makes the payments that nothing but a fault can spoil
	firm           = 10 // has daily limits, and is the next one's accomplice
	regulated      = 11 // a fee and a voter are required of it
	patchyBank     = 12 // its first gateway hangs, its second keeps dying, and one other votes
	employer       = 13 // pays payrolls
	poller         = 14 // agrees to everything, over JSON
	liar           = 4
	nodeTill       = 5
	jsonTill       = 6
	bulkGateway    = 7
	spareGateway   = 8
	silentTill     = 9 // is never enrolled
	firstDoomed    = 10
	doomedEach     = 8
	hotAccounts    = 10  // in EUR; member m owns m and m+5
	firstUSD       = 11  // and 12, of members 1 and 2
	firstClean     = 21  // to 26, the bystander's
	firstPassing   = 100 // these are opened, used and closed in turn
	firmAccount    = 40
	firstRegulated = 41 // and 42; the firm is a delegate of the first
	feeAccount     = 43
	payrollAccount = 50 // the earners' follow it
	earners        = 12
	firstLimited   = 1000 // the firm's, opened in turn
	noAccount      = 99
	poolSlots      = 3
	maxHold        = 3 * time.Second
)

type terminal = client.Terminal

var (
	operator       = terminal{Number: 1}
	secondOperator = terminal{Number: 2}
	readRole       = terminal{Number: 3}
	serversRole    = terminal{Number: 4}
)

func term(member, number uint32) terminal { return terminal{Member: member, Number: number} }

func hasTills(member uint32) bool { return member >= 1 && member <= traders || member >= firm }
func usesNode(who terminal) bool  { return hasTills(who.Member) && who.Number == nodeTill }
func usesJSON(who terminal) bool  { return hasTills(who.Member) && who.Number == jsonTill }

func ownerOf(account uint64) uint32 {
	switch {
	case account >= firstClean && account < firstClean+6:
		return bystander
	case account == bankAccount || account >= firstScreened && account < firstScreened+customers:
		return bank
	case account == shopAccount || account == feeAccount || account == remitter || account >= firstBursting && account < firstBursting+bursting:
		return shop
	case account == firmAccount || account >= firstLimited:
		return firm
	case account == firstRegulated || account == firstRegulated+1:
		return regulated
	case account >= payrollAccount && account <= payrollAccount+earners:
		return employer
	}
	return uint32((account-1)%traders) + 1
}

// A world is the cluster and its clients.
type world struct {
	*cluster
	seed      uint64
	leaders   sync.Map // by shard
	passing   atomic.Uint64
	doomed    atomic.Uint32 // how many have been revoked
	limited   atomic.Uint64 // how many accounts have had daily limits
	lowered   atomic.Int64  // how many limits have been published, or tried
	editing   sync.Mutex    // held while the cluster's folder is changed
	rewindTo  Time
	busy      sync.WaitGroup
	placeAway sync.Mutex // held while the place of the backups is hidden

	// These are set before the load begins.
	node *nodeTerminals
	json map[terminal]*jsonTerminal

	lock    sync.Mutex
	clients map[terminal]*client.Client
	conns   map[string]*client.Conn
	keys    map[terminal]*tls.Config
	ids     []client.PaymentID
	fences  []client.Fence
	lines   map[uint32]*client.Server
}

func newWorld(seed uint64, c *cluster) *world {
	return &world{cluster: c, seed: seed, clients: map[terminal]*client.Client{}, conns: map[string]*client.Conn{},
		keys: map[terminal]*tls.Config{}, lines: map[uint32]*client.Server{}}
}

func hash(parts ...any) uint64 {
	h := fnv.New64a()
	fmt.Fprint(h, parts...)
	return rand.NewPCG(h.Sum64(), 1).Uint64()
}

func (w *world) random(name ...any) *rand.Rand { return rand.New(rand.NewPCG(w.seed, hash(name...))) }

func between(rng *rand.Rand, fromMS, toMS int) time.Duration {
	return time.Duration(fromMS+rng.IntN(toMS-fromMS+1)) * time.Millisecond
}

func oneOf[T any](rng *rand.Rand, items ...T) T { return items[rng.IntN(len(items))] }

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

// within is a context for one call. The call outlasts the end of the load.
func within(d time.Duration) context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	ctx, stop := context.WithTimeout(ctx, d)
	time.AfterFunc(d+time.Second, func() { stop(); cancel() })
	return ctx
}

func patiently() context.Context { return within(8 * time.Second) }

func (w *world) enrol() {
	w.mustRun("enrol", "--dir", w.dir, "--gateway", "1-14.1", "1-5.6-7", "1-2.8", "10-11.6", "12.2", "12.5-7", "14.6", fmt.Sprintf("%d.2-%d", bank, unwillingGateway))
	w.mustRun("enrol", "--dir", w.dir, term(bank, bankTill).String())
	w.mustRun("enrol", "--dir", w.dir, "1-5.2-5", "10.2", "10-11.5", fmt.Sprintf("1-5.%d-%d", firstDoomed, firstDoomed+doomedEach-1), secondOperator.String())
	w.mustRun("enrol", "--dir", w.dir, "--role", "read", readRole.String())
	w.mustRun("enrol", "--dir", w.dir, "--role", "servers", serversRole.String())
}

func (w *world) folder(who terminal) string {
	if who == operator {
		return filepath.Join(w.dir, "operator")
	}
	return w.path("cluster", "terminals", who.String())
}

func (w *world) config(who terminal, tag string) client.Config {
	w.lock.Lock()
	defer w.lock.Unlock()
	if w.keys[who] == nil {
		keys, err := client.LoadCredentials(w.folder(who))
		must(err)
		w.keys[who] = keys
	}
	return client.Config{Servers: w.doors(who), TLS: w.keys[who], Observer: w.rec.observer(who, tag)}
}

// connect gives a terminal its Go client.
func (w *world) connect(who terminal) error {
	cfg := w.config(who, "")
	cfg.GRPC = hash(w.seed, who)%4 == 0
	w.makeVoter(who, &cfg)
	c, err := client.Dial(within(30*time.Second), cfg)
	if err == nil {
		w.lock.Lock()
		w.clients[who] = c
		w.lock.Unlock()
	}
	return err
}

// connectOthers adds what only the load needs: the Node and JSON terminals, the gateways, and the scheme's accounts.
func (w *world) connectOthers() (disconnect func()) {
	w.node, w.json = startNode(w.rec, *nodeProgram), map[terminal]*jsonTerminal{}
	others := []terminal{term(firm, 2), term(patchyBank, 1), term(patchyBank, nodeTill+uint32(w.seed%3)), term(poller, jsonTill)}
	for m := uint32(1); m <= traders; m++ {
		others = append(others, term(m, nodeTill), term(m, jsonTill), term(m, bulkGateway))
	}
	for _, m := range []uint32{firm, regulated} {
		others = append(others, term(m, 1), term(m, nodeTill), term(m, jsonTill))
	}
	polling, stopPolling := context.WithCancel(context.Background())
	var polls sync.WaitGroup
	for _, who := range others {
		must(w.connect(who))
		if usesNode(who) {
			voter := []string{"single", "bulk"}[who.Member%2]
			if who.Member == patchyBank {
				voter = "member"
			}
			must(second(w.node.do(within(30*time.Second), nodeCall{Who: who, Method: "connect", Text: w.folder(who), Servers: w.doors(who), Voter: voter})))
		} else if usesJSON(who) {
			j := w.newJSONTerminal(who)
			j.listener = w.newJSONTerminal(who)
			w.json[who] = j
			polls.Go(func() { j.poll(polling) })
		}
	}
	w.setUpScheme()
	w.setUpInterbank()
	return func() {
		stopPolling()
		polls.Wait()
		w.node.stop()
	}
}

func (w *world) as(who terminal) *client.Client {
	w.lock.Lock()
	defer w.lock.Unlock()
	return w.clients[who]
}

// hangUp closes the connections that are to one chosen server.
func (w *world) hangUp() {
	w.lock.Lock()
	defer w.lock.Unlock()
	for _, c := range w.conns {
		c.Close()
	}
	for _, line := range w.lines {
		line.Close()
	}
	clear(w.lines)
	for _, j := range w.json {
		j.http.CloseIdleConnections()
		j.listener.http.CloseIdleConnections()
	}
}

func (w *world) disconnect() {
	w.hangUp()
	w.lock.Lock()
	defer w.lock.Unlock()
	for _, c := range w.clients {
		c.Close()
	}
}

// once sends a request just once, at a random door, whatever state that is in.
func (w *world) once(rng *rand.Rand, who terminal, request *pb.Request) *pb.Response {
	address := oneOf(rng, w.doors(who)...)
	if usesJSON(who) {
		return w.json[who].attempt(address, request, nil)
	}
	key := who.String() + address
	w.lock.Lock()
	conn := w.conns[key]
	w.lock.Unlock()
	if conn == nil || conn.Err() != nil {
		cfg := w.config(who, tagDirect)
		cfg.Silence = 15 * time.Second // so that a frozen server passes requests on when it wakes
		fresh, err := client.Connect(within(time.Second), address, cfg)
		if err != nil {
			return nil
		}
		w.lock.Lock()
		conn = w.conns[key]
		if conn == nil || conn.Err() != nil {
			conn, w.conns[key] = fresh, fresh
		} else {
			defer fresh.Close()
		}
		w.lock.Unlock()
	}
	response, _ := conn.Do(within(4*time.Second), request)
	return response
}

// forbidden sends a request that a promise says must be refused, with one of some codes.
func (w *world) forbidden(rng *rand.Rand, promise int, who terminal, request *pb.Request, codes ...pb.Code) {
	w.rec.heads.Store(request.Body, Head{Tag: tagDirect, Promise: promise, Codes: codes})
	defer w.rec.heads.Delete(request.Body)
	w.once(rng, who, request)
}

func (w *world) onServer(n uint32, do func(context.Context, *client.Server)) {
	cfg := w.config(operator, "")
	w.lock.Lock()
	if w.lines[n] == nil {
		line, err := client.OpenServer(door(n), cfg)
		must(err)
		w.lines[n] = line
	}
	line := w.lines[n]
	w.lock.Unlock()
	do(within(time.Second), line)
}

func (w *world) leader(shard uint32) uint32 {
	if n, ok := w.leaders.Load(shard); ok && slices.Contains(w.ofShard(shard), n.(uint32)) {
		return n.(uint32)
	}
	return w.ofShard(shard)[0]
}

// describe notes which shards a server leads, and whether it has diverged.
func (w *world) describe(n uint32) {
	w.onServer(n, func(ctx context.Context, line *client.Server) {
		start := w.rec.now()
		state, err := line.Describe(ctx)
		if err != nil {
			return
		}
		for _, s := range state.ByReplica() {
			if !*growing && *sceneName != "repair" && !slices.Contains(w.ofShard(s.Shard), n) {
				must(fmt.Errorf("shard %d is on server %d, and the cluster file says %v", s.Shard, n, w.ofShard(s.Shard)))
			}
			if s.Role == "leader" {
				w.leaders.Store(s.Shard, n)
			}
			if d := w.devices[n]; s.Role == "stopped" && d != nil && d.Failed.Load() {
				continue // a failed sync is meant to stop it
			}
			if s.Role == "stopped" || s.Metrics["diverged"]+s.Metrics["tollgate_diverged"] > 0 || slices.ContainsFunc(s.HealthProblems, func(p string) bool {
				return strings.Contains(p, "diverge") || strings.Contains(p, "differ") || strings.Contains(p, "has stopped")
			}) {
				err = fmt.Errorf("server %d says %q", n, s.HealthProblems)
			}
		}
		w.rec.op(Op{Kind: "describe", N: uint64(n)}, start, err)
	})
}

func (w *world) open(account uint64, currency string, balance int64) error {
	o := Opening{Owner: ownerOf(account), Currency: currency, Balance: balance, Done: never}
	w.rec.with(func() {
		if _, known := w.rec.Accounts[account]; !known {
			w.rec.Accounts[account] = o
		}
	})
	err := w.as(operator).OpenAccounts(patiently(), client.AccountRun{First: account, Count: 1, Owner: o.Owner, Currency: currency, OpeningBalance: balance})
	if err == nil {
		w.rec.with(func() {
			o.Done = min(w.rec.Accounts[account].Done, w.rec.now())
			w.rec.Accounts[account] = o
		})
	}
	return err
}

func doomedTerminal(n uint32) terminal { return term(n%traders+1, firstDoomed+n/traders) }

var (
	lock    = client.Resource{Owner: 1, Name: "job"}
	scratch = client.Resource{Owner: 4, Name: "scratch"}
	pool    = client.Resource{Owner: 2, Name: "pool"}
)

func (w *world) openCleanAccounts() {
	for a := range uint64(6) {
		must(w.open(firstClean+a, "EUR", 1_000_000))
	}
}

func (w *world) setUp() {
	for _, who := range []terminal{operator, secondOperator, term(stranger, 1), term(bystander, 1), doomedTerminal(0)} {
		must(w.connect(who))
	}
	for m := range uint32(traders) {
		for n := range uint32(liar) {
			must(w.connect(term(m+1, n+1)))
		}
	}
	for a := range uint64(hotAccounts) {
		must(w.open(a+1, "EUR", []int64{100_000, 100_000, 3_000}[a%3]))
	}
	w.openCleanAccounts()
	w.setUpBank()
	must(errors.Join(w.open(firstUSD, "USD", 50_000), w.open(firstUSD+1, "USD", 50_000), w.open(firstPassing, "EUR", 0)))
	w.passing.Store(firstPassing)
	_, err := w.as(term(1, 1)).DeclarePool(patiently(), lock, 1, 2, 3)
	must(err)
	_, err = w.as(term(2, 1)).DeclarePool(patiently(), pool, poolSlots, 3, 4)
	must(err)
}

func payRequest(id client.PaymentID, terms client.Terms, wait bool) *pb.Request {
	return &pb.Request{Body: &pb.Request_Pay{Pay: &pb.PayRequest{Id: id.Proto(), Terms: terms.Proto(), Wait: wait}}}
}

func voteRequest(id *pb.PaymentId, digest []byte, yes bool, amount int64) *pb.Request {
	vote := &pb.VoteRequest{Id: id, Digest: digest, Yes: yes}
	if amount != 0 {
		vote.Amount = &amount
	}
	return &pb.Request{Body: &pb.Request_Vote{Vote: vote}}
}

func cancelRequest(id client.PaymentID) *pb.Request {
	return &pb.Request{Body: &pb.Request_Cancel{Cancel: &pb.CancelRequest{Id: id.Proto()}}}
}

func statusRequest(id *pb.PaymentId, detail bool) *pb.Request {
	return &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{Id: id, Detail: detail}}}
}

func receiptRequest(id client.PaymentID) *pb.Request {
	return &pb.Request{Body: &pb.Request_GetReceipt{GetReceipt: &pb.GetReceiptRequest{Id: id.Proto()}}}
}

func accountRequest(account uint64) *pb.Request {
	return &pb.Request{Body: &pb.Request_GetAccount{GetAccount: &pb.GetAccountRequest{Account: account}}}
}

func feedRequest(cursor string, limit uint32) *pb.Request {
	return &pb.Request{Body: &pb.Request_Feed{Feed: &pb.FeedRequest{Cursor: cursor, Limit: limit}}}
}

func statementRequest(r *pb.StatementRequest) *pb.Request {
	return &pb.Request{Body: &pb.Request_Statement{Statement: r}}
}

func settlementRequest(period uint32) *pb.Request {
	return &pb.Request{Body: &pb.Request_GetSettlement{GetSettlement: &pb.GetSettlementRequest{Period: period}}}
}
