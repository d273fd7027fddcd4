//go:build linux

package main

import (
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A Payroll is one file, and how `tollgate pay --file` last ended on it. The command's attempts are not recorded, so only its postings are judged.
type Payroll struct {
	Lines  []Wage
	Funded bool
	Exit   int
	Text   string
}

// A Wage is a line of a payroll. No other has its reference.
type Wage struct {
	Account   uint64
	Amount    int64
	Reference string
}

// payroll kills the command a few times, and then repeats it until it has paid every line, or has found too little money.
func (s story) payroll() {
	name := fmt.Sprintf("wages-%x", s.rng.Uint32())
	p, csv := Payroll{Funded: s.chance(80)}, "Account,Amount,Reference\n"
	for i := range uint64(earners) {
		w := Wage{payrollAccount + 1 + i, 1 + s.rng.Int64N(99), fmt.Sprint(name, "-", i)}
		if i == earners-1 && !p.Funded {
			w.Amount = 1_000_000
		}
		p.Lines, csv = append(p.Lines, w), csv+fmt.Sprintf("%d,%d,%s\n", w.Account, w.Amount, w.Reference)
	}
	file := s.path(name + ".csv")
	must(os.WriteFile(file, []byte(csv), 0o644))
	args := []string{"pay", "--cluster", s.dir, "--as", term(employer, 1).String(), "--from", fmt.Sprint(payrollAccount), "--file", file, "--unit", "minor", "--timeout", "3s"}
	for range 3 {
		s.killOnceChanged(file+".run", between(s.rng, 0, 60), args...)
	}
	for limit := time.Now().Add(90 * time.Second); time.Now().Before(limit); time.Sleep(200 * time.Millisecond) {
		p.Text, p.Exit = s.command(time.Minute, args...)
		if p.Exit == 0 || p.Exit == 3 && !p.Funded {
			break
		}
	}
	s.rec.with(func() { s.rec.Payrolls = append(s.rec.Payrolls, p) })
}

func (c *checker) checkPayrolls() {
	for _, p := range c.Payrolls {
		c.expect(140, p.Exit == map[bool]int{true: 0, false: 3}[p.Funded], "a payroll ended with %d: %s", p.Exit, p.Text)
		for _, w := range p.Lines {
			paid := slices.DeleteFunc(slices.Clone(c.accounts[w.Account]), func(x *posting) bool { return x.Reference != w.Reference })
			once := len(paid) == 1 && paid[0].Amount == w.Amount
			c.expect(140, once && p.Funded || len(paid) == 0 && p.Exit != 0, "%+v was paid as %v, by a command that ended with %d: %s", w, paid, p.Exit, p.Text)
		}
	}
	for _, p := range c.inOrder {
		if p.id.Proposer.GetMember() == employer {
			c.expect(2, len(p.postings) == 2 && p.postings[0].Amount == -p.postings[1].Amount, "a wage was posted as %v", p.postings)
		}
	}
}

// reservesWages reports whether a restored account holds exactly what one payroll has yet to pay. Only such a reservation outlasts a run.
func (c *checker) reservesWages(a *pb.Account, paid map[string]bool) bool {
	return a.Id == payrollAccount && slices.ContainsFunc(c.Payrolls, func(p Payroll) bool {
		var unpaid int64
		for _, w := range p.Lines {
			if !paid[w.Reference] {
				unpaid += w.Amount
			}
		}
		return p.Funded && unpaid == number(a.Held)
	})
}

// payByCommand records the command as one attempt that got no answer, and then its exit code.
func (s story) payByCommand() {
	who, t := term(bystander, 1), s.cleanTerms()
	if s.chance(20) {
		t = client.Transfer(t.Legs[0].Account, t.Legs[1].Account, 900_000_000, "EUR")
	}
	t.VoteTimeout = 3 * time.Second
	id, start := s.as(who).NewID(t), s.rec.now()
	s.rec.add(&Event{Head: Head{Who: who, Sent: start, Got: never, Tag: tagDirect}, Request: payRequest(id, t, true)})
	out, exit := s.command(20*time.Second, "pay", "--cluster", s.dir, "--as", who.String(), "--id", id.String(), "--currency", "EUR", "--unit", "minor",
		"--from", fmt.Sprint(t.Legs[0].Account), "--to", fmt.Sprint(t.Legs[1].Account), "--amount", fmt.Sprint(t.Legs[1].Amount),
		"--vote-timeout", "3s", "--timeout", between(s.rng, 30, 3000).String())
	s.rec.op(Op{Kind: "pay-command", Who: who, ID: id, Exit: exit, Text: out}, start, nil)
}
