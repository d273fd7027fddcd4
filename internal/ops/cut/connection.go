package cut

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// A connection leads to one server.
type connection struct {
	*grpc.ClientConn
	dial func() (*grpc.ClientConn, error)
}

// Invoke tries once more, on a new connection, if the server is unavailable. gRPC gives its last try's error for up
// to two minutes, though the server may be back. And one that has just started may hang up once. Every call here may be repeated.
func (c connection) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	err := c.ClientConn.Invoke(ctx, method, request, reply, options...)
	if status.Code(err) != codes.Unavailable || ctx.Err() != nil {
		return err
	}
	fresh, err := c.dial()
	if err != nil {
		return err
	}
	defer fresh.Close()
	return fresh.Invoke(ctx, method, request, reply, options...)
}
