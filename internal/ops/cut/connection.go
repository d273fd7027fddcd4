package cut

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
)

// A connection leads to one server.
type connection struct {
	*grpc.ClientConn
	dial func() (*grpc.ClientConn, error)
}

// Invoke dials afresh if the last try failed. Until its next, up to two minutes later, gRPC would give
// that try's error, though the server may be back.
func (c connection) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	conn := c.ClientConn
	if conn.GetState() == connectivity.TransientFailure {
		fresh, err := c.dial()
		if err != nil {
			return err
		}
		defer fresh.Close()
		conn = fresh
	}
	return conn.Invoke(ctx, method, request, reply, options...)
}
