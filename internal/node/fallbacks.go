package node

import "github.com/tollgate-clearing/tollgate/internal/node/fallback"

// KeepFallbacks comes before the first Work, for a replica on a real disk.
func (n *Replica) KeepFallbacks() {
	n.Port.SayAbreast(false)
	n.fallbacks = fallback.New(fallback.Config{Self: n.ID, Store: n.store, Topology: n.Machine.Topology, Abreast: n.Port.Abreast, Log: n.Log})
}

func (n *Replica) tendFallbacks() {
	if n.fallbacks == nil {
		return
	}
	if now := n.Machine.Clock.Now(); n.fallbacks.Due(now) {
		n.Port.SayAbreast(n.Raft.NeedsNoSnapshot())
		if n.Port.IDTimeIsCurrent() {
			n.fallbacks.Work(n.Port.IDTime(), n.Raft.Applied().Index, n.shortOfRoom.Load())
		}
	}
}

func (n *Replica) closeFallbacks() {
	if n.fallbacks != nil {
		n.fallbacks.Close()
	}
}
