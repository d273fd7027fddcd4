package door

import (
	"encoding/binary"
	"errors"
	"io"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A messageSource is a call's bytes, as gRPC's transport gives them. The door reads its messages
// itself, since gRPC would end the call with no Problem if one were too long or compressed.
type messageSource interface {
	ReadMessageHeader([]byte) error
	Read(n int) (mem.BufferSlice, error)
}

// readMessage returns io.EOF if the caller has sent its last.
func readMessage(from messageSource) (raw, error) {
	var prefix [prefixBytes]byte
	if err := from.ReadMessageHeader(prefix[:]); err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint32(prefix[1:])
	if prefix[0] != 0 {
		return nil, compressed()
	}
	if length > maxMessage {
		return nil, statusWith(codes.ResourceExhausted, domain.Refuse(domain.TooLarge, "a message of %d bytes is over 1 MiB: split the request", length))
	}
	data, err := from.Read(int(length))
	if err == io.EOF || err == io.ErrUnexpectedEOF {
		return nil, statusOf(domain.Refuse(domain.Malformed, "the call ended within a message"))
	}
	defer data.Free()
	return data.Materialize(), err
}

// readOnlyMessage is for a plain call.
func readOnlyMessage(from messageSource) (raw, error) {
	message, err := readMessage(from)
	if err == nil {
		err = from.ReadMessageHeader(make([]byte, prefixBytes))
		if err == io.EOF {
			return message, nil
		}
	}
	if err == nil || err == io.EOF || err == io.ErrUnexpectedEOF {
		return nil, statusOf(domain.Refuse(domain.Malformed, "this call takes exactly one message"))
	}
	return nil, err
}

func compressed() error {
	return statusWith(codes.Unimplemented, domain.Refuse(domain.Malformed, "the door takes no compressed messages: turn compression off"))
}

// An unusedCompressor lets a call that names it reach the door, which refuses it with a Problem. gRPC has only one list for the whole program.
type unusedCompressor string

func init() {
	for _, name := range []string{"gzip", "deflate", "snappy", "zstd", "lz4"} {
		if encoding.GetCompressor(name) == nil {
			encoding.RegisterCompressor(unusedCompressor(name))
		}
	}
}

func (c unusedCompressor) Name() string { return string(c) }
func (unusedCompressor) Compress(io.Writer) (io.WriteCloser, error) {
	return nil, errors.ErrUnsupported
}
func (unusedCompressor) Decompress(io.Reader) (io.Reader, error) { return nil, errors.ErrUnsupported }
