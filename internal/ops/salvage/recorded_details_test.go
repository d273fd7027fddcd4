package salvage

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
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
