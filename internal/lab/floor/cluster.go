package floor

import (
	"errors"
	"fmt"
	"net"
	"strconv"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// Addresses returns where a cluster's stations are: each on its server's host, at port plus the server's number.
func Addresses(config *clusterfile.Config, port int) (map[domain.MachineID]string, error) {
	addresses := map[domain.MachineID]string{}
	for _, server := range config.Present() {
		host, _, err := net.SplitHostPort(server.Peer)
		if err != nil {
			return nil, fmt.Errorf("server %d: %w", server.ID, err)
		}
		addresses[server.ID] = net.JoinHostPort(host, strconv.Itoa(port+int(server.ID)))
	}
	return addresses, nil
}

// Local are the stations of a cluster that is all on this machine.
type Local struct {
	Addresses map[domain.MachineID]string
	Stations  map[domain.MachineID]*Station
}

// OpenLocal starts a station for each server, in this process.
func OpenLocal(servers []domain.MachineID, dir string) (_ *Local, err error) {
	l := &Local{Addresses: map[domain.MachineID]string{}, Stations: map[domain.MachineID]*Station{}}
	unused := map[domain.MachineID]net.Listener{}
	defer func() {
		for _, listener := range unused {
			listener.Close()
		}
	}()
	for _, id := range servers {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		unused[id] = listener
		l.Addresses[id] = listener.Addr().String()
	}
	for id, listener := range unused {
		station, err := Open(id, listener, dir, l.Addresses)
		if err != nil {
			return nil, errors.Join(err, l.Close())
		}
		l.Stations[id] = station
		delete(unused, id)
	}
	return l, nil
}

// Close stops them all.
func (l *Local) Close() (err error) {
	for _, s := range l.Stations {
		err = errors.Join(err, s.Close())
	}
	return err
}
