package shard

import (
	"fmt"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
)

// Payments' calls and messages are read into memory that the next entry uses again.
//
// Invariant: Apply keeps no call, message, list of legs or list of terminals without copying it.

// mostReused bounds the values of each type whose memory is kept. A leader puts fewer calls in an entry.
const mostReused = 4096

// An EntryReader decodes a log's entries. Its zero value is ready.
type EntryReader struct {
	reader *codec.Coder
	entry  Entry
}

// Read returns an entry, which is good until the next Read. After an error, only its version is.
func (r *EntryReader) Read(data []byte) (*Entry, error) {
	if r.reader == nil {
		r.reader = codec.ReaderIn(codec.SlabOf[call.Pay](mostReused), codec.SlabOf[call.Vote](mostReused), codec.SlabOf[domain.Leg](mostReused),
			codec.SlabOf[domain.TerminalID](mostReused), codec.SlabOf[call.Call](mostReused), codec.SlabOf[[]byte](mostReused))
	}
	r.reader.Arena.Reset()
	r.reader.Reset(data)
	r.entry = Entry{}
	return &r.entry, r.reader.All(&r.entry)
}

func newMessageReader() *codec.Coder {
	return codec.ReaderIn(codec.SlabOf[commit.Decision](commit.WarmAtOnce), codec.SlabOf[domain.Leg](mostReused),
		codec.SlabOf[commit.Prepare](commit.WarmAtOnce), codec.SlabOf[commit.Prepared](commit.WarmAtOnce),
		codec.SlabOf[commit.Credits](commit.WarmAtOnce), codec.SlabOf[commit.Run](mostReused))
}

// Decode reads a link's message.
func (s *Shard) Decode(body []byte) commit.Message { return readMessage(codec.Reader(nil), body) }

func readMessage(reader *codec.Coder, body []byte) (m commit.Message) {
	reader.Reset(body)
	reader.Begin(new(version.Number))
	commit.Messages.Fields(reader, &m)
	if reader.Err() != nil {
		panic(fmt.Sprintf("shard: another shard sent %x", body))
	}
	return m
}

// readMessages decodes a few. They are good until it is next called.
func (s *Shard) readMessages(bodies [][]byte) []commit.Message {
	s.reader.Arena.Reset()
	s.arrived = reset(s.arrived)
	for _, body := range bodies {
		s.arrived = append(s.arrived, readMessage(s.reader, body))
	}
	return s.arrived
}
