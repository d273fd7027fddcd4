package peer

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A wary mesh belongs to a server that cannot yet tell whether its peers' keys have been revoked. It exchanges only what
// rejoining and an operator's vouch need. It relays nothing and takes nothing that was relayed, so a thief can speak only
// in its own name, and only to this server. It believes no peer about the version, the time or who leads.

// SetWary makes the mesh wary, or ends that. A new mesh is not.
func (m *Mesh) SetWary(wary bool) { m.wary.Store(wary) }

func (m *Mesh) waryOf(id domain.ServerID) bool { return m.wary.Load() && id != m.self }

func needsTrust(message Message) bool {
	switch message.(type) {
	case *Rejoin, *RejoinAnswer, *WitnessRejoin, *WitnessRejoinAnswer, *RevocationQuery, *RevocationReport:
		return false
	}
	return true
}

func (h *Header) dropClaims() {
	h.Leads = 0
	h.Time = 0
	h.Current = false
}

func (d *Delivery) dropWhatNeedsTrust() {
	d.Lost = d.Lost || slices.ContainsFunc(d.Messages, needsTrust)
	d.Messages = slices.DeleteFunc(d.Messages, needsTrust)
}
