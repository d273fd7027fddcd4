package demo

import (
	"errors"
	"net"
	"net/http"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
	"github.com/tollgate-clearing/tollgate/internal/ops/console"
)

// ServeConsole serves the console on loopback until Close, and returns its address.
func (d *Demo) ServeConsole() (url string, err error) {
	page, err := console.New(console.Config{Servers: d.Config.Doors(), TLS: d.Operator.ClientTLS(), Demo: &console.Demo{
		Kill:    func(server uint32) error { d.Kill(domain.MachineID(server)); return nil },
		Restart: func(server uint32) error { return d.Restart(domain.MachineID(server)) },
		Lie:     d.lie,
	}})
	if err != nil {
		return "", err
	}
	d.closers = append(d.closers, page.Close)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	server := &http.Server{Handler: page}
	go func() { _ = server.Serve(listener) }() // returns only when we close its listener
	d.closers = append(d.closers, func() { server.Close() })
	return page.URL(listener.Addr()), nil
}

// lie makes a third of the crowd's terminals misbehave, or behave again.
func (d *Demo) lie(on bool) (err error) {
	size, lies := d.traffic.Size, d.traffic.Liars.Lies
	for i := range size.Terminals / 3 {
		lie := workload.Honest
		if on {
			lie = lies[i%len(lies)]
		}
		err = errors.Join(err, d.crowd.Tell(lie, workload.Party(size.Gateways+i)))
	}
	return err
}
