package server

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/metric"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node"
	"github.com/tollgate-clearing/tollgate/internal/node/admission"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/metrics"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func (s *server) Describe(ctx context.Context) (*pb.ServerState, error) {
	state, view, err := s.Measure(ctx)
	if err != nil {
		return nil, err
	}
	makeValid(state.HealthProblems)
	for _, r := range state.Replicas {
		makeValid(r.HealthProblems)
	}
	state.SlowPayments = s.slowPayments()
	state.Keys = s.describeKeys()
	state.NoFourthParty = s.current().NoFourthParty()
	state.Servers = s.current().Addresses()
	return state, view.Fill(state)
}

// makeValid is for texts that quote errors. For one that is not UTF-8, protobuf refuses the whole answer, and the server seems down.
func makeValid(texts []string) {
	for i, text := range texts {
		texts[i] = strings.ToValidUTF8(text, "?")
	}
}

// Measure returns the server's state, and its metrics apart.
func (s *server) Measure(ctx context.Context) (*pb.ServerState, metrics.View, error) {
	replicas, err := s.describeReplicas(ctx)
	if err != nil {
		return nil, metrics.View{}, err
	}
	state := &pb.ServerState{Server: uint32(s.self.ID), DoorOnly: s.self.DoorOnly, Shards: uint32(s.topology.Shards()), StateVersion: s.stateVersion(nil), Versions: s.versions()}
	var witnessProblems []string
	state.Witnessed, witnessProblems = s.describeWitness()
	rejoining := false
	for _, d := range replicas {
		state.Replicas = append(state.Replicas, d.state)
		rejoining = rejoining || d.rejoining
	}
	state.HealthProblems = slices.Concat(s.keyProblems(rejoining), s.registerProblems(), s.fileProblems(), s.layoutProblems(), witnessProblems, s.reachProblems(), s.lookout.healthProblems())
	readings := memberReadings(s.rates(replicas))
	if len(replicas) == 1 {
		standFor(state, replicas[0].state)
		return state, s.registry.View(append(readings, replicas[0].readings...)...), nil
	}
	state.Role = roleOf(state)
	view := s.registry.View(readings...)
	for _, d := range replicas {
		view.AddReplica(d.state.Shard, d.readings)
	}
	return state, view, nil
}

// standFor gives a server the state of its only replica.
func standFor(state *pb.ServerState, r *pb.ReplicaState) {
	state.Shard = r.Shard
	state.Role = r.Role
	state.Term = r.Term
	state.Leader = r.Leader
	state.LastIndex = r.LastIndex
	state.AppliedIndex = r.AppliedIndex
	state.StateVersion = r.StateVersion
	state.HealthProblems = slices.Concat(r.HealthProblems, state.HealthProblems)
}

func roleOf(state *pb.ServerState) string {
	switch {
	case len(state.Replicas) > 0:
		return "replicas"
	case state.DoorOnly:
		return "door"
	case len(state.Witnessed) > 0:
		return "witness"
	}
	return "spare"
}

func (s *server) reachProblems() (problems []string) {
	if len(s.replicas()) == 0 && len(s.leaders()) == 0 {
		problems = append(problems, "it hears no shard's leader, and so serves nobody: give every server the newest cluster file, and let them reach its peer port")
	}
	if s.node.Mesh.Unlisted() > 0 {
		problems = append(problems, "it serves nobody, since "+node.ErrUnlisted.Error())
	}
	return problems
}

// versions goes by what the replicas last said, so one that has stopped still holds up the end of an upgrade.
func (s *server) versions() *pb.Versions {
	var current, oldest version.Number
	for _, h := range s.replicas() {
		if v := h.versions.Load(); v != nil && v[0] != 0 {
			current = min(cmp.Or(current, v[0]), v[0])
			oldest = min(cmp.Or(oldest, v[1]), v[1])
		}
	}
	if len(s.replicas()) == 0 && s.node.Informed() {
		current = s.node.Mesh.Version()
		oldest = current
	}
	return &pb.Versions{Release: s.Release.Name, Newest: uint32(s.Release.Newest), Current: uint32(current), OldestNeeded: uint32(oldest)}
}

// A description is one replica's.
type description struct {
	state     *pb.ReplicaState
	rejoining bool
	readings  []metric.Reading
	rates     []admission.Rate
}

// describeReplicas fails if a server's only replica does not answer. One of several is shown as stuck.
func (s *server) describeReplicas(ctx context.Context) ([]description, error) {
	replicas := s.replicas()
	descriptions, errs := make([]description, len(replicas)), make([]error, len(replicas))
	var all sync.WaitGroup
	for i, h := range replicas {
		all.Go(func() { descriptions[i], errs[i] = h.describe(ctx) })
	}
	all.Wait()
	if len(replicas) == 1 {
		return descriptions, errs[0]
	}
	return descriptions, nil
}

