package main

import (
	"context"
	"crypto/tls"
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// The bad input that a command can express is in testdata/bad-input.txt.

func TestHostileBytesChangeNothingAndCrashNothing(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 1})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 3, Owner: 7, Currency: "EUR", OpeningBalance: 100})
	hostile, err := client.LoadCredentials(localtest.Enrol(t, c, "1.1"))
	noError(t, err)
	door, seed := c.Config.Server(1).Door, rand.NewChaCha8([32]byte{})
	noise := func(n int) []byte {
		b := make([]byte, n)
		seed.Read(b)
		return b
	}

	t.Run("inside TLS", func(t *testing.T) {
		for _, protocol := range []string{"h2", "http/1.1"} {
			config := hostile.Clone()
			config.NextProtos = []string{protocol}
			conn, err := tls.Dial("tcp", door, config)
			noError(t, err)
			conn.Write(noise(10_000))
			conn.Close()
		}
	})

	t.Run("as a message", func(t *testing.T) {
		channel, err := grpc.NewClient(door, grpc.WithTransportCredentials(credentials.NewTLS(hostile)))
		noError(t, err)
		defer channel.Close()
		garbled := new(pb.PayRequest)
		garbled.ProtoReflect().SetUnknown(noise(100))
		_, err = pb.NewClearingClient(channel).Pay(t.Context(), garbled)
		if status.Code(err) != codes.InvalidArgument {
			t.Errorf("random bytes got %v", err)
		}
		_, err = pb.NewClearingClient(channel).Put(t.Context(), &pb.PutRequest{Data: noise(2 << 20)})
		if status.Code(err) != codes.ResourceExhausted {
			t.Errorf("2 MiB got %v", err)
		}
	})

	t.Run("as requests", func(t *testing.T) {
		var conn *client.Conn
		connect := func(ctx context.Context) (err error) {
			conn, err = client.Connect(ctx, door, client.Config{TLS: hostile, Silence: time.Hour})
			if err == nil {
				t.Cleanup(conn.Close)
			}
			return err
		}
		do := func(request *pb.Request) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := conn.Do(ctx, request)
			if ctx.Err() != nil {
				t.Fatalf("%v got no answer", request)
			}
			return err
		}
		localtest.Eventually(t, connect)
		random, seen, request := rand.New(seed), map[client.Code]bool{}, new(pb.Request)
		leaves := 0
		for range 1500 {
			last := request
			request = new(pb.Request)
			fill(random, request.ProtoReflect())
			err := do(request)
			for conn.Err() != nil {
				// A door that has been kept from running says leave. With so long a Silence, nothing else makes the client leave it.
				// If a request was the cause, it will be again.
				leaves++
				if leaves > 2 || !strings.Contains(conn.Err().Error(), "was left for another") {
					t.Fatalf("stream %d ended at %v, after %v: %v", leaves, request, last, conn.Err())
				}
				localtest.Eventually(t, connect)
				_ = do(last)
				err = do(request)
			}
			if e, ok := errors.AsType[*client.Error](err); ok {
				seen[e.Code] = true
				if e.Code == 0 || e.Message == "" {
					t.Fatalf("%v got %v", request, err)
				}
			}
		}
		if len(seen) < 6 {
			t.Errorf("the requests reached only %v", seen)
		}
	})

	owner := localtest.Dial(t, c, "7.1", client.Config{})
	for account := range uint64(3) {
		a, err := owner.Account(t.Context(), account+1)
		noError(t, err)
		if a.Available.Int64() != 100 || a.Balance.Int64() != 100 || len(a.Delegates) > 0 {
			t.Errorf("changed: %+v", a)
		}
	}
	terms := client.Transfer(1, 2, 100, "EUR")
	if p, err := owner.Pay(t.Context(), owner.NewID(terms), terms); !p.Committed() {
		t.Fatal(p, err)
	}
}

// fill sets random fields, to values that are often valid and often extreme.
func fill(r *rand.Rand, m protoreflect.Message) {
	fields := m.Descriptor().Fields()
	for _, i := range r.Perm(fields.Len()) {
		switch field := fields.Get(i); {
		case field.Name() == "wait", r.IntN(3) == 0 && field.Name() != "key":
		case field.IsList():
			list := m.Mutable(field).List()
			for range pick(r, 1, 2, 2, 20) {
				list.Append(randomValue(r, field, list.NewElement()))
			}
		default:
			m.Set(field, randomValue(r, field, m.NewField(field)))
		}
	}
}

