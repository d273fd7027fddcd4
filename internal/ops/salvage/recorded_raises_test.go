package salvage_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/ops/salvage"
	"github.com/tollgate-clearing/tollgate/internal/server/wire"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// Each line of a story is a payment's number, its state or its reason, and the number of the hold that it draws on.
func TestAHoldAndItsRaisesAreKeptOnlyForADrawThatStands(t *testing.T) {
	for story, want := range map[string]string{
		"2 authorised 1, 1 drawn, 2 cancelled 1":                                       "1 ended, 2 ended",
		"2 authorised 1, 1 drawn, 3 authorised 2, 2 drawn 1, 3 timed_out 2":            "1 ended, 2 ended, 3 ended",
		"2 authorised 1, 1 drawn":                                                      "1 kept for 1, 2 draws",
		"2 authorised 1, 1 drawn, 2 committed 1":                                       "1 kept for 1, 2 draws",
		"2 authorised 1, 1 drawn, 2 cancelled 1, 2 committed 1":                        "1 kept for 1, 2 draws",
		"9 committed 1, 2 authorised 1, 1 drawn, 2 cancelled 1":                        "1 kept for 1, 2 ended, 9 draws",
		"2 authorised 1, 1 drawn, 9 committed 2, 2 cancelled 1":                        "1 kept for 1, 2 kept for 1, 9 draws, 2 draws",
		"2 authorised 1, 1 drawn, 2 drawn 1":                                           "1 kept for 1, 2 kept for 0, 2 draws",
		"8 committed 1, 9 committed 1, 2 declined 1, 1 cancelled":                      "2 ended, 1 kept for 2, 8 draws, 9 draws",
		"2 authorised 1, 1 drawn, 3 authorised 2, 2 drawn 1, 9 committed 3, 3 drawn 2": "1 kept for 1, 2 kept for 1, 3 kept for 1, 9 draws, 3 draws, 2 draws",
	} {
		var list strings.Builder
		for line := range strings.SplitSeq(story, ",") {
			var number, hold domain.IDTime
			var state, reason string
			fmt.Sscan(line, &number, &state, &hold)
			if state != "authorised" && state != "committed" {
				state, reason = "aborted", state
			}
			id := func(n domain.IDTime) domain.PaymentID {
				return domain.PaymentID{Time: n, Maker: domain.Terminal(1, 1), Anchor: 7}
			}
			terms := &pb.Terms{}
			if hold != 0 {
				terms.DrawsOn = wire.IDOut(new(id(hold)))
			}
			text, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(terms)
			check(t, err)
			fmt.Fprintf(&list, `{"kind":"payment","id":%q,"state":%q,"reason":%q,"terms":%s}`+"\n", id(number), state, reason, text)
		}
		recorded := recordedIn(t, list.String())
		var got []string
		for _, a := range recorded.Aborts {
			got = append(got, fmt.Sprint(uint64(a.ID.Time), map[bool]string{true: fmt.Sprint(" kept for ", a.Draws), false: " ended"}[a.DrawnOn]))
		}
		for _, d := range recorded.Draws {
			got = append(got, fmt.Sprint(uint64(d.ID.Time), " draws"))
		}
		if strings.Join(got, ", ") != want {
			t.Errorf("%s gives %q, and should give %s", story, got, want)
		}
	}
}

// Each line of a story is a payment's number, its state, its minute, and the number of the hold that it draws on. The order's time is ten minutes.
func TestPaymentsThatHadOneOrderAtOnceAreNotBothRecorded(t *testing.T) {
	for story, want := range map[string]string{
		"1 committed 0, 2 committed 10":                  "[1 2]",
		"1 committed 0, 2 committed 9":                   "[2]",
		"2 committed 9, 1 committed 0":                   "[2]",
		"1 authorised 0, 2 committed 50":                 "[2]",
		"1 authorised 0, 1 aborted 1, 2 committed 2":     "[1 2]",
		"1 authorised 0, 1 committed 20, 2 committed 25": "[2]",
		"1 committed 0, 2 committed 11, 3 committed 12":  "[1 3]",

		"1 authorised 0, 9 committed 1 1, 1 aborted 2, 2 committed 11":                                 "[2]",
		"1 authorised 0, 9 committed 1 1, 1 aborted 2, 2 committed 12":                                 "[1 2]",
		"1 authorised 0, 9 aborted 1 1, 1 aborted 2, 2 committed 3":                                    "[1 2]",
		"1 authorised 0, 9 authorised 1 1, 1 aborted 1, 2 committed 50":                                "[2]",
		"1 authorised 0, 1 aborted 1, 9 authorised 1 1, 9 committed 2 1, 2 committed 11":               "[2]",
		"1 authorised 0, 9 authorised 1 1, 1 aborted 1, 9 aborted 2 1, 2 committed 3":                  "[1 9 2]",
		"1 authorised 0, 9 authorised 1 1, 1 aborted 1, 9 committed 2 1, 2 committed 12":               "[1 9 2]",
		"1 authorised 0, 8 authorised 1 1, 1 aborted 1, 9 committed 2 8, 8 aborted 3 1, 2 committed 4": "[2]",
	} {
		var list strings.Builder
		for line := range strings.SplitSeq(story, ",") {
			var number, minute, hold int
			var state string
			fmt.Sscan(line, &number, &state, &minute, &hold)
			purpose := `"reference":"table","once_within_ms":600000`
			if hold != 0 {
				id := domain.PaymentID{Time: domain.IDTime(hold), Maker: domain.Terminal(1, 1), Anchor: 7, Key: [16]byte{15: byte(hold)}}
				purpose = `"draws_on":` + protojson.MarshalOptions{}.Format(wire.IDOut(&id))
			}
			fmt.Fprintf(&list, `{"kind":"payment","id":"1.1:7:%d:%032x","state":%q,"at":"2027-01-01T00:%02d:00Z","terms":{%s,`+
				`"legs":[{"account":7,"amount":-1,"currency":"EUR"},{"account":8,"amount":1,"currency":"EUR"}]}}`+"\n", number, number, state, minute, purpose)
		}
		var got []int64
		for _, order := range recordedIn(t, list.String()).Orders {
			got = append(got, order.ID.Time.Millis())
		}
		if fmt.Sprint(got) != want {
			t.Errorf("%s gives %v, and should give %s", story, got, want)
		}
	}
}

func recordedIn(t *testing.T, list string) call.Recorded {
	path := filepath.Join(t.TempDir(), salvage.LaterFile)
	check(t, os.WriteFile(path, []byte(list), 0o600))
	recorded, err := salvage.ReadRecorded(path)
	check(t, err)
	return recorded
}
