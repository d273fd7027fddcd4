package client

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// voteMemory is how long a finished vote is remembered. A repeat that is delayed for longer is recognised by its date.
const voteMemory = 10 * time.Second

// voteStates tracks the invitations that the client is answering or has answered. The
// cluster bounds how many are open. Finished ones are forgotten after voteMemory.
type voteStates struct {
	mu sync.Mutex
	// A choice is Undecided while the program thinks. They are kept by their ids' times, so
	// that however many there are, the new ones meet in the processor's caches. No map is empty.
	of map[uint64]map[voteHash]Choice
	// codes are apart, since few votes have one.
	codes map[voteHash]string
	// Invariant: no invitation to a forgotten vote is dated after forgottenTo, which is in the cluster's time.
	forgottenTo uint64
}

// A voteKey stands for what a vote is about. A busy gateway keeps a million, so it is small and has no pointer.
type voteKey struct {
	span uint64 // of 64 ms, in which its id was made
	hash voteHash
}

type voteHash [16]byte

func keyOf(i *Invitation) voteKey {
	b := make([]byte, 0, 2*sha256.BlockSize)
	for _, n := range [...]uint64{uint64(i.ID.Proposer.Member)<<32 | uint64(i.ID.Proposer.Number), i.ID.Anchor, i.ID.Time, protowire.EncodeBool(i.ForMember)} {
		b = binary.LittleEndian.AppendUint64(b, n)
	}
	sum := sha256.Sum256(append(append(b, i.ID.Key[:]...), i.Digest...))
	return voteKey{i.ID.Time / 64, voteHash(sum[:])}
}

// take returns what is known of a vote, and notes that the program is thinking if nothing is.
// It also reports whether an invitation with this date may be to a vote that was cast and forgotten.
func (vs *voteStates) take(key voteKey, asOf uint64) (choice Choice, known, mayHaveForgotten bool) {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	if vs.of == nil {
		vs.of = map[uint64]map[voteHash]Choice{}
		vs.codes = map[voteHash]string{}
	}
	span := vs.of[key.span]
	if span == nil {
		span = map[voteHash]Choice{}
		vs.of[key.span] = span
	}
	choice, known = span[key.hash]
	if !known {
		span[key.hash] = Undecided
	}
	return choice, known, asOf != 0 && asOf <= vs.forgottenTo
}

// record notes the program's answers, and forgets the questions that have none.
func (vs *voteStates) record(questions ...question) {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	for i := range questions {
		if q := &questions[i]; q.choice == Undecided {
			vs.forget(q.key)
		} else {
			vs.of[q.key.span][q.key.hash] = q.choice
		}
		if q := &questions[i]; q.code != "" {
			vs.codes[q.key.hash] = q.code
		}
	}
}

func (vs *voteStates) codeOf(key voteKey) string {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	return vs.codes[key.hash]
}

// finish forgets, after voteMemory, votes whose answers had come by a time of the cluster's.
// Their invitations are all dated before that, but for the little by which servers' clocks differ.
func (vs *voteStates) finish(keys []voteKey, answeredAt uint64) {
	const margin = uint64(voteMemory / 2 / time.Millisecond)
	time.AfterFunc(voteMemory, func() {
		vs.mu.Lock()
		defer vs.mu.Unlock()
		for _, key := range keys {
			vs.forget(key)
		}
		vs.forgottenTo = max(vs.forgottenTo, answeredAt+margin)
	})
}

func (vs *voteStates) forget(key voteKey) {
	span := vs.of[key.span]
	delete(span, key.hash)
	delete(vs.codes, key.hash)
	if len(span) == 0 {
		delete(vs.of, key.span)
	}
}
