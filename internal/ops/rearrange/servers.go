// Package rearrange moves replicas and witnesses between the servers of a running cluster, never faster than their shards can bear.
package rearrange

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// Servers are those of a cluster file, as an operator reaches them.
type Servers struct {
	Config   *clusterfile.Config
	Operator *tls.Config

	publisher domain.MachineID // takes changes of the layout, unless files must be copied
}

// askWithin bounds each call.
const askWithin = 5 * time.Second

func (s Servers) ask(ctx context.Context, id domain.MachineID, call func(context.Context, *client.Server) error) error {
	server, err := client.OpenServer(s.Config.Server(id).Door, client.Config{TLS: s.Operator})
	if err != nil {
		return err
	}
	defer server.Close()
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	return call(ctx, server)
}

// A survey has what each server said of itself, by its number.
type survey struct {
	config    *clusterfile.Config
	answers   []answer
	publishes bool
}

type answer struct {
	client.ServerState
	err error
}

func (s Servers) survey(ctx context.Context) survey {
	answers := make([]answer, len(s.Config.Servers)+1)
	var all sync.WaitGroup
	for _, server := range s.Config.Present() {
		a := &answers[server.ID]
		all.Go(func() {
			a.err = s.ask(ctx, server.ID, func(ctx context.Context, asked *client.Server) (err error) {
				a.ServerState, err = asked.Describe(ctx)
				return err
			})
		})
	}
	all.Wait()
	return survey{s.Config, answers, s.Publishes()}
}

// inService returns the state of a replica, and fails unless its shard can count on it.
func (v survey) inService(r clusterfile.Replica) (client.ServerState, error) {
	a := v.answers[r.Machine]
	states := a.ByReplica()
	i := slices.IndexFunc(states, func(state client.ServerState) bool { return state.Shard == uint32(r.Shard) })
	switch {
	case a.err != nil:
		return client.ServerState{}, fmt.Errorf("server %d: %w", r.Machine, a.err)
	case i >= 0 && !v.unfounded(r.Shard) && (states[i].Leader == 0 || states[i].Role != "leader" && states[i].Role != "follower"):
		err := fmt.Errorf("server %d: its replica of shard %d is not in service (%s)", r.Machine, r.Shard, states[i].Role)
		if states[i].Role == "candidate" || states[i].Role == "catching up" { // as a new leader is at first
			err = passing{err}
		}
		return client.ServerState{}, err
	// Otherwise: it is moved away and back; no server has read that; it counts, though it is about to begin on an empty folder.
	case i < 0 || states[i].Metrics["replica_moves"] != int64(r.Moves):
		return client.ServerState{}, fmt.Errorf("server %d: it has yet to follow a move of its replica: give it the newest %s", r.Machine, clusterfile.FileName)
	}
	return states[i], nil
}

// leaderWithout returns the server that leads a shard, and fails unless most of its replicas are in service, not counting one server's.
// It names first the servers that do not answer, since another replica may be out for a moment only because of those.
func (v survey) leaderWithout(shard domain.ShardID, gone domain.MachineID) (leader domain.MachineID, _ error) {
	inService := 0
	var silent, ailing error
	for _, r := range v.config.Replicas {
		if r.Shard != shard || r.Machine == gone {
			continue
		}
		switch state, err := v.inService(r); {
		case v.answers[r.Machine].err != nil:
			silent = errors.Join(silent, err)
		case err != nil:
			ailing = errors.Join(ailing, err)
		default:
			inService++
			leader = domain.MachineID(state.Leader)
		}
	}
	if inService <= len(v.config.MachinesOf(shard))/2 {
		return 0, fmt.Errorf("most of shard %d's replicas must stay in service meanwhile: %w", shard, errors.Join(silent, ailing))
	}
	return leader, nil
}

// keepsQuorum fails if a move takes something out of service that its shard needs. Only witnesses that have begun count.
func (v survey) keepsQuorum(m clusterfile.Move) error {
	var out clusterfile.Machines
	var missed int
	for _, r := range v.config.Replicas {
		if r.Shard != m.Shard {
			continue
		}
		state, err := v.inService(r)
		if err != nil {
			out = append(out, r.Machine)
		}
		missed = max(missed, int(state.Metrics["witnesses_missing"]))
	}
	placing := clusterfile.PlacingIn(v.config.Topology(), m.Shard)
	var answering clusterfile.Machines
	for _, id := range placing.Witnesses {
		if !slices.Contains(v.answers[id].Witnessed, uint32(m.Shard)) {
			out = append(out, id)
			missed--
		} else if id != m.From && id != m.To {
			answering = append(answering, id)
		}
	}
	if slices.Contains(out, m.From) || v.unfounded(m.Shard) {
		return nil
	}
	// The leader says only how many witnesses it misses, so any beyond those may be among the ones that stay.
	unsure := answering[:min(max(missed, 0), len(answering))]
	if !placing.Outlasts(slices.Concat(out, unsure, clusterfile.Machines{m.From, m.To})) { // in a swap, both have a part
		return fmt.Errorf("shard %d would have too few replicas and witnesses in service meanwhile: first start those that tollgate status lacks, or move them, replicas first", m.Shard)
	}
	return nil
}

