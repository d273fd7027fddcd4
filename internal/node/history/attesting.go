package history

import (
	"crypto/sha256"
	"io"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// A file may have rotted, or been miswritten, so it is checked before it is archived. Building the segment again from the file
// costs as much as writing it. But the other replicas have built it too, and the same rows give the same bytes. So each vouches
// for the bytes that it wrote, and the leader builds again only if nobody has attested its own. journal/sealing-costs.md has the reasons.

// maxAttestations bounds those that are kept. A file whose attestations have gone is built again.
const maxAttestations = 256

// attestations belong to the replica's goroutine.
type attestations struct {
	heard []peer.SegmentWritten // oldest first
	// The upload of this segment waits for one until this time.
	awaited uint64
	until   time.Duration
}

// isAttested reports whether replicas attest a segment. Earlier releases do not know the message.
func (h *History) isAttested(g *shard.Segment) bool {
	return h.Archive != nil && len(h.Others) > 0 && g.Version >= version.Fourth
}

// write makes a segment's file out of its rows, and attests the bytes as they left the writer.
func (h *History) write(g *shard.Segment, postings Postings, payments Payments) (segment.Hash, error) {
	sum, attesting := sha256.New(), h.isAttested(g)
	hash, err := h.Files.Create(g.Number, func(w io.Writer) (segment.Hash, error) {
		if attesting {
			w = io.MultiWriter(sum, w)
		}
		summary, err := segment.Write(w, g.Version, postings, payments)
		return summary.Hash, err
	})
	if err != nil || !attesting {
		return hash, err
	}
	for _, id := range h.Others {
		h.Network.SendToReplica(id, &peer.SegmentWritten{Hash: hash, File: [sha256.Size]byte(sum.Sum(nil))})
		h.Network.HurryToReplica(id)
	}
	return hash, nil
}

// NoteSegmentWritten keeps another replica's attestation, in case this one comes to upload that segment.
func (h *History) NoteSegmentWritten(from domain.ReplicaID, m *peer.SegmentWritten) {
	v := &h.archiver.attestations
	if slices.Contains(h.Others, from) {
		v.heard = append(v.heard[max(0, len(v.heard)+1-maxAttestations):], *m)
	}
}

// files returns the SHA-256 of each file that another replica has made of the rows with a hash.
func (v *attestations) files(hash segment.Hash) (sums [][sha256.Size]byte) {
	for _, m := range v.heard {
		if m.Hash == hash {
			sums = append(sums, m.File)
		}
	}
	return sums
}

// awaitsAttestation reports whether an upload should wait. It does so for as long as the replicas' turns can last,
// but not once the next segment's rows have gone too, so that waiting never lets a backlog grow.
func (h *History) awaitsAttestation(g, previous shard.Segment) bool {
	v, now := &h.archiver.attestations, h.Clock.Now()
	if !h.isAttested(&g) || g.Number < h.state.collected.Load() || h.archiver.shortRoom.Load() || len(v.files(g.Hash)) > 0 {
		return false
	}
	if v.awaited != g.Number {
		v.awaited = g.Number
		v.until = now + time.Duration(len(h.Others)+1)*longestTurn(g, previous)
	}
	return now < v.until
}
