//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const streamFile = "changes.jsonl"

// A Line is one of `tollgate changes`.
type Line struct {
	Cursor, Kind, ID, State, Reason string
	At                              time.Time
	Restated                        bool
	DeclineCode                     string `json:"decline_code"`
	Period                          uint32
	Posted                          []LineLeg
	Terms                           struct {
		Legs            []LineLeg
		Memo, Reference string
		Details         []byte
	}
}

// A LineLeg is a posting or a leg in a Line.
type LineLeg struct {
	Account uint64 `json:",string"`
	Amount  int64  `json:",string"`
}

func (w *world) streamArgs(from string, more ...string) []string {
	return append([]string{"changes", "--from", w.path(from), "--append", w.path(streamFile), "--scratch", w.work}, more...)
}

// keepStream follows the stream into one file for a time, and kills the command again and again.
func (w *world) keepStream(ctx context.Context, length time.Duration) {
	rng := w.random("stream")
	for end := w.rec.now() + length; w.rec.now() < end-time.Second && sleep(ctx, 300*time.Millisecond); {
		start := w.rec.now()
		out, exit := w.command(min(end-start, between(rng, 1000, 15000)), w.streamArgs(place, "--follow")...)
		printed, _ := os.ReadFile(w.path(streamFile)) // it may not exist yet
		w.rec.op(Op{Kind: "stream", N: uint64(bytes.Count(printed, []byte("\n"))), Exit: exit, Text: out}, start, nil)
	}
}

// endStream reads the rest of the stream, and returns all its lines.
func (w *world) endStream(kind, from string, more ...string) (lines []Line) {
	w.runCommand(kind, w.streamArgs(from, more...)...)
	printed, _ := os.ReadFile(w.path(streamFile)) // the command has failed if there is none
	for text := range bytes.Lines(printed) {
		var l Line
		if err := json.Unmarshal(text, &l); err != nil {
			w.rec.probe(164, false, "%v in the line %q", err, text)
		}
		lines = append(lines, l)
	}
	return lines
}

func byAccount(legs []LineLeg) map[uint64]int64 {
	amounts := map[uint64]int64{}
	for _, l := range legs {
		amounts[l.Account] += l.Amount
	}
	return amounts
}

func nameOf(value fmt.Stringer) string {
	_, name, _ := strings.Cut(strings.ToLower(value.String()), "_")
	return strings.TrimSuffix(name, "unspecified")
}

// checkStream holds the stream's file to the outcomes and the postings.
func (c *checker) checkStream() {
	until := Time(-1) // it has all that anyone had been told by then
	for _, o := range c.Ops {
		switch o.Kind {
		case "stream": // it need not start before the first backups, or while the place is down
			placeDown := slices.ContainsFunc(c.faultsIn(Span{o.Start, o.End}), func(f Fault) bool { return f.has("place-down") })
			c.expect(164, o.Exit == -1 || o.Exit == 1 && (placeDown || o.N == 0), "it ended by itself: %v", o)
		case "stream-through-now":
			until = never
			c.expect(164, o.OK, "%v", o)
		case "stream-to-its-end":
			_, until = c.restoredUntil()
			c.expect(164, o.OK, "%v", o)
		case "stream-after-restore":
			c.expect(164, o.OK, "%v", o)
			c.checkRestatement()
		}
	}
	if until < 0 {
		return
	}
	c.checkOrderOf(c.Stream)
	last, held := map[*payment]Line{}, map[*payment]bool{}
	for _, l := range c.Stream {
		if l.Kind != "payment" {
			c.expect(164, l.Kind != "undone", "nothing had been restored: %+v", l)
			continue
		}
		id, err := client.ParsePaymentID(l.ID)
		p := c.payments[keyOf(id.Proto())]
		if err == nil && (p == nil || p.outcome == nil) && id.Proposer.Member == employer { // see checkPayrolls
			continue
		}
		if !c.expect(164, err == nil && p != nil && p.outcome != nil, "nobody sent %+v", l) {
			continue
		}
		before, seen := last[p]
		c.expect(164, !seen || before.State == "authorised" && l.State != "authorised", "%+v came after %+v", l, before)
		last[p], held[p] = l, held[p] || l.State == "authorised" || l.Restated
		c.checkLine(l, p)
	}
	for _, p := range c.inOrder {
		if p.told < until && !p.abortedAs(pb.Code_CODE_EXPIRED) {
			c.expect(164, last[p].State == nameOf(p.outcome.State), "%v was %v by %s, and its last line is %+v", p, p.outcome, seconds(p.told), last[p])
		}
		if p.authorisedBy < until {
			c.expect(164, held[p], "no line says that %v was authorised", p)
		}
	}
	if until == never {
		c.checkStreamSums(c.Stream, c.final)
	}
}

func (c *checker) checkLine(l Line, p *payment) {
	legs := map[uint64]int64{}
	for _, leg := range p.terms.GetLegs() {
		legs[leg.Account] = leg.Amount
	}
	c.expect(164, maps.Equal(byAccount(l.Terms.Legs), legs) && l.Terms.Memo == p.terms.GetMemo() && l.Terms.Reference == p.terms.GetReference() &&
		bytes.Equal(l.Terms.Details, p.terms.GetDetails()), "%v has the terms %v, but the line %+v", p, p.terms, l)
	if l.State == "authorised" {
		c.expect(164, p.isHold() && p.mayBeAuthorisedFrom() != never && len(l.Posted) == 0, "%v was never authorised, or posts nothing by that: %+v", p, l)
		return
	}
	c.expect(164, l.State == nameOf(p.outcome.State) && l.Reason == nameOf(p.outcome.Reason) && l.DeclineCode == p.outcome.DeclineCode && maps.Equal(byAccount(l.Posted), p.moved()) &&
		!slices.ContainsFunc(p.postings, func(x *posting) bool { return x.Period != l.Period }), "%v is %v, and posted %v, but has the line %+v", p, p.outcome, p.postings, l)
}

func (c *checker) checkOrderOf(lines []Line) {
	var cursor string
	var complete time.Time
	for _, l := range lines {
		c.expect(164, l.Cursor > cursor, "%+v came after the cursor %s", l, cursor)
		cursor = l.Cursor
		if l.Kind == "progress" {
			complete = l.At
		} else if l.Kind == "payment" && !l.Restated {
			c.expect(164, !l.At.Before(complete), "%+v came after all until %v had", l, complete)
		}
	}
}

func (c *checker) checkStreamSums(lines []Line, accounts map[uint64]*pb.Account) {
	var posted []LineLeg
	for _, l := range lines {
		posted = append(posted, l.Posted...)
	}
	sums := byAccount(posted)
	for id := range c.Accounts {
		c.expect(164, sums[id] == number(accounts[id].GetBalance()), "the stream's postings to account %d come to %d, and it is %v", id, sums[id], accounts[id])
	}
}

// checkRestatement holds the stream, once it has followed the restore, to the restored cluster's balances.
func (c *checker) checkRestatement() {
	restored := map[uint64]*pb.Account{}
	for _, e := range c.Events {
		if a := e.Response.GetAccount(); a != nil && e.Tag == tagRestored {
			restored[a.Id] = a
		}
	}
	c.checkOrderOf(c.Restated)
	c.checkStreamSums(c.Restated, restored)
}
