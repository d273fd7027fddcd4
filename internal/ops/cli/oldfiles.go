package cli

import (
	"cmp"

	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// An edition orders cluster files. Removing a server forgets its moves, so those only break a tie.
type edition struct{ layout, serverMoves int64 }

func (e edition) before(other edition) bool {
	return e.layout < other.layout || e.layout == other.layout && e.serverMoves < other.serverMoves
}

// editionIn reads a server's metrics. What an earlier release does not report is taken to be as in the newest.
func editionIn(metrics map[string]int64, newest edition) edition {
	e := edition{cmp.Or(metrics["layout_edition"], newest.layout), newest.serverMoves}
	if moves, reported := metrics["layout_server_moves"]; reported {
		e.serverMoves = moves
	}
	return e
}

// findOldFiles gives a health problem to each server that is behind another, or the cluster's folder. It cannot know that itself.
// Otherwise: a replica is moved; no server has read that yet; all seems well, so the operator deletes the folder that is in use.
func (s *clusterStatus) findOldFiles(folder *clusterfile.Config) {
	s.findOtherBackups()
	if s.versions().Current >= uint32(version.Fourth) && (folder == nil || !folder.FromFiles) {
		s.findOldSeats(folder)
		return
	}
	var newest edition
	if folder != nil {
		newest = edition{folder.Edition(), folder.ServerMoves()}
	}
	for _, server := range s.Servers {
		if its := (edition{server.Metrics["layout_edition"], server.Metrics["layout_server_moves"]}); newest.before(its) {
			newest = its
		}
	}
	for i, server := range s.Servers {
		if editionIn(server.Metrics, newest).before(newest) {
			s.Servers[i].HealthProblems = append(server.HealthProblems, "it has yet to follow the newest cluster file: copy that to its bundle, and delete no folder meanwhile")
		}
	}
}

// findOldSeats is findOldFiles where servers tell each other of machines. One that has been added need not have started.
func (s *clusterStatus) findOldSeats(folder *clusterfile.Config) {
	seats := func(r report) int64 { return r.Metrics["layout_edition"] - int64(len(r.ServerState.Servers)) }
	var newest int64
	if folder != nil {
		newest = folder.Edition() - int64(len(folder.Servers))
	}
	for _, server := range s.Servers {
		newest = max(newest, seats(server))
	}
	for i, server := range s.Servers {
		if server.Down == "" && seats(server) < newest {
			s.Servers[i].HealthProblems = append(server.HealthProblems,
				"it has yet to follow the newest layout: delete no folder meanwhile. If that lasts, let it reach the others' peer ports, or run tollgate publish")
		}
	}
}
