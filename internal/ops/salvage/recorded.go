package salvage

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/wire"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// ReadRecorded returns the answers in a LaterFile that bind the new cluster. With no such file there are none.
func ReadRecorded(path string) (r call.Recorded, _ error) {
	aborted := map[domain.PaymentID]int{} // its place in the list
	var orders listedOrders
	err := eachPayment(path, func(p *listedPayment) {
		_, known := aborted[p.id.Unlabelled()]
		if p.Unconfirmed {
			return
		}
		orders.note(p)
		if !known && !p.stands() && p.reason != domain.OK {
			aborted[p.id.Unlabelled()] = len(r.Aborts)
			r.Aborts = append(r.Aborts, call.RecordedAbort{ID: p.id, Reason: p.reason, DrawnOn: p.reason == domain.Drawn})
		}
	})
	r.Orders = orders.ofOneHistory()
	if err != nil || len(r.Aborts) == 0 {
		return r, err
	}
	find := func(id domain.PaymentID) *call.RecordedAbort {
		if i, is := aborted[id.Unlabelled()]; is {
			return &r.Aborts[i]
		}
		return nil
	}
	// A second pass needs no memory for the commits, which are nearly all.
	var draws []listedDraw
	err = eachPayment(path, func(p *listedPayment) {
		own := find(p.id)
		if own != nil && p.State == domain.Committed.String() { // on the other side of a fork
			own.Reason = domain.OK
		}
		if id := p.terms.Remittance.Purpose().DrawsOn; id != nil && p.stands() && find(*id) != nil {
			draws = append(draws, listedDraw{call.DrawOf(p.id, &p.terms), find(*id), own})
		}
	})
	r.Draws = keepHoldsOf(draws)
	r.Aborts = slices.DeleteFunc(r.Aborts, func(a call.RecordedAbort) bool { return a.Reason == domain.OK })
	return r, err
}

// A listedPayment is a line of that file, as it is read back.
type listedPayment struct {
	Kind, ID, State, Reason string
	Terms                   json.RawMessage
	At                      time.Time
	Unconfirmed             bool

	id     domain.PaymentID
	reason domain.Code
	terms  domain.Terms
}

// stands reports whether the line is of a payment that is to be made again.
func (p *listedPayment) stands() bool {
	return p.State == domain.Committed.String() || p.State == domain.Authorised.String()
}

func (p *listedPayment) parse() error {
	id, err := client.ParsePaymentID(p.ID)
	if err != nil {
		return err
	}
	maker := domain.Terminal(domain.MemberID(id.Proposer.Member), id.Proposer.Number)
	p.id = domain.PaymentID{Time: domain.IDTime(id.Time), Maker: maker, Anchor: domain.AccountID(id.Anchor), Key: id.Key}
	if p.Reason != "" {
		p.reason, err = domain.ParseCode(p.Reason)
	}
	// Other terms bind nothing, and parsing them would take most of the time.
	if err != nil || !bytes.Contains(p.Terms, []byte(`"once_within_ms"`)) && !bytes.Contains(p.Terms, []byte(`"draws_on"`)) {
		return err
	}
	var terms pb.Terms
	if err := protojson.Unmarshal(p.Terms, &terms); err != nil {
		return err
	}
	p.terms = wire.TermsIn(maker, &terms)
	return nil
}

func eachPayment(path string, visit func(*listedPayment)) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer file.Close()
	in := json.NewDecoder(file)
	for number := 1; ; number++ {
		var p listedPayment
		err := in.Decode(&p)
		if err == io.EOF {
			return nil
		}
		if err == nil && p.Kind != aPayment {
			continue
		}
		if err == nil {
			err = p.parse()
		}
		if err != nil {
			return fmt.Errorf("%s, line %d: %w: put back the file that the restore wrote", path, number, err)
		}
		visit(&p)
	}
}

// cancelsOfAbsent returns a line for each id that an entry has cancelled before any terms came. No other change shows those.
func cancelsOfAbsent(s *shard.Shard, e *shard.Entry) (cancels []line) {
	for _, c := range e.Calls {
		if r, is := c.Request.(*call.Cancel); is {
			if p := s.Coordinator.Find(r.ID); p != nil && len(p.Terms.Legs) == 0 && p.Decided == s.Now.Wall {
				cancels = append(cancels, outcomeLine(s.Self, &p.Record))
			}
		}
	}
	return cancels
}
