package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const (
	// manyCallers each make one call at a time, which in JSON takes one of a gateway's 64 connections. In bulk, bulkCallers each have bulkSize payments under way.
	manyCallers, bulkCallers, bulkSize = 50, 4, 1000
	payWarmup, payFor                  = 300 * time.Millisecond, time.Second
)

// A counter is a gateway of member 1 that calls without our clients.
type counter struct {
	who          domain.TerminalID
	folder, door string
	settings     *tls.Config
	stub         pb.ClearingClient
	web          *http.Client
}

func (t *tour) openCounter() (*counter, error) {
	c := &counter{who: domain.Terminal(1, 2), door: t.cluster.Config.ForTerminals()[0]}
	c.folder = t.cluster.TerminalDir(c.who)
	err := t.cluster.Enrol(identity.Gateway(c.who))
	if err != nil {
		return nil, err
	}
	c.settings, err = client.LoadCredentials(c.folder)
	if err != nil {
		return nil, err
	}
	conn, err := grpc.NewClient(c.door, grpc.WithNoProxy(), grpc.WithTransportCredentials(credentials.NewTLS(c.settings)))
	if err != nil {
		return nil, err
	}
	c.stub = pb.NewClearingClient(conn)
	c.web = &http.Client{Transport: &http.Transport{TLSClientConfig: c.settings, MaxConnsPerHost: manyCallers, MaxIdleConnsPerHost: manyCallers}}
	t.yard.onClose(func() {
		conn.Close()
		c.web.CloseIdleConnections()
	})
	return c, nil
}

func (c *counter) url(method string) string {
	return "https://" + c.door + "/tollgate.v1.Clearing/" + method
}

// payEveryWay times simple transfers by one gateway, through one door.
func (t *tour) payEveryWay() {
	gateway := t.clients[0]
	first, count := t.payersOf(0)
	proposal := func() client.Proposal {
		terms := client.Transfer(first+rand.Uint64N(count), 1+rand.Uint64N(t.firstPayer-1), 1, currency)
		return client.Proposal{ID: gateway.NewID(terms), Terms: terms}
	}
	request := func() *pb.PayRequest {
		p := proposal()
		return &pb.PayRequest{Id: p.ID.Proto(), Terms: p.Terms.Proto(), Wait: true}
	}
	node := func(feature string, callers, each int) {
		if t.err == nil {
			var out []byte
			out, t.err = exec.CommandContext(t.ctx, "node", nodeClient+"/dist/bench/pays.js", t.counter.door, t.counter.folder,
				fmt.Sprint(first), fmt.Sprint(count), fmt.Sprint(t.firstPayer-1), fmt.Sprint(callers), fmt.Sprint(each)).Output()
			t.print(feature, "Node", "%s", out)
		}
	}

	for _, callers := range []int{1, manyCallers} {
		feature := fmt.Sprintf("pay, %d at once", callers)
		t.timeCalls(feature, "Go", callers, 1, func(ctx context.Context) error {
			p := proposal()
			payment, err := gateway.Pay(ctx, p.ID, p.Terms)
			return unlessCommitted(payment.Committed(), err)
		})
		node(feature, callers, 1)
		t.timeCalls(feature, "gRPC", callers, 1, func(ctx context.Context) error {
			payment, err := t.counter.stub.Pay(ctx, request())
			return unlessCommitted(payment.GetState() == pb.State_STATE_COMMITTED, err)
		})
		t.timeCalls(feature, "JSON", callers, 1, func(context.Context) error {
			var payment pb.Payment
			body, err := t.post("Pay", request())
			if err == nil {
				err = protojson.Unmarshal(body, &payment)
			}
			return unlessCommitted(payment.State == pb.State_STATE_COMMITTED, err)
		})
	}
	t.timeCalls("pay in bulk", "Go", bulkCallers, bulkSize, func(ctx context.Context) (err error) {
		proposals := make([]client.Proposal, bulkSize)
		for i := range proposals {
			proposals[i] = proposal()
		}
		for _, r := range gateway.PayAll(ctx, proposals) {
			err = errors.Join(err, unlessCommitted(r.Committed(), r.Err))
		}
		return err
	})
	node("pay in bulk", bulkCallers, bulkSize)
	t.command("pay once", "pay", "--as", t.counter.who.String(), "--from", fmt.Sprint(first), "--to", "1", "--amount", "0.01", "--currency", currency)
}

func unlessCommitted(committed bool, err error) error {
	if err == nil && !committed {
		return errors.New("a payment did not commit")
	}
	return err
}

// timeCalls has so many callers each repeat a call, which makes so many payments.
func (t *tour) timeCalls(feature, way string, callers, payments int, call func(context.Context) error) {
	if t.err != nil {
		return
	}
	lanes := make([]lane, callers)
	for i := range lanes {
		lanes[i] = func(ctx context.Context, watch *stopwatch) error {
			for !watch.stopped.Load() {
				began := time.Now()
				if err := call(ctx); err != nil {
					return err
				}
				watch.done(payments, began)
			}
			return nil
		}
	}
	took, err := timeLanes(t.ctx, t.yard, payWarmup, payFor, lanes)
	if err != nil {
		t.err = fmt.Errorf("%s, by %s: %w", feature, way, err)
		return
	}
	t.print(feature, way, "%v", took)
}
