package fallback

import (
	"encoding/json"
	"errors"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/copier"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
)

// A place is what a request asks for: the rest of a file, or else an offer.
type place struct {
	File store.FallbackFile `json:"file,omitzero"`
	At   int64              `json:"at,omitempty"`
	// An offer is of what was kept Before a time, For the sake of some replicas.
	Before domain.IDTime      `json:"before,omitempty"`
	For    []domain.ReplicaID `json:"for,omitempty"`
}

func (p place) encode() []byte {
	encoded, _ := json.Marshal(p) // it has only numbers and strings
	return encoded
}

// An offer lists the fallbacks that one replica keeps, and another lacks.
type offer struct {
	Fallbacks []store.Fallback     `json:"fallbacks"`
	Files     []store.FallbackFile `json:"files"`
}

// Receive takes a message from another replica of the shard, and reports whether it was about fallbacks.
func (k *Keeper) Receive(from domain.ReplicaID, message peer.Message) bool {
	switch m := message.(type) {
	case *peer.BurstWanted:
		if m.Item == peer.Fallbacks {
			k.answer(from, m)
			return true
		}
	case *peer.Piece:
		if m.Item == peer.Fallbacks {
			k.copying.receive(from, m)
			return true
		}
	}
	return false
}

// answer makes an offer only once every fallback from before its time has its entries. The receiver asks again.
func (k *Keeper) answer(to domain.ReplicaID, wanted *peer.BurstWanted) {
	var p place
	malformed := json.Unmarshal(wanted.At, &p)
	read := func(_ []byte, size int) (copier.Burst, error) { return k.readFile(p, size) }
	switch {
	case malformed != nil || k.Lacks(): // a probe is answered all the same
		read = func([]byte, int) (copier.Burst, error) { return copier.Burst{}, errors.New("it has nothing to give") }
	case p.Before == 0 || wanted.Size == 0:
	case k.madeAt < p.Before:
		k.hurry()
		return
	case k.running.Load():
		return
	default:
		read = func([]byte, int) (copier.Burst, error) { return k.makeOffer(p) }
	}
	k.donor.Answer(to, wanted, read)
}

func (k *Keeper) readFile(p place, size int) (copier.Burst, error) {
	content := make([]byte, max(min(int64(size), p.File.Size-p.At), 0))
	err := k.Store.ReadFallback(p.File.Path, content, p.At)
	p.At += int64(len(content))
	return copier.Burst{Bytes: content, Next: p.encode(), Last: p.At >= p.File.Size}, err
}

func (k *Keeper) makeOffer(p place) (copier.Burst, error) {
	all, _ := store.Fallbacks(k.Store.Dir)
	if len(all) == 0 {
		return copier.Burst{}, errors.New("it keeps no fallback")
	}
	newest := all[len(all)-1]
	var times []domain.IDTime
	for _, id := range p.For {
		times = append(times, newest.Abreast[id], newest.Awaited[id])
	}
	kept := slices.DeleteFunc(keptFor(times, all[:len(all)-1], newest), func(f store.Fallback) bool { return f.Made >= p.Before })
	if len(kept) == 0 {
		return copier.Burst{}, errors.New("it keeps none of that time")
	}
	files, err := k.Store.ListFallbacks(kept)
	encoded, failed := json.Marshal(offer{kept, files})
	return copier.Burst{Bytes: encoded, Last: true}, errors.Join(err, failed)
}
