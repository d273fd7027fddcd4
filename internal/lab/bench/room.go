package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// checkRoom refuses a workload whose connections the doors have too few files for. Its terminals would only time out, minutes later.
func (l *Load) checkRoom(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	doors, room := l.target.Config.ForTerminals(), 0
	for i, server := range l.target.Config.Present() {
		if !slices.Contains(doors, server.Door) {
			continue
		}
		state, err := pb.NewOperatorClient(l.target.Conns[i]).Describe(ctx, &pb.DescribeRequest{})
		if err != nil {
			return nil // a door may be down, and its room unknown
		}
		room += int(state.Metrics["connections_allowed"])
	}
	if need := l.plan.Connections(); room > 0 && need > room {
		return fmt.Errorf("the workload needs %d connections, and the limit on open files lets %d doors take only %d: use at least %d doors, or fewer terminals",
			need, len(doors), room, (need*len(doors)+room-1)/room)
	}
	return nil
}
