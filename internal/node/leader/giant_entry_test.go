package leader

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// After an election every other shard sends its whole window again. Together that is more than
// the largest packet that a follower takes, which is maxPacket in internal/server/transport.
func TestFullLinksDoNotMakeAnEntryTooLargeToSend(t *testing.T) {
	shorttest.Skip(t)
	const shards, largestEntry = 16, 1 << 20
	ids := make([]domain.ShardID, shards)
	for i := range ids {
		ids[i] = domain.ShardID(i)
	}
	r := newRig()
	config := r.Config
	config.Newest = version.This.Newest
	l := New(config, shard.Load(0, domain.NewTopology(ids), rows.Memory{}), 1)

	// What a terminal's yes asks this shard to prepare. None of these accounts or leases need exist.
	signer := domain.Terminal(40_000_066, 40_000_002)
	prepare := &commit.Prepare{ID: domain.PaymentID{Time: 1.8e12, Maker: signer, Anchor: 1}}
	for i := range domain.AccountID(domain.MaxLegs - 1) {
		prepare.Legs = append(prepare.Legs, domain.Leg{Account: 1<<63 + i, Amount: -math.MaxInt64 / 15, Currency: domain.CurrencyOf("EUR"), Signer: signer})
	}
	for i := range domain.MaxFences {
		prepare.Fences = append(prepare.Fences, domain.Fence{Resource: domain.Resource{Owner: math.MaxUint32, Name: fmt.Sprintf("%0128d", i)}, Token: math.MaxUint64, Holder: signer})
	}
	var coder codec.Coder
	var message commit.Message = prepare
	coder.Begin(&config.Newest)
	commit.Messages.Fields(&coder, &message)
	for _, other := range ids[1:] {
		m := &peer.Link{First: 1}
		for range window {
			m.Messages = append(m.Messages, coder.Buffer())
		}
		l.ReceiveFromLeader(domain.ReplicaID(other+1), m)
	}
	for e := l.Propose(); e != nil; e = l.Propose() {
		if size := len(codec.Append(nil, e)); size > largestEntry {
			t.Fatalf("an entry of %d bytes, of messages of %d each", size, len(coder.Buffer()))
		}
		l.Applied(l.shard.Apply(e))
		r.time += time.Millisecond
	}
	for _, other := range ids[1:] {
		if applied := l.shard.Ends.Applied(other); applied != window {
			t.Errorf("%d of shard %d's messages were applied", applied, other)
		}
	}
}

func TestALinksWindowIsBoundedInBytes(t *testing.T) {
	const size = 1 << 10
	r, sent := newRig(), 0
	config := r.Config
	config.Network = linkNetwork{rigNetwork{r}, &sent}
	l := New(config, shard.Load(0, domain.NewTopology([]domain.ShardID{0, 1}), rows.Memory{}), 1)
	for range window {
		l.shard.Ends.Send(1, make([]byte, size), 0)
	}
	expect := func(when string, want int) {
		t.Helper()
		sent = 0
		l.Tend()
		if sent != want {
			t.Errorf("%s it sent %d bytes, want %d", when, sent, want)
		}
	}
	expect("at first", windowBytes)
	expect("with its window full", 0)
	l.ReceiveFromLeader(2, &peer.Link{Applied: 10, AppliedSum: l.shard.Ends.SentSum(1, 10)})
	expect("after an acknowledgement", 10*size)
	r.time += 2 * resendAfter
	expect("after a silence", windowBytes)
}

func TestALinkDoesNotRepeatWhatIsOnlyQueued(t *testing.T) {
	r, sent := newRig(), 0
	config := r.Config
	config.Network = linkNetwork{rigNetwork{r}, &sent}
	l := New(config, shard.Load(0, domain.NewTopology([]domain.ShardID{0, 1}), rows.Memory{}), 1)
	l.shard.Ends.Send(1, make([]byte, 1), 0)
	l.Tend()
	for _, step := range []struct {
		when             string
		backlog, silence time.Duration
		copies           int
	}{
		{"the other leader is behind", resendAfter, 2 * resendAfter, 1},
		{"it has caught up", 0, 0, 2},
		{"it stays far behind", time.Minute, latestResend + 1, 3},
	} {
		r.backlog = step.backlog
		r.time += step.silence
		l.Tend()
		if sent != step.copies {
			t.Fatalf("when %s, the message has been sent %d times, want %d", step.when, sent, step.copies)
		}
	}
}
