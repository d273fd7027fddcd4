package client

import (
	"context"
	"errors"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// fullSurvey is the most that a shard gives of a list at once.
const fullSurvey = 200

var errListCutShort = errors.New("only its newest 200 are listed, and it may have more: run tollgate upgrade finish to list them all")

// AuthorisedBy reads all of a shard's open payments that a terminal has authorised and that can be captured
// now, a page at a time. After an error it returns those that it has read. It is for operators.
func (c *Client) AuthorisedBy(ctx context.Context, shard uint32, terminal Terminal) ([]Payment, error) {
	return allAuthorised(func(after PaymentID) (Survey, error) {
		return c.surveyPage(ctx, &pb.SurveyRequest{Shard: shard, Limit: fullSurvey, AuthorisedBy: terminal.Proto(), After: after.protoOrNil()})
	})
}

func allAuthorised(read func(after PaymentID) (Survey, error)) (all []Payment, _ error) {
	var after PaymentID
	seen := map[PaymentID]bool{}
	for {
		page, err := read(after)
		before := len(all)
		for _, p := range page.OpenPayments {
			if !seen[p.ID] {
				all = append(all, p)
			}
			seen[p.ID] = true
			after = p.ID
		}
		if len(page.OpenPayments) < fullSurvey {
			return all, err
		}
		if len(all)-before < fullSurvey { // so the cluster gave the first page again
			return all, errListCutShort
		}
	}
}

// AllEvidence reads all that a shard keeps, most recent first. With an error it may return some. It is for operators.
func (c *Client) AllEvidence(ctx context.Context, shard uint32) ([]Evidence, error) {
	s, err := c.surveyPage(ctx, &pb.SurveyRequest{Shard: shard, Limit: fullSurvey, AllEvidence: true})
	if len(s.Evidence) >= fullSurvey && !s.allEvidence {
		err = errListCutShort
	}
	return s.Evidence, err
}

func (c *Client) surveyPage(ctx context.Context, request *pb.SurveyRequest) (Survey, error) {
	ctx, cancel := forPage(ctx)
	defer cancel()
	return c.survey(ctx, request)
}
