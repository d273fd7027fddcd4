package tcp

import (
	"cmp"
	"context"
	"net"
	"time"
)

// nextAddressAfter is how long one of a name's addresses may be silent before the next is tried beside it.
const nextAddressAfter = 250 * time.Millisecond

// Dial connects to HOST:PORT. The dialer's timeout is for TCP alone, and begins once the host has been looked up. See [LookUp].
func Dial(ctx context.Context, dialer *net.Dialer, address string) (*net.TCPConn, error) {
	numeric, err := LookUp(ctx, address)
	if err != nil {
		return nil, err
	}
	return dialAny(ctx, dialer, numeric)
}

// dialAny returns the first connection that it can make, or the first failure.
func dialAny(ctx context.Context, dialer *net.Dialer, addresses []string) (*net.TCPConn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connected, failed := make(chan net.Conn), make(chan error, len(addresses))
	try := func(address string) {
		conn, err := dialer.DialContext(ctx, "tcp", address)
		if err != nil {
			failed <- err
			return
		}
		select {
		case connected <- conn:
		case <-ctx.Done():
			conn.Close()
			failed <- ctx.Err()
		}
	}
	var first error
	for left := len(addresses); left > 0; {
		if len(addresses) > 0 {
			go try(addresses[0])
			addresses = addresses[1:]
		}
		select {
		case conn := <-connected:
			return conn.(*net.TCPConn), nil
		case err := <-failed:
			first = cmp.Or(first, err)
			left--
		case <-time.After(nextAddressAfter):
		}
	}
	return nil, first
}
