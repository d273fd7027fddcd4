package layout

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// Statement is what the authority signs to publish a file's settings and machines. The file names the edition that it replaces, so a warrant works once.
func Statement(file string) []byte { return fmt.Appendf(nil, "layout %x", sha256.Sum256([]byte(file))) }

// Propose returns the call that makes an operator's file the next edition, or nil if the present one has it all.
// Unless the authority has signed the file, only its seats count.
func (h *Holding) Propose(file string, signed bool) (*call.SetLayout, *domain.Problem) {
	wanted, err := clusterfile.Parse(file)
	if err != nil {
		return nil, domain.Refuse(domain.Malformed, "the cluster file: %v", err)
	}
	now := h.official()
	switch {
	case wanted.ID != now.ID:
		return nil, domain.Refuse(domain.Malformed, "%v", clusterfile.ErrOtherCluster)
	case wanted.Published.Edition > now.Published.Edition:
		return nil, domain.Refuse(domain.Unavailable, "server %d has yet to hear of edition %d of the layout", h.self, wanted.Published.Edition)
	}
	if signed {
		now = now.WithMachines(wanted.Servers)
	}
	next, problem := withSeats(now, wanted)
	if problem != nil {
		return nil, problem
	}
	changes := describe(h.official(), next)
	if edited := wanted.SettingsUnlike(now); signed && (edited != nil || now.Published.Settings == 0 || wanted.Published.Edition == now.Published.Edition) {
		next = next.WithSettings(wanted, next)
		next.Published.Settings = now.Published.Edition + 1
		changes = append(changes, fmt.Sprint("settings ", edited))
	}
	switch {
	case changes == nil && h.logged != nil:
		return nil, nil
	case wanted.Published.Edition < now.Published.Edition:
		return nil, conflict(now)
	}
	next.Published.Edition = now.Published.Edition + 1
	text, err := next.Text()
	if err != nil {
		return nil, domain.Refuse(domain.Malformed, "with what has been published, the cluster file is wrong: %v", err)
	}
	set := &call.SetLayout{Layout: call.Layout{Cluster: now.ID, Edition: next.Published.Edition, File: text}, Changes: strings.Join(changes, "; ")}
	if h.Logged.Edition == now.Published.Edition {
		set.Replaces = h.Logged.Hash()
	}
	return set, nil
}

// ProposeRepair returns the two calls that make a move which a shard's leader has planned. The second is to be made only if the first succeeds.
func (h *Holding) ProposeRepair(m clusterfile.Move, term uint64) (*call.ConsentToRepair, *call.SetLayout, error) {
	after, err := h.Config.After(m)
	if err != nil {
		return nil, nil, err
	}
	file, err := after.Text()
	if err != nil {
		return nil, nil, err
	}
	set, problem := h.Propose(file, false)
	if problem != nil {
		return nil, nil, problem
	}
	return &call.ConsentToRepair{OnShard: call.OnShard{To: m.Shard}, Term: term, Seats: h.Config.Topology().Seats(m.Shard), Dead: m.From, Spare: m.To}, set, nil
}

// official is the Config without what has been edited in this server's bundle.
func (h *Holding) official() *clusterfile.Config {
	if h.loggedSettings() == 0 || h.loggedSettings() < h.Config.Published.Settings {
		return h.Config
	}
	return h.Config.WithSettings(h.logged, h.Config)
}

// Published returns the file as an operator's folder should have it.
func (h *Holding) Published() (string, error) { return h.official().Text() }

func conflict(now *clusterfile.Config) *domain.Problem {
	return domain.Refuse(domain.VersionConflict, "the cluster has edition %d of the layout, which this change was not made from: run the command again", now.Published.Edition)
}

// withSeats takes no address from the wanted file, so it adds only servers that have been removed. It moves one replica of a shard at most.
func withSeats(now, wanted *clusterfile.Config) (*clusterfile.Config, *domain.Problem) {
	seats := new(*wanted)
	seats.Servers = slices.Clone(now.Servers)
	for i, s := range wanted.Servers {
		switch {
		case s.Removed && i < len(seats.Servers):
			seats.Servers[i] = s
		case s.Removed && i == len(seats.Servers):
			seats.Servers = append(seats.Servers, s)
		case i >= len(seats.Servers) && (s.Removed || wanted.Holds(s.ID)):
			return nil, domain.Refuse(domain.Unavailable, "the cluster has not met server %d: start it, or run tollgate publish", len(seats.Servers)+1)
		}
	}
	next := now.WithSeats(seats)
	if next.Follows(now) != nil {
		return nil, conflict(now)
	}
	moves := map[domain.ShardID]uint32{}
	for i, r := range next.Replicas {
		if i < len(now.Replicas) && r == now.Replicas[i] {
			continue
		}
		if i < len(now.Replicas) {
			moves[r.Shard] += min(r.Moves-now.Replicas[i].Moves, 2)
		}
		if moves[r.Shard] > 1 {
			return nil, domain.Refuse(domain.Malformed, "that would make several moves of shard %d's replicas at once: make one at a time", r.Shard)
		}
		if r.Data != "" && !filepath.IsLocal(r.Data) {
			return nil, domain.Refuse(domain.Malformed, "replica %d would begin in %s: name a folder inside its server's", r.ID, r.Data)
		}
	}
	return next, nil
}

// describe lists what has changed from one file to one that follows it, but for settings.
func describe(was, now *clusterfile.Config) (changes []string) {
	say := func(format string, args ...any) { changes = append(changes, fmt.Sprintf(format, args...)) }
	for i, s := range now.Servers {
		switch {
		case i < len(was.Servers) && s == was.Servers[i]:
		case s.Removed:
			say("server %d is removed", s.ID)
		default:
			say("server %d is at %s", s.ID, s.Peer)
		}
	}
	for i, r := range was.Replicas {
		if moved := now.Replicas[i]; moved.Moves != r.Moves {
			say("%s", clusterfile.Move{Shard: r.Shard, From: r.Machine, To: moved.Machine})
		}
	}
	for _, m := range now.WitnessMoves[len(was.WitnessMoves):] {
		say("%s", clusterfile.Move{Shard: m.Shard, From: m.From, To: m.To, Witness: true})
	}
	if now.Shards() != was.Shards() || now.Unborn != was.Unborn {
		say("%d shards, of which %d are unborn", now.Shards(), now.Unborn)
	}
	return changes
}
