package sim

import (
	"fmt"
	"strings"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

const (
	// answerWithin is what every door promises.
	answerWithin = 2 * time.Second
	// patience is how long a terminal waits for a door that may be dead.
	patience = 2500 * time.Millisecond
)

// A terminal calls doors and listens at one.
type terminal struct {
	world     *world
	id        domain.TerminalID
	listensAt *process
	forMember bool // it listens for its member too
	previewed func(*domain.Invitation)
	invited   func(*domain.Invitation)
	notices   []domain.Payment
	serial    domain.Serial
}

func (w *world) addTerminal(id domain.TerminalID) *terminal {
	w.terminals = append(w.terminals, &terminal{world: w, id: id})
	return w.terminals[len(w.terminals)-1]
}

func (w *world) terminal(id domain.TerminalID) *terminal {
	for _, t := range w.terminals {
		if t.id == id {
			return t
		}
	}
	return nil
}

// listen moves the terminal's stream to a door.
func (t *terminal) listen(door *server) {
	if old := t.listensAt; old != nil {
		old.whenAwake(func() { old.core.Announcer.Depart(t.id) })
	}
	t.listensAt = nil
	if p := door.door(); p != nil {
		p.whenAwake(func() {
			p.core.Announcer.Arrive(t.id, domain.Listening{ForMember: t.forMember, Previews: t.previewed != nil})
		})
		t.listensAt = p
	}
}

// An attempt is one request sent to one door.
type attempt struct {
	call.Call
	sentAt time.Duration
	// judge checks the answer against what was true when the attempt was sent.
	judge func(call.Answer)
}

// send makes one attempt. then is called once: with the door's answer, or with "unknown" if none comes.
func (t *terminal) send(door *server, request call.Request, then func(call.Answer)) {
	w := t.world
	if door.doorOnly && t.id.Operator() { // which it would refuse
		door = pick(w, w.servers...)
	}
	request = t.numbered(request)
	a := &attempt{Call: call.Call{Caller: t.id, Request: request}, sentAt: w.now}
	if vote, ok := request.(*call.Vote); ok {
		a.Gateway = vote.ForMember
	}
	if problem := a.Check(); problem != nil { // which fills in the defaults, for the oracle to see
		panic(fmt.Sprintf("sim: %s: %v", describe(request), problem))
	}
	w.oracle.sent(a)
	if w.trace != nil {
		w.note("%v asks %v: %s", t.id, door, describe(request))
	}
	heard := false
	hear := func(answer call.Answer) {
		if !heard {
			heard = true
			then(answer)
		}
	}
	silence := domain.Refuse(domain.Unavailable, "no answer").InDoubt()
	p := door.door()
	if p == nil {
		w.after(w.latency, func() { hear(silence) })
		return
	}
	w.after(patience, func() { hear(silence) })
	if w.holding.chance > 0 && w.chance(w.holding.chance) {
		w.holdBack(door, a)
		w.after(w.between(0, patience), func() { hear(silence) })
		return
	}
	p.connect(a)
	p.after(w.between(w.latency, 2*w.latency), func() {
		p.submit(a, func(answer call.Answer) { w.after(w.latency, func() { hear(answer) }) })
	})
}

// numbered gives an attempt to acquire, or to withdraw, the next serial.
func (t *terminal) numbered(request call.Request) call.Request {
	t.serial++
	switch r := request.(type) {
	case *call.Acquire:
		attempt := *r
		attempt.Serial = t.serial
		return &attempt
	case *call.Release:
		attempt := *r
		attempt.Serial = t.serial
		return &attempt
	}
	return request
}

// connect puts an attempt on a connection that begins now.
func (p *process) connect(a *attempt) { a.Resumptions = p.core.Router.Resumptions() }

func (p *process) submit(a *attempt, done func(call.Answer)) {
	w := p.world
	pauses, snapshots := p.pauses, w.twinning.taken
	unreadAtSnapshot := w.twinning.lastOf == p.server && a.sentAt <= w.twinning.lastAt
	answered := false
	p.after(answerWithin, func() {
		if !answered && p.pauses == pauses {
			w.fail("termination", "%v left %s unanswered for %v", p.server, describe(a.Request), answerWithin)
		}
	})
	p.core.Router.Submit(a.Call, func(answer call.Answer, _ bool) {
		if answered {
			w.fail("answers", "%v answered %s twice", p.server, describe(a.Request))
		}
		answered = true
		if p.world != w {
			return // it has been resumed, and this call was made in the twin
		}
		w.heard = heardTime{p.core.IDTime(), w.now}
		if w.trace != nil {
			w.note("%v answers %v's %T of %.6f: %s", p.server, a.Caller, a.Request, a.sentAt.Seconds(), describe(answer))
		}
		if id := call.PaymentOf(a.Request); id != nil && !isAbout(answer, *id) {
			w.fail("answers", "%v answered %s with %s", p.server, describe(a.Request), describe(answer))
		}
		if problem, refused := answer.(*domain.Problem); refused && (unreadAtSnapshot || w.twinning.taken != snapshots) {
			answer = new(*problem).InDoubt() // a snapshot may have the call, and no server remembers a refusal
		}
		a.judge(answer)
		done(answer)
	})
	p.core.Mesh.Flush()
}

// isAbout reports whether an answer could be to a call about a payment.
func isAbout(answer call.Answer, id domain.PaymentID) bool {
	_, refused := answer.(*domain.Problem)
	payment, ok := answer.(*domain.Payment)
	return refused || ok && payment.ID.Key == id.Key
}

// insist repeats a request, at any door, until it has a lasting answer or the tries are used up.
func (t *terminal) insist(request call.Request, tries int, then func(call.Answer)) {
	w := t.world
	t.send(pick(w, w.hosts...), request, func(answer call.Answer) {
		if tries > 1 && unsettled(answer) {
			w.after(w.between(10*time.Millisecond, 300*time.Millisecond), func() { t.insist(request, tries-1, then) })
		} else {
			then(answer)
		}
	})
}

func ignore(call.Answer) {}

func unsettled(answer call.Answer) bool {
	switch a := answer.(type) {
	case *domain.Problem:
		return a.Unknown || a.Reason == domain.Unavailable || a.Reason == domain.Overloaded || a.Reason == domain.Quota || a.Reason == domain.StaleSerial
	case *domain.Payment:
		return a.State == domain.Pending
	}
	return false
}

func describe(v any) string {
	switch v := v.(type) {
	case *domain.Standing:
		if v.Lease != nil {
			return describe(v.Lease)
		}
	case *domain.Problem:
		return fmt.Sprintf("%v (unknown: %v)", v, v.Unknown)
	case *call.Vote:
		return fmt.Sprintf("Vote %v yes:%v amount:%d digest:%x", v.ID, v.Yes, v.Amount, v.Digest[:2])
	}
	_, name, _ := strings.Cut(fmt.Sprintf("%T", v), ".")
	return name + " " + strings.TrimPrefix(fmt.Sprintf("%+v", v), "&")
}
