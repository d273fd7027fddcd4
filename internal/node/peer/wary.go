package peer

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A wary mesh belongs to a machine that cannot yet tell whether its peers' keys have been revoked. It exchanges only what
// rejoining and an operator's vouch need. It relays nothing and takes nothing that was relayed, so a thief can speak only
// in its own name, and only to this machine. It believes no peer about the version, the time or who leads.

// SetWary makes the mesh wary, or ends that. A new mesh is not.
func (m *Mesh) SetWary(wary bool) { m.wary.Store(wary) }

// Wary reports whether it is.
func (m *Mesh) Wary() bool { return m.wary.Load() }

func (m *Mesh) waryOf(id domain.MachineID) bool { return m.wary.Load() && id != m.self }

func needsTrust(message Message) bool {
	switch message.(type) {
	case *Rejoin, *RejoinAnswer, *WitnessRejoin, *WitnessRejoinAnswer, *RevocationQuery, *RevocationReport:
		return false
	}
	return true
}

func (h *Header) dropClaims() {
	h.Time = 0
	h.Current = false
}

func (r *Report) dropClaims() {
	r.DarkDoors = ""
	r.Door.Open = false
	for i := range r.Replicas {
		r.Replicas[i].Leads = 0
	}
}

func (d *Delivery) dropWhatNeedsTrust() {
	all := len(d.Letters)
	d.Letters = slices.DeleteFunc(d.Letters, func(l Letter) bool { return needsTrust(l.Message) })
	d.Lost = d.Lost || len(d.Letters) < all
}