func (h *hosted) describe(ctx context.Context) (description, error) {
	unable := func(role string, problems ...string) description {
		return description{state: &pb.ReplicaState{Shard: uint32(h.Shard), Role: role, HealthProblems: problems}}
	}
	r, failure := h.running.Load(), h.failure.Load()
	switch {
	case r == nil && failure != nil:
		return unable("stopped", *failure), nil
	case r == nil:
		return unable("starting"), nil
	case r.stuck():
		return unable("stuck", h.notResponding().Message), h.notResponding()
	}
	d, err := onReplica(ctx, h, func(r *run) description {
		status, readings := r.Describe()
		h.versions.Store(&[2]version.Number{r.Shard.Version, r.OldestVersion()})
		state := &pb.ReplicaState{Shard: uint32(h.Shard), Role: status.Role, Term: status.Term, Leader: uint32(h.server.topology.MachineOf(status.Leader)),
			LastIndex: status.LastIndex, AppliedIndex: status.AppliedIndex, StateVersion: h.server.stateVersion(r),
			HealthProblems: slices.Concat(status.HealthProblems, h.disk.healthProblems())}
		readings = append(readings, metric.Reading{Name: "replica_moves", Value: int64(h.Moves), Help: "How often this replica had been moved when it began on its present folder."})
		missing := 0
		if status.Leader == h.ID {
			missing, state.Shortage = h.describeShortage(status.MissingWitnesses)
		}
		readings = append(readings, metric.Reading{Name: "replicas_missing", Value: int64(missing), Help: "How many other replicas of its shard this leader finds down, or not up to date."})
		seats := len(h.server.topology.Replicas(h.Shard)) + len(h.server.topology.Witnesses(h.Shard))
		readings = append(readings, metric.Reading{Name: "shard_seats", Value: int64(seats), Help: "How many replicas and witnesses this replica's shard has when it is whole."})
		return description{state, r.Raft.Rejoining(), append(readings, h.disk.readings()...), r.Rates()}
	})
	if err != nil {
		return unable("stuck", h.notResponding().Message), err
	}
	return d, nil
}

func (s *server) declareMetrics(r *metrics.Registry) {
	r.Func("leaders_in_reach", "How many shards have a leader that this server hears.", func() int64 { return int64(len(s.leaders())) })
	r.Func("shards_unlisted", "How many shards have been born that this server's cluster file lacks. It serves nobody until there are none.", func() int64 { return int64(s.node.Mesh.Unlisted()) })
	r.Func("layout_edition", "The edition of the cluster file that this server has followed. It rises with each move of a replica or witness, and each server that is added or removed.", s.edition.Load)
	r.Func("layout_published", "The edition of the layout in shard 0 that this server has followed, or 0 if none has been published.", s.published.Load)
	r.Func("layout_server_moves", "How many moves of whole servers to other hosts this server's cluster file has.", func() int64 { return s.current().ServerMoves() })
	r.Func("backup_destination", "A checksum of the place and the keys that this server uses for backups. Every server should have the same.", func() int64 { return backup.DestinationDigest(s.backupSettings()) })
	r.Func("backup_schedule", "A checksum of how often this server takes backups, and how long it keeps them. Every server should have the same.", func() int64 { return backup.ScheduleDigest(s.backupSettings()) })
	r.Func("beat_us", "How long busy servers now let work gather. It rises above the cluster file's pace while many busy replicas share a host, or leaders wait for processors, networks or disks.", func() int64 { return s.node.Mesh.Beat.Length().Microseconds() })
	r.Func("connections_allowed", "How many terminals' connections the limit on open files leaves room for.", func() int64 { return int64(s.files.Load().terminals) })
	r.Func("poller_hands", "How many threads share the reading and writing of this server's sockets now.", func() int64 { return int64(s.poller.Hands()) })
	r.Func("witness_syncs_total", "Syncs of the records that this server keeps as a witness of other shards.", func() int64 { return s.node.Witness.Syncs.Load() })
	r.Func("trust_version", "The version of the ca.pem that this server uses. It rises with every rotation, retirement and revocation of a server.",
		func() int64 { return int64(s.keeper.OnDisk().Version()) })
	r.Func("peer_bytes_sent_total", "Bytes that this server has sent to other servers, before encryption.", s.transport.BytesSent.Load)
	r.Func("peer_packets_sent_total", "Packets that this server has sent to other servers. Each is a batch of messages.", s.transport.PacketsSent.Load)
	r.Func("peer_copies_total", "Packets that this server has also sent through a relay, because their path was late.", func() int64 { return s.node.Mesh.Copies.Load() })
	r.Func("cpu_us_total", "Processor time that this process has used, in user and system mode.", func() int64 { return processorTime().Microseconds() })
	r.Func("rss_bytes", "This process's resident memory, or 0 where the system does not report it.", residentBytes)
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func residentBytes() int64 {
	var size, resident int64
	if pages, err := os.ReadFile("/proc/self/statm"); err == nil {
		_, _ = fmt.Sscan(string(pages), &size, &resident) // if it fails, the figure is zero
	}
	return resident * int64(os.Getpagesize())
}
