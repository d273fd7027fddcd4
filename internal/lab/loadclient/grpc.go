package loadclient

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"sync"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const (
	streamID      = 1
	initialWindow = 65_535 // HTTP/2's defaults
	maxFrame      = 16_384
	frameHeader   = 9 // which begins with three bytes of length
	prefixSize    = 5 // before each gRPC message: a flag for compression, and the length
)

// A grpcStream is one call of Clearing.Connect, alone on an HTTP/2 connection.
type grpcStream struct {
	secured
	framer *http2.Framer

	mu     sync.Mutex
	frames bytes.Buffer // what the framer has made and the socket has yet to get
	unsent bytes.Buffer // messages that wait for room in a window
	// The server's windows. The stream's is granted plus what the server set for every stream.
	connWindow, granted, setting int

	// These are the receiver's.
	unread   bytes.Buffer // what the socket has given and the framer has yet to get
	received bytes.Buffer
	used     int // of our windows, since they were last topped up
}

// newGRPCStream makes the call.
func newGRPCStream(secure secured, authority string) *grpcStream {
	s := &grpcStream{secured: secure, connWindow: initialWindow, setting: initialWindow}
	s.framer = http2.NewFramer(&s.frames, &s.unread)
	s.framer.SetReuseFrames()

	// Writing to a buffer cannot fail. All this leaves with the first message.
	var headers bytes.Buffer
	encoder := hpack.NewEncoder(&headers)
	for _, h := range [][2]string{
		{":method", "POST"}, {":scheme", "https"}, {":path", pb.Clearing_Connect_FullMethodName}, {":authority", authority},
		{"content-type", "application/grpc"}, {"te", "trailers"},
	} {
		_ = encoder.WriteField(hpack.HeaderField{Name: h[0], Value: h[1]}) // to memory
	}
	s.frames.WriteString(http2.ClientPreface)
	s.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: math.MaxInt32})
	s.framer.WriteWindowUpdate(0, math.MaxInt32-initialWindow)
	s.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: headers.Bytes(), EndHeaders: true})
	return s
}

func (s *grpcStream) send(message []byte) {
	s.write(func() {
		s.unsent.Write(binary.BigEndian.AppendUint32(append(s.unsent.AvailableBuffer(), 0), uint32(len(message))))
		s.unsent.Write(message)
	})
}

// write makes a change under the lock, and then sends all that the windows allow.
// If the socket fails, the receiver finds out.
func (s *grpcStream) write(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	for {
		n := min(s.unsent.Len(), maxFrame, s.connWindow, s.granted+s.setting)
		if n <= 0 {
			break
		}
		s.framer.WriteData(streamID, false, s.unsent.Next(n))
		s.connWindow, s.granted = s.connWindow-n, s.granted-n
	}
	if s.frames.Len() > 0 {
		_, _ = s.tls.Write(s.frames.Bytes()) // if it fails, so does the next read
		s.frames.Reset()
	}
}

func (s *grpcStream) receive() ([]byte, error) {
	for {
		if b := s.received.Bytes(); len(b) >= prefixSize {
			if size := prefixSize + int(binary.BigEndian.Uint32(b[1:])); len(b) >= size {
				return s.received.Next(size)[prefixSize:], nil
			}
		}
		frame, err := s.readFrame()
		if err == nil {
			err = s.handle(frame)
		}
		if err != nil {
			return nil, err
		}
	}
}

// readFrame gives the framer only whole frames, since it cannot go on with half of one.
func (s *grpcStream) readFrame() (http2.Frame, error) {
	for {
		if b := s.unread.Bytes(); len(b) >= frameHeader && len(b) >= frameHeader+int(binary.BigEndian.Uint32(b)>>8) {
			return s.framer.ReadFrame()
		}
		s.unread.Grow(bytes.MinRead)
		room := s.unread.AvailableBuffer()
		n, err := s.tls.Read(room[:cap(room)])
		s.unread.Write(room[:n])
		if n == 0 && err != nil {
			return nil, err
		}
	}
}

func (s *grpcStream) handle(frame http2.Frame) error {
	switch f := frame.(type) {
	case *http2.DataFrame:
		s.received.Write(f.Data())
		s.used += int(f.Length)
		if s.used > math.MaxInt32/2 {
			s.write(func() {
				s.framer.WriteWindowUpdate(0, uint32(s.used))
				s.framer.WriteWindowUpdate(streamID, uint32(s.used))
			})
			s.used = 0
		}
	case *http2.WindowUpdateFrame:
		s.write(func() {
			if f.StreamID == 0 {
				s.connWindow += int(f.Increment)
			} else {
				s.granted += int(f.Increment)
			}
		})
	case *http2.SettingsFrame:
		if !f.IsAck() {
			s.write(func() {
				if size, set := f.Value(http2.SettingInitialWindowSize); set {
					s.setting = int(size)
				}
				s.framer.WriteSettingsAck()
			})
		}
	case *http2.PingFrame:
		if !f.IsAck() {
			s.write(func() { s.framer.WritePing(true, f.Data) })
		}
	case *http2.RSTStreamFrame:
		return fmt.Errorf("the server reset the stream: %v", f.ErrCode)
	case *http2.HeadersFrame:
		if f.StreamEnded() {
			// The reason can be read if these are the first headers, which is when it matters.
			trailers, _ := hpack.NewDecoder(4096, nil).DecodeFull(f.HeaderBlockFragment())
			return fmt.Errorf("the server ended the stream: %v", trailers)
		}
	}
	return nil
}
