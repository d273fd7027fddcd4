package replica

import (
	"fmt"
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// stuckWrite is how long a write may take before it is a health problem. The replica answers all the while, so nothing else would show it.
const stuckWrite = 2 * time.Second

// A Status is a replica's account of itself.
type Status struct {
	// Role is "leader" or "follower" only while the replica is up to date, and lacks no history.
	Role                    string
	Term                    uint64
	Leader                  domain.ReplicaID
	LastIndex, AppliedIndex uint64
	Incarnation             uint64
	HealthProblems          []string
	// MissingWitnesses are those that have not lately answered a leader as proven. If they are most, its shard is Unwitnessed.
	MissingWitnesses []domain.MachineID
	Unwitnessed      bool
	WitnessWaits     int64 // how many marks have been sent while an entry waited
	// LostFloor means that a leader was elected without entries that most witnesses had recorded.
	LostFloor bool
}

// Status returns the replica's account of itself.
func (r *Replica) Status() Status {
	s := Status{Role: "rejoining", Term: r.Store.Log.Head.Term, LastIndex: r.Store.Log.End().Index, AppliedIndex: r.applied.Index}
	s.Incarnation = r.incarnation().Number
	if problem := r.waitingFor(); problem != "" {
		s.HealthProblems = append(s.HealthProblems, problem)
	}
	if waited := r.Network.WritingFor(); waited >= stuckWrite {
		s.HealthProblems = append(s.HealthProblems, fmt.Sprintf("a write to its log has taken %v: check its disk", waited.Truncate(time.Second)))
	}
	r.describeWitnesses(&s)
	r.describeObjection(&s)
	if r.raft == nil {
		return s
	}
	status := r.raft.BasicStatus()
	s.Leader = domain.ReplicaID(status.Lead)
	switch {
	case r.leading != 0 && r.upToDate() && r.History.Whole():
		s.Role = "leader"
		if r.elections.draining {
			s.HealthProblems = append(s.HealthProblems, "it is drained, and leads because no other replica has taken over: "+
				"start another of its shard, or undo that one's drain")
		}
	case !r.caughtUp() || r.snapshots.fetching != nil || s.Leader != 0 && !(r.upToDate() && r.History.Whole()):
		s.Role = "catching up"
	case status.RaftState == raft.StateFollower && s.Leader != 0:
		s.Role = "follower"
	default:
		s.Role = "candidate"
		s.HealthProblems = append(s.HealthProblems, r.explainNoLeader())
	}
	return s
}

func (r *Replica) explainNoLeader() string {
	text := fmt.Sprintf("its shard has no leader: most of servers %v must be up and reach each other", r.shard().Machines(r.Replicas...))
	if len(r.Witnesses) == 0 {
		return text
	}
	return text + fmt.Sprintf(". Unless %d are, they must also reach most of their witnesses, servers %v", len(r.Replicas)/2+2, r.Witnesses)
}

// raftLogger passes on what the library says. Its ordinary news is debugging detail here.
type raftLogger struct{ log *slog.Logger }

func (raftLogger) Debug(...any)                  {}
func (raftLogger) Debugf(string, ...any)         {}
func (l raftLogger) Info(v ...any)               { l.log.Debug(fmt.Sprint(v...)) }
func (l raftLogger) Infof(f string, v ...any)    { l.log.Debug(fmt.Sprintf(f, v...)) }
func (l raftLogger) Warning(v ...any)            { l.log.Warn(fmt.Sprint(v...)) }
func (l raftLogger) Warningf(f string, v ...any) { l.log.Warn(fmt.Sprintf(f, v...)) }
func (l raftLogger) Error(v ...any)              { l.log.Error(fmt.Sprint(v...)) }
func (l raftLogger) Errorf(f string, v ...any)   { l.log.Error(fmt.Sprintf(f, v...)) }
func (raftLogger) Fatal(v ...any)                { panic(fmt.Sprint(v...)) }
func (raftLogger) Fatalf(f string, v ...any)     { panic(fmt.Sprintf(f, v...)) }
func (raftLogger) Panic(v ...any)                { panic(fmt.Sprint(v...)) }
func (raftLogger) Panicf(f string, v ...any)     { panic(fmt.Sprintf(f, v...)) }

// Led reports whether the replica knows of a leader, which may be itself.
func (r *Replica) Led() bool { return r.hasLeader() }
