package door

import (
	"io"
	"net"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
	"github.com/tollgate-clearing/tollgate/proto/frame"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func TestABatchTooLongForAFrameEndsItsStreamWithAProblem(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		ours, theirs := net.Pipe()
		f := &frames{conn: &conn{Conn: ours, under: &metered{Conn: ours, door: new(Door), caller: &caller{member: new(member)}}}}
		var e encoder
		e.MoveTo(strings.Repeat("a", frame.MaxSize))
		sent := make(chan error, 1)
		go func() { sent <- f.send(&e) }()

		in := frame.Reader{From: theirs, Limit: frame.MaxSize}
		kind, message, err := in.Next()
		if err != nil || kind != frame.Problem {
			t.Fatalf("got a frame of kind %d and %v, want a problem", kind, err)
		}
		problem := new(pb.Problem)
		if err := proto.Unmarshal(message, problem); err != nil {
			t.Fatal(err)
		}
		wantRefusal(t, problem, pb.Code_CODE_TOO_LARGE)
		if _, _, err := in.Next(); err != io.EOF {
			t.Errorf("after the problem came %v, want the end of the stream", err)
		}
		if err := <-sent; err == nil {
			t.Error("the batch was reported as sent")
		}
	})
}
