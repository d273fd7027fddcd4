package salvage

import (
	"bytes"
	"cmp"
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
//
// Invariant (atomicity): an id that was lost after it had committed stays lost, since its payer has been told to use a new one.
// Otherwise: it commits; a restore loses it for good; it is paid under a new id; a second restore lists both; both are made again.
func ReadRecorded(path string) (r call.Recorded, _ error) {
	aborted := map[domain.PaymentID]int{} // its place in the list
	lostAt := map[domain.PaymentID]time.Time{}
	orders := listedOrders{tenants: map[domain.PaymentID]tenant{}}
	err := eachPayment(path, func(p *listedPayment) {
		if p.Unconfirmed {
			return
		}
		orders.note(p)
		if p.stands() || p.abort.Reason == domain.OK {
			return
		}
		if p.abort.Reason == domain.Lost {
			lostAt[p.id.Unlabelled()] = p.At
		}
		if _, known := aborted[p.id.Unlabelled()]; !known {
			aborted[p.id.Unlabelled()] = len(r.Aborts)
			r.Aborts = append(r.Aborts, p.abort)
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
		if own != nil && p.State == domain.Committed.String() && !lostAt[p.id.Unlabelled()].After(p.At) { // on the other side of a fork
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
	line
	id    domain.PaymentID
	terms domain.Terms
	abort call.RecordedAbort // with no reason, unless the line has one
}

// stands reports whether the line is of a payment that is to be made again.
func (l *line) stands() bool {
	return l.State == domain.Committed.String() || l.State == domain.Authorised.String()
}

func (p *listedPayment) parse() error {
	id, err := client.ParsePaymentID(p.ID)
	if err != nil {
		return err
	}
	maker := terminalOf(id.Proposer)
	p.id = domain.PaymentID{Time: domain.IDTime(id.Time), Maker: maker, Anchor: domain.AccountID(id.Anchor), Key: id.Key}
	// Other commits' terms bind nothing, and parsing them would take most of the time.
	binds := p.Reason != "" || bytes.Contains(p.Terms, []byte(`"once_within_ms"`)) || bytes.Contains(p.Terms, []byte(`"draws_on"`))
	if binds && len(p.Terms) > 0 {
		var terms pb.Terms
		if err := protojson.Unmarshal(p.Terms, &terms); err != nil {
			return err
		}
		proposer := cmp.Or(wire.TerminalIn(terms.Proposer), maker)
		p.terms = wire.TermsIn(proposer, &terms)
		p.terms.Proposer = proposer
	}
	if p.Reason == "" {
		return nil
	}
	return p.parseAbort()
}

func (p *listedPayment) parseAbort() error {
	reason, err := domain.ParseCode(p.Reason)
	if err != nil {
		return err
	}
	code, problem := domain.ParseDeclineCode(p.DeclineCode)
	if problem != nil {
		return problem
	}
	p.abort = call.RecordedAbort{ID: p.id, Reason: reason, DeclineCode: code, Account: p.Account, DrawnOn: reason == domain.Drawn}
	if terms := p.terms; terms.Check(terms.Proposer) == nil { // a shard takes no others, and an earlier release may have
		p.abort.Terms = &terms
		p.abort.Drawn = p.Drawn
	}
	if p.Culprit == "" {
		return nil
	}
	culprit, err := client.ParseParty(p.Culprit)
	p.abort.Culprit = terminalOf(culprit)
	return err
}

func terminalOf(t client.Terminal) domain.TerminalID {
	return domain.Terminal(domain.MemberID(t.Member), t.Number)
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