func randomValue(r *rand.Rand, field protoreflect.FieldDescriptor, blank protoreflect.Value) protoreflect.Value {
	number := pick[uint64](r, 1, 1, 2, 3, 1<<63, 1<<63-1, 1<<64-1)
	switch field.Kind() {
	case protoreflect.MessageKind:
		fill(r, blank.Message())
		return blank
	case protoreflect.BoolKind:
		return protoreflect.ValueOf(true)
	case protoreflect.StringKind:
		return protoreflect.ValueOf(pick(r, "EUR", "EUR", "\x00", "€", string(make([]byte, 5000))))
	case protoreflect.BytesKind:
		return protoreflect.ValueOf(make([]byte, pick(r, 16, 16, 16, 32, 5000)))
	case protoreflect.Uint32Kind:
		return protoreflect.ValueOf(uint32(number))
	case protoreflect.Sint64Kind, protoreflect.Int64Kind:
		return protoreflect.ValueOf(int64(number))
	}
	return protoreflect.ValueOf(number)
}

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func TestWithoutAMajorityEveryRequestIsAnswered(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 3})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 2, Owner: 1, Currency: "EUR", OpeningBalance: 100})
	credentials, err := client.LoadCredentials(localtest.Enrol(t, c, "1.1"))
	noError(t, err)
	leader, err := c.Leader(t.Context(), c.Topology.ShardOfAccount(1))
	noError(t, err)

	id := client.PaymentID{Anchor: 1, Time: 1, Key: client.NewKey()}.Proto()
	requests := []*pb.Request{
		{Body: &pb.Request_Pay{Pay: &pb.PayRequest{Id: id, Terms: client.Transfer(1, 2, 1, "EUR").Proto(), Wait: true}}},
		{Body: &pb.Request_Status{Status: &pb.StatusRequest{Id: id, Wait: true}}},
		{Body: &pb.Request_GetAccount{GetAccount: &pb.GetAccountRequest{Account: 1}}},
		{Body: &pb.Request_Acquire{Acquire: &pb.AcquireRequest{Resource: &pb.Resource{Account: 1}, Ticket: 1, Serial: 1, WaitLimitMs: 60_000}}},
	}
	answered := make(chan *client.Attempt, len(requests))
	connect := func() *client.Conn {
		conn, err := client.Connect(t.Context(), c.Config.Server(leader).Door, client.Config{
			TLS: credentials, Observer: client.Observer{Answered: func(a *client.Attempt) { answered <- a }}, Silence: time.Minute})
		noError(t, err)
		t.Cleanup(conn.Close)
		return conn
	}
	ask := func(conn *client.Conn) {
		for _, request := range requests {
			noError(t, conn.Send(request))
		}
		for range requests {
			a := <-answered
			if took := a.Received.Sub(a.Sent); a.Response.GetProblem().GetCode() != pb.Code_CODE_UNAVAILABLE || took > 2*time.Second {
				t.Errorf("%v got %v after %v", a.Request, a.Response, took)
			}
		}
	}

	// First while the server believes that it leads, and then once it knows better
	// and has told its terminals to leave.
	first := connect()
	c.Kill(slices.Delete(c.Servers(), int(leader)-1, int(leader))...)
	ask(first)
	select {
	case <-first.Done():
	case <-time.After(time.Minute):
		t.Fatal("the server never said leave")
	}
	ask(connect())
}

// Each case is too large for one call.
func TestABadRunOfAccountsOpensNothing(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	operator := localtest.Operator(t, c)

	var refused *client.Error
	err := operator.OpenAccounts(t.Context(), client.AccountRun{First: math.MaxUint64 - 9, Count: 70_000, Owner: 1, Currency: "EUR"})
	if !errors.As(err, &refused) || refused.Code != client.Malformed || refused.Unknown {
		t.Errorf("a run past the last number gave error %v", err)
	}
	for _, line := range []string{"18446744073709551615,1,1,EUR,0", "100000,1,1,EUR,-1.00", "100000,1,1,EUR,2.00,1.00"} {
		file := filepath.Join(t.TempDir(), "accounts.csv")
		noError(t, os.WriteFile(file, []byte("1,65536,1,EUR,0\n"+line+"\n"), 0o600))
		output, err := exec.Command(c.Binary, "account", "open", "--file", file, "--cluster", c.Dir).CombinedOutput()
		if err == nil || !strings.Contains(string(output), "accounts.csv:2: ") {
			t.Errorf("the line %s gave %v: %s", line, err, output)
		}
	}
	for _, account := range []uint64{1, 65_530} {
		if _, err := operator.Account(t.Context(), account); !errors.As(err, &refused) || refused.Unknown {
			t.Errorf("reading account %d, which should not be open, gave error %v", account, err)
		}
	}
}

// Account numbers are often written to a fixed width. Arguments, --leg and files read
// 00001000 as a thousand, so flags must not read it as octal.
func TestLeadingZerosNameOneNumberEverywhere(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Enrol(t, c, "1.1")
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play(`
$ tollgate account open 7 --owner 1 --currency EUR --balance 100.00
account 7 is open
$ tollgate account open 00001000 --owner 2 --currency EUR
account 1000 is open
$ tollgate account open 512 --owner 3 --currency EUR
account 512 is open

$ tollgate pay --as 1.1 --from 7 --to 00001000 --amount 5.00 --currency EUR
paying with ...
committed ...
$ tollgate account show 00001000 512
ACCOUNT OWNER CURRENCY BALANCE ...
1000 2 EUR 5.00 ...
512 3 EUR 0.00 ...

# An owner can never be changed.
$ tollgate account open 20 --owner 012 --currency EUR --balance 1000.00
account 20 is open
$ tollgate account show 20
ACCOUNT OWNER CURRENCY BALANCE ...
20 12 EUR 1000.00 ...
`)
}
