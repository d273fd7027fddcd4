package server

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/server/accept"
	"github.com/tollgate-clearing/tollgate/internal/server/door"
	"github.com/tollgate-clearing/tollgate/internal/server/netpoll"
)

// otherFiles covers one replica's Raft log, the tables and segments that are being written, snapshots,
// the archive's connections, and the process's own files.
const otherFiles = 96

const raiseFileLimit = "raise it with LimitNOFILE or ulimit -n, and start the server again"

// fileShares divides the process's limit on open files. Storage and peers are served first,
// since a replica stops if it cannot open a file, and a terminal can go to another server.
type fileShares struct {
	tablesEach int // that each replica's Pebble may keep open
	callers    int // for terminals, operators and strangers together
	terminals  int // of the callers' files
}

func shareFiles(limit, servers, replicas int) (fileShares, error) {
	shares := fileShares{tablesEach: min(store.MaxOpenTables, limit/4/max(replicas, 1))}
	peers := 3 * servers // a connection, its replacement, and a call aside
	shares.callers = limit - replicas*(shares.tablesEach+history.MaxOpen) - max(replicas, 1)*otherFiles - peers
	shares.terminals = shares.callers - door.OperatorFiles - accept.LeastFiles
	if shares.terminals <= 0 {
		return shares, fmt.Errorf("a limit of %d open files leaves none for terminals, after storage and the other servers: %s", limit, raiseFileLimit)
	}
	return shares, nil
}

// shareFiles is called again when replicas come or go.
func (s *server) shareFiles(servers, replicas int) error {
	shares, err := shareFiles(netpoll.MaxFiles(), servers, replicas)
	if err == nil {
		s.files.Store(&shares)
		s.door.SetFiles(shares.terminals)
	}
	return err
}

func outOfFiles(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}
