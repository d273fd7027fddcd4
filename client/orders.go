package client

import (
	"context"
	"iter"
	"time"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
	"google.golang.org/protobuf/proto"
)

// Order returns, with its Detail, the payment of the caller's member that has a reference which is to be paid once to an account:
// see [Terms.OnceWithin]. It may still be open, and if it aborts the reference is free again. NotFound is not final, as for Status.
func (c *Client) Order(ctx context.Context, account uint64, reference string) (Payment, error) {
	return c.payment(ctx, &pb.Request{Body: &pb.Request_GetOrder{GetOrder: &pb.GetOrderRequest{Account: account, Reference: reference}}})
}

// LookUp yields the postings that have a reference, of all the accounts that the caller's member owns, in no useful order. If a page cannot be
// read, it yields an error last. It reads an index for each segment of history between the two times, which are as for StatementBetween.
func (c *Client) LookUp(ctx context.Context, reference string, from, until time.Time) iter.Seq2[Posting, error] {
	return func(yield func(Posting, error) bool) {
		if reference == "" {
			yield(Posting{}, refusal(Malformed, "the reference is empty: give the one to look for"))
			return
		}
		c.readFeed(ctx, &pb.FeedRequest{Reference: reference, FromUs: dateBound(from), UntilUs: dateBound(until)}, yield)
	}
}

// readFeed yields the postings of a request's page, and of those that follow.
func (c *Client) readFeed(ctx context.Context, first *pb.FeedRequest, yield func(Posting, error) bool) {
	for page := (Page{Cursor: first.Cursor, More: true}); page.More; {
		request := proto.CloneOf(first)
		request.Cursor = page.Cursor
		request.Limit = page.NextLimit()
		var err error
		page, err = c.page(ctx, &pb.Request{Body: &pb.Request_Feed{Feed: request}})
		if err != nil {
			yield(Posting{}, err)
			return
		}
		for _, p := range page.Postings {
			if !yield(p, nil) {
				return
			}
		}
	}
}
