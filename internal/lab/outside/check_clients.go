//go:build linux

package main

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// checkCalls holds what the Go and Node clients returned to what crossed the wire.
func (c *checker) checkCalls() {
	for _, o := range c.Ops {
		if !slices.Contains([]string{"pay", "payAll", "capturePart", "captureMore", "raise"}, o.Kind) {
			continue
		}
		p := c.payment(o.ID.Proto())
		if o.OK {
			c.checkResult(o, p)
		} else if o.Refused && o.Kind != "capturePart" { // two captures by one till cannot be told apart
			// The same terminal may have sent the id directly meanwhile, of which its client knows nothing.
			own := slices.DeleteFunc(slices.Clone(p.events), func(e *Event) bool {
				return !isPay(e) || e.Who != o.Who || e.Tag == tagDirect || e.Sent < o.Start || e.Sent > o.End
			})
			c.expect(23, !slices.ContainsFunc(own, func(e *Event) bool { return !e.refused() }), "the client said refused: %v, after %v", o, own)
		}
	}
}

func (c *checker) checkResult(o Op, p *payment) {
	got := &pb.Payment{State: o.Result.State, Reason: o.Result.Reason, Captured: o.Result.Captured}
	said := slices.ContainsFunc(p.reports, func(r report) bool { return r.Who == o.Who && r.Got <= o.End && sameOutcome(r.says, got) })
	c.expect(map[bool]int{true: 144, false: 149}[o.Kind == "payAll"], said && got.State != pending && o.Result.ID.Same(o.ID), "%v returned %+v, after %v", o, o.Result, p.events)
	if got.State != aborted && o.N != 0 && p.terms != nil {
		took := map[bool]int64{true: got.Captured, false: p.debit()}[o.Kind == "capturePart"]
		c.expect(149, took == int64(o.N), "%v asked for %d, and succeeded with %d", o, o.N, took)
	}
}

// checkChoices holds the votes that a client cast in bulk, or in Node, to what its program chose.
func (c *checker) checkChoices(p *payment) {
	for _, e := range p.events {
		if v := e.Request.GetVote(); len(v.GetDigest()) > 0 && e.Tag != tagDirect && hasTills(e.Who.Member) && (e.Who.Number == bulkGateway || e.Via == viaNode) {
			c.expect(144, v.Yes == wouldSign(e.Who, p.id, p.terms), "its program chose otherwise: %v", e)
		}
	}
}

// checkPreviews holds each preview to a proposal that had been sent, and that names the terminal.
func (c *checker) checkPreviews() {
	for _, e := range c.Events {
		if e.Tag != tagPreview {
			continue
		}
		shown := e.Invitation
		c.expect(145, slices.ContainsFunc(c.payment(shown.Id).events, func(pay *Event) bool {
			return isPay(pay) && pay.Sent < e.Got && proto.Equal(filled(pay.Request.GetPay().Terms, pay.Who), filled(shown.Terms, pay.Who))
		}) && slices.Contains(parties(shown.Terms), e.Who), "nobody had proposed that to it: %v", e)
	}
}