// Prepare fails unless each shard can do without what moves, and the servers that are to have it are up. A replica that is to move stops leading.
// Otherwise: a second replica is moved before the first has caught up; the shard has one copy, and stops.
func (s Servers) Prepare(ctx context.Context, moves ...clusterfile.Move) error {
	v := s.survey(ctx)
	for _, m := range moves {
		if err := v.answers[m.To].err; err != nil {
			return fmt.Errorf("start the server that is to have it: server %d: %w", m.To, err)
		}
		leader, err := v.leaderWithout(m.Shard, m.From)
		if err == nil {
			err = v.keepsQuorum(m)
		}
		if err == nil && leader == m.From && leader != 0 {
			err = s.ask(ctx, leader, func(ctx context.Context, asked *client.Server) error {
				return passingIf(asked.Shard(uint32(m.Shard)).HandOver(ctx, 0), client.Unavailable, client.NotFound) // the latter if it has just stopped leading
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// followed fails unless every server that answers has followed the file.
func (v survey) followed() error {
	var behind []domain.MachineID
	for _, server := range v.config.Present() {
		switch a := v.answers[server.ID]; {
		case a.err != nil:
		case v.publishes:
			if a.Metrics["layout_published"] < int64(v.config.Published.Edition) {
				behind = append(behind, server.ID)
			}
		case a.Metrics["layout_edition"] < v.config.Edition():
			behind = append(behind, server.ID)
		case a.Metrics["layout_edition"] > v.config.Edition():
			return fmt.Errorf("server %d has a newer %s than this folder: use the folder that made it", server.ID, clusterfile.FileName)
		}
	}
	if behind != nil && v.publishes {
		return fmt.Errorf("servers %v have yet to follow edition %d of the layout: see tollgate status", behind, v.config.Published.Edition)
	}
	if behind != nil {
		return fmt.Errorf("servers %v have yet to follow %s: copy it to their bundles", behind, clusterfile.FileName)
	}
	return nil
}

// settled says what keeps the cluster from being whole, and as its file has it. Doors, and servers that are leaving, may be down.
func (v survey) settled(leaving []domain.MachineID) error {
	for _, server := range v.config.Holders() {
		if v.answers[server.ID].err != nil && !slices.Contains(leaving, server.ID) {
			return fmt.Errorf("server %d does not answer: start it, or remove it", server.ID)
		}
	}
	if err := v.followed(); err != nil {
		return err
	}
	down, topology := v.down(leaving), v.config.Topology()
	for _, r := range v.config.Replicas {
		state, err := v.inService(r)
		if err != nil && !slices.Contains(leaving, r.Machine) {
			return err
		}
		// A witness that has been moved may be waiting for a replica that is down, which only the next move mends.
		short := slices.ContainsFunc(v.config.MachinesOf(r.Shard), func(id domain.MachineID) bool { return slices.Contains(down[r.Shard], id) })
		awaited := func(id domain.MachineID) bool { // a new leader misses none at first
			return !slices.Contains(v.answers[id].Witnessed, uint32(r.Shard)) && !slices.Contains(leaving, id) && !v.unfounded(r.Shard)
		}
		if !short && (state.Metrics["witnesses_missing"] > int64(len(down[r.Shard])) || slices.ContainsFunc(topology.Witnesses(r.Shard), awaited)) {
			return fmt.Errorf("a witness of shard %d is not in service", r.Shard)
		}
	}
	return nil
}

// down returns what some servers have that is out of service.
func (v survey) down(servers []domain.MachineID) clusterfile.Down {
	down, topology := clusterfile.Down{}, v.config.Topology()
	for _, id := range servers {
		for _, r := range v.config.ReplicasOn(id) {
			if _, err := v.inService(r); err != nil {
				down[r.Shard] = append(down[r.Shard], id)
			}
		}
		for _, shard := range topology.Witnessed(id) {
			if !slices.Contains(v.answers[id].Witnessed, uint32(shard)) {
				down[shard] = append(down[shard], id)
			}
		}
	}
	return down
}

// hasReached reports whether an upgrade to a version has been finished. One server's word will do, since that needs them all.
func (v survey) hasReached(number version.Number) bool {
	return slices.ContainsFunc(v.answers, func(a answer) bool { return a.Versions.Current >= uint32(number) })
}

// knowsVersion fails if servers answer, and none shows what version the cluster is at. They learn that from a leader.
// Otherwise: they have just started; a command takes them for an earlier version's; its change goes only to the folder, which no server follows.
func (v survey) knowsVersion() (unknown error) {
	for _, server := range v.config.Present() {
		switch a := v.answers[server.ID]; {
		case a.err != nil:
		case a.Versions.Current != 0, a.Versions.Newest != 0 && a.Versions.Newest < uint32(version.Fourth):
			return nil
		default:
			unknown = errors.New("no server that answers knows the cluster's version yet, and so whether it keeps its layout: wait for a leader, or stop them all")
		}
	}
	return unknown
}
