package salvage

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func readBack(t *testing.T, listed ...line) call.Recorded {
	var text []byte
	for _, l := range listed {
		text = append(append(text, must(json.Marshal(l))...), '\n')
	}
	path := filepath.Join(t.TempDir(), LaterFile)
	must(0, os.WriteFile(path, text, 0o600))
	return must(ReadRecorded(path))
}

func TestAListedAbortIsReadBackWhole(t *testing.T) {
	maker, proposer, bank := domain.Terminal(1, 1), domain.Terminal(1, 2), domain.MemberID(3).Party()
	euros := domain.CurrencyOf("EUR")
	r := &commit.Record{ID: domain.PaymentID{Time: 9, Maker: maker, Anchor: 7}, Outcome: domain.Outcome{State: domain.Aborted, Reason: domain.Declined, Culprit: bank, Account: 7}}
	copy(r.DeclineCode[:], "AC04")
	r.Terms = domain.Terms{Legs: []domain.Leg{{Account: 7, Amount: -1 << 60, Currency: euros}, {Account: 8, Amount: 1 << 60, Currency: euros}},
		Voters: []domain.TerminalID{bank}, Memo: "café", Details: "\x00\xff",
		VoteLater: true, CaptureWithin: time.Hour, Remittance: domain.Purpose{Reference: "table", OnceWithin: time.Minute}.Remittance()}
	if problem := r.Terms.Check(proposer); problem != nil {
		t.Fatal(problem)
	}
	listed := outcomeLine(0, r)
	listed.Drawn = 10
	got := readBack(t, listed).Aborts[0]
	if got.Outcome() != r.Outcome || got.Drawn != 10 || got.Terms == nil || got.Terms.Digest(r.ID) != r.Terms.Digest(r.ID) {
		t.Errorf("%+v is read back as %+v, with the terms %+v", r, got, got.Terms)
	}

	listed.Terms = json.RawMessage(`{"legs":[{"account":"7"}]}`)
	if got := readBack(t, listed).Aborts[0]; got.Outcome() != r.Outcome || got.Terms != nil || got.Drawn != 0 {
		t.Errorf("with terms that no shard would take, it is read back as %+v", got)
	}
}

func TestAnIDThatWasLostAfterItsCommitStaysLost(t *testing.T) {
	id := domain.PaymentID{Time: 9, Maker: domain.Terminal(1, 1), Anchor: 7}
	at := func(when domain.WallTime, outcome domain.Outcome) line {
		return outcomeLine(0, &commit.Record{ID: id, Outcome: outcome, PaymentTimes: domain.PaymentTimes{Decided: when}})
	}
	committed, lost := domain.Outcome{State: domain.Committed}, domain.Outcome{State: domain.Aborted, Reason: domain.Lost}
	if got := readBack(t, at(1, committed), at(2, lost)).Aborts; !reflect.DeepEqual(got, []call.RecordedAbort{{ID: id, Reason: domain.Lost}}) {
		t.Errorf("committed and then lost, it binds as %+v", got)
	}
	if got := readBack(t, at(1, lost), at(2, committed)).Aborts; len(got) != 0 {
		t.Errorf("lost and then committed, it binds as %+v", got)
	}
}

func TestAHoldFromBeforeThePointIsRecordedWithItsOrder(t *testing.T) {
	for _, story := range []string{"captured in part", "raised", "raised before the point too"} {
		for wait, lawful := range map[time.Duration]bool{30 * time.Second: false, 2 * time.Minute: true} {
			c, shop := shardtest.New(t, 1), domain.Terminal(1, 1)
			c.Open(1, shardtest.Euros(1, 1000))
			c.Open(2, shardtest.Euros(1, 0))
			var listed []line
			var n uint64
			pay := func(amount int64, within time.Duration, purpose domain.Purpose) *domain.PaymentID {
				n++
				proposal := shardtest.Transfer(shop, n, 1, 2, amount)
				r := proposal.Request.(*call.Pay)
				r.Terms.CaptureWithin = within
				r.Terms.VoteLater = within != 0
				r.Terms.Remittance = purpose.Remittance()
				c.Call(proposal)
				return &r.ID
			}
			order := domain.Purpose{Reference: "table", OnceWithin: time.Minute}
			hold := pay(60, time.Hour, order)
			if story == "raised before the point too" {
				hold = pay(70, time.Hour, domain.Purpose{DrawsOn: hold})
			}
			c.Applied = func(s *shard.Shard) {
				for p, state := range s.Coordinator.Changes() {
					listed = append(listed, changeLine(s, p, state))
				}
			}
			if story == "captured in part" {
				pay(10, 0, domain.Purpose{DrawsOn: hold})
				c.Call(call.Call{Caller: shop, Request: &call.Cancel{ID: *hold}})
			} else {
				hold = pay(80, time.Hour, domain.Purpose{DrawsOn: hold})
				c.Call(call.Call{Caller: shop, Request: &call.Vote{ID: *hold, Yes: true}})
			}

			next := &commit.Record{ID: domain.PaymentID{Time: 9, Maker: shop, Anchor: 1}, Outcome: domain.Outcome{State: domain.Committed}}
			next.Terms = shardtest.Transfer(shop, 9, 1, 2, 5).Request.(*call.Pay).Terms
			next.Terms.Remittance = order.Remittance()
			next.Decided = c.Now.Wall + domain.WallTime(wait)
			recorded := readBack(t, append(listed, outcomeLine(0, next))...).Orders
			if slices.ContainsFunc(recorded, func(o call.RecordedOrder) bool { return o.ID == *hold }) != lawful {
				t.Errorf("%s, and paid again after %v: it records %+v", story, wait, recorded)
			}
		}
	}
}
