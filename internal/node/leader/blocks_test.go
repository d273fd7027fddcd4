package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/beat"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// blockFor returns a message with so many credits of 1 to an account.
func blockFor(account domain.AccountID, credits int) []byte {
	var block commit.Credits
	for n := range domain.AccountID(credits) {
		block.Add(&domain.PaymentID{Time: 1, Maker: honest, Anchor: n}, "", domain.Leg{Account: account, Amount: 1, Currency: domain.CurrencyOf("EUR")})
	}
	var coder codec.Coder
	coder.Begin(new(version.Fourth))
	commit.Messages.Fields(&coder, new(commit.Message(&block)))
	return coder.Buffer()
}

// The clock stands still, so the beat gives no second turn.
func TestFullEntriesOfCreditsNeitherWaitForTheBeatNorKeepPaymentsOut(t *testing.T) {
	r, on := rigWithALink()
	r.shard.Ledger.Open(on[0][1], shardtest.Euros(1, 0), nil, 1, 0)
	r.pace.beat = beat.New(r.Clock.Now, 10*time.Millisecond)
	block, flood := blockFor(on[0][1], 500), &peer.Link{First: 1}
	for len(flood.Messages)*len(block) < 11*entryBytes {
		flood.Messages = append(flood.Messages, block)
	}
	r.ReceiveFromLeader(2, flood)
	for n := range uint64(10) {
		r.ask(shardtest.Transfer(hostile, n, on[0][0], on[0][1], 1), time.Second)
		e := r.Propose()
		if e == nil || len(e.Calls) != 1 || len(e.Batches) == 0 {
			t.Fatalf("entry %d should have credits and a payment", n+1)
		}
		r.Applied(r.shard.Apply(e))
	}
	for e := r.Propose(); e != nil; e = r.Propose() {
		r.Applied(r.shard.Apply(e))
	}
	if left := len(flood.Messages) - int(r.shard.Ends.Applied(1)); left == 0 || left*len(block) >= entryBytes {
		t.Errorf("%d blocks wait for the next turn, as only less than an entry's worth should", left)
	}
}

func TestALinkWaitsAtABlockForALostAccount(t *testing.T) {
	r, on := rigWithALink()
	r.ReceiveFromLeader(2, &peer.Link{First: 1, Messages: [][]byte{blockFor(on[0][0], 3), blockFor(on[0][1], 3), blockFor(on[0][0], 3)}})
	r.pass(time.Millisecond)
	if lost := r.links[1].unpostable; r.shard.Ends.Applied(1) != 1 || lost == nil || lost.Account != on[0][1] {
		t.Fatalf("it applied %d blocks, and waits for %+v", r.shard.Ends.Applied(1), lost)
	}
}
