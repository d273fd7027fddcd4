package server

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A shard is short while one of its replicas or witnesses is out of service. Its leader says so.

// shortAfter keeps a restart or an election from being reported as a shortage.
const shortAfter = 5 * time.Second

// describeShortage is for a leader. It returns how many replicas are missing now, and the advice.
func (h *hosted) describeShortage(witnesses []domain.MachineID) (missing int, advice string) {
	out, _ := h.missed(h.server.topology.Seats(h.Shard))
	advice = shortage(h.absences.Load().out.Lasted(out, shortAfter), witnesses, h.server.node.Mesh.Alive)
	if outlook := h.outlook.Load(); advice != "" && outlook != nil && *outlook != "" {
		advice += " " + *outlook
	}
	return len(out), advice
}

// shortage says what a shard lacks, and what to do. It is empty if the shard lacks nothing.
func shortage(replicas, witnesses []domain.MachineID, alive func(domain.MachineID) bool) string {
	var lacks, down, ailing []string
	for _, id := range slices.Concat(replicas, witnesses) {
		seat := "witness"
		if slices.Contains(replicas, id) {
			seat = "replica"
		}
		lacks = append(lacks, fmt.Sprintf("the %s on server %d", seat, id))
		if alive(id) {
			ailing = append(ailing, fmt.Sprint(id))
		} else {
			down = append(down, fmt.Sprint(id))
		}
	}
	if lacks == nil {
		return ""
	}
	text := "without " + strings.Join(lacks, " and ") + "."
	if down != nil {
		text += fmt.Sprintf(" Start server %s. If lost for good, use a spare with `tollgate machine remove %s`, or a new machine with `tollgate move %s HOST`.",
			strings.Join(down, ", "), strings.Join(down, " "), down[0])
	}
	if ailing != nil {
		text += fmt.Sprintf(" Server %s runs: let it catch up, or mend its health problem.", strings.Join(ailing, ", "))
	}
	return text
}
