package client

import (
	"context"
	"fmt"
	"time"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

type pageTimeoutKey struct{}

// WithPageTimeout returns a context under which each page of accounts or postings has so long to arrive. Use it instead
// of a deadline for a read of unknown length, such as [Client.Find]: that then fails in an outage, and not for being long.
func WithPageTimeout(ctx context.Context, timeout time.Duration) context.Context {
	return context.WithValue(ctx, pageTimeoutKey{}, timeout)
}

func forPage(ctx context.Context) (context.Context, context.CancelFunc) {
	if timeout, limited := ctx.Value(pageTimeoutKey{}).(time.Duration); limited {
		return context.WithTimeoutCause(ctx, timeout, fmt.Errorf("gave up after %v", timeout))
	}
	return ctx, func() {}
}

// doPage is Do for a request that reads a page.
func (c *Client) doPage(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	ctx, cancel := forPage(ctx)
	defer cancel()
	return c.Do(ctx, request)
}
