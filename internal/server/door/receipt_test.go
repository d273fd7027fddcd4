package door

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/admission"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	"github.com/tollgate-clearing/tollgate/internal/server/wire"
	"github.com/tollgate-clearing/tollgate/internal/server/wire/wiretest"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// stuckKeys do not finish signing until they are let go.
type stuckKeys struct {
	Keys
	entered, letGo chan struct{}
}

func (k stuckKeys) SignReceipt(statement []byte, signed, decided time.Time) ([]byte, []byte, error) {
	k.entered <- struct{}{}
	<-k.letGo
	return k.Keys.SignReceipt(statement, signed, decided)
}

func committedWithDetail(id domain.PaymentID) *domain.Payment {
	p := payment(id, domain.Committed)
	p.Detail = &domain.PaymentDetail{Terms: domain.Terms{Legs: []domain.Leg{{Account: 1, Amount: -1}, {Account: 2, Amount: 1}}}}
	return p
}

func TestSigningIsChargedAndHoldsUpOnlyOtherReceipts(t *testing.T) {
	t.Parallel()
	keys := stuckKeys{entered: make(chan struct{}, 2), letGo: make(chan struct{})}
	r := newRig(t, func(c *Config) {
		keys.Keys = c.Keys
		c.Keys = keys
	})
	r.backend.answerWith(func(c call.Call) call.Answer {
		asked := c.Request.(*call.Status)
		if dear := admission.Cost(asked) > 1; dear != asked.Receipt {
			t.Errorf("%+v costs %d", asked, admission.Cost(asked))
		}
		return committedWithDetail(asked.ID)
	})
	client, request := r.clearing(alice), wiretest.Parse(new(pb.GetReceiptRequest), wiretest.GoodID)
	first := make(chan error)
	go func() {
		_, err := client.GetReceipt(t.Context(), request)
		first <- err
	}()
	<-keys.entered
	must(client.Status(t.Context(), &pb.StatusRequest{Id: request.Id}))
	if _, err := client.GetReceipt(t.Context(), request); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("one that never had its turn got %v", err)
	}
	close(keys.letGo)
	if err := <-first; err != nil {
		t.Error(err)
	}
}

func TestMembersTakeTurnsAtSigning(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		keys := stuckKeys{must(must(identity.NewAuthority("test")).Issue(identity.Server(1))).Keeper(), make(chan struct{}, 100), make(chan struct{})}
		d := &Door{Config: Config{Keys: keys, Limits: domain.DefaultLimits(), Backend: new(fakeBackend)}, started: time.Now(), signing: make(chan struct{}, 1)}
		signed := make(chan identity.Identity, 100)
		for _, who := range append(slices.Repeat([]identity.Identity{alice}, 50), bob) {
			go func() {
				(&request{door: d, caller: d.newCaller(who)}).sign(committedWithDetail(paymentID(who, 1)))
				signed <- who
			}()
			synctest.Wait()
		}
		defer close(keys.letGo)
		for ahead := 0; ; ahead++ {
			keys.letGo <- struct{}{}
			if <-signed == bob {
				break
			} else if ahead == 1 {
				t.Fatal("a member waits for more than one of another's receipts")
			}
		}
	})
}

func BenchmarkSignReceipt(b *testing.B) {
	keeper := must(must(identity.NewAuthority("test")).Issue(identity.Server(1))).Keeper()
	p, now := committedWithDetail(domain.PaymentID{}), time.Now()
	for b.Loop() {
		if _, _, err := keeper.SignReceipt(must(wire.ReceiptStatement(p, now)), now, now); err != nil {
			b.Fatal(err)
		}
	}
}

func TestADecisionThatIsDatedBeyondTheCertificateIsDatedAtTheSigning(t *testing.T) {
	r := newRig(t)
	for ahead, redated := range map[time.Duration]bool{time.Hour: false, 2 * identity.DefaultValidity: true} {
		decided := time.Now().Add(ahead)
		r.backend.answerWith(func(c call.Call) call.Answer {
			p := committedWithDetail(c.Request.(*call.Status).ID)
			p.Detail.Decided = domain.WallTime(decided.UnixNano())
			return p
		})
		receipt, err := r.clearing(alice).GetReceipt(t.Context(), wiretest.Parse(new(pb.GetReceiptRequest), wiretest.GoodID))
		var statement pb.ReceiptStatement
		if err != nil || proto.Unmarshal(receipt.Statement, &statement) != nil {
			t.Fatalf("a decision that is dated %v ahead has no receipt: %v", ahead, err)
		}
		want := decided.UnixMicro()
		if redated {
			want = statement.SignedAtUs
		}
		if got := statement.Payment.Detail.DecidedAtUs; got != want {
			t.Errorf("a decision that is dated %v ahead has the date %d, want %d", ahead, got, want)
		}
	}
}
