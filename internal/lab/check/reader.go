package check

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/recording"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const (
	readsPerBatch = 500
	readStreams   = 24
	rereadAfter   = 100 * time.Millisecond
)

// A reader asks many questions on streams, and records them as the final state.
type reader struct {
	doors    []pb.ClearingClient
	record   *recording.Writer
	patience time.Duration // how long a batch is asked again for answers that settle it, and how long it may make no progress
	timed    bool          // a batch must be read within patience, whatever its progress
	weary    atomic.Bool   // patience ran out once, so any definite answer will now do
}

// A verdict says whether an answer is the last that is needed.
type verdict func(*pb.Request, *pb.Response) bool

func (r *reader) readAll(ctx context.Context, batches iter.Seq[[]*pb.Request], settled verdict) error {
	if len(r.doors) == 0 {
		return errors.New("no doors to read from")
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	queue := make(chan []*pb.Request)
	var reading sync.WaitGroup
	for i := range readStreams {
		reading.Go(func() {
			s := stream{reader: r, door: i, hangUp: func() {}}
			defer func() { s.hangUp() }()
			for batch := range queue {
				if err := s.read(ctx, batch, settled); err != nil {
					cancel(err)
				}
			}
		})
	}
	for batch := range batches {
		queue <- batch
		if ctx.Err() != nil {
			break
		}
	}
	close(queue)
	reading.Wait()
	return context.Cause(ctx)
}

// A stream has one batch in flight, and moves to the next door when it fails.
type stream struct {
	*reader
	door   int
	conn   pb.Clearing_ConnectClient
	hangUp context.CancelFunc
}

// read asks until every request of a batch is settled. It gives up once its patience has run out, which progress renews unless the run is timed.
func (s *stream) read(ctx context.Context, batch []*pb.Request, settled verdict) error {
	began, size := time.Now(), len(batch)
	progressed := began
	for {
		asked := batch[:min(size, len(batch))]
		responses, lastErr := s.exchange(ctx, asked)
		now := time.Now()
		late := now.Sub(began) > s.patience
		again, unanswered := slices.Clone(batch[len(asked):]), 0
		for i, request := range asked {
			switch problem := responses[i].GetProblem(); {
			case responses[i] == nil:
				unanswered++
			case problem != nil && !definite(request, problem):
				unanswered++
				lastErr = fmt.Errorf("%v: %s", problem.Code, problem.Message)
			case settled(request, responses[i]) || s.weary.Load():
				continue
			case late:
				s.weary.Store(true)
				continue
			}
			again = append(again, request)
		}
		// A slow cluster that is asked too much at once answers none of it in time.
		if unanswered == len(asked) {
			size = max(size/2, 1)
		} else if unanswered == 0 {
			size = min(2*size, readsPerBatch)
		}
		if len(again) < len(batch) && !s.timed {
			progressed = now
		}
		batch = again
		if len(batch) == 0 {
			return nil
		}
		if now.Sub(progressed) > s.patience {
			return fmt.Errorf("no answer to %s in %v: %w", brief(batch[0]), s.patience, lastErr)
		}
		select {
		case <-ctx.Done():
			return errors.Join(context.Cause(ctx), lastErr)
		case <-time.After(rereadAfter):
		}
	}
}

// definite reports whether a problem is an answer about the final state. Liars
// make up ids that cannot exist, but every account that is read was opened.
func definite(request *pb.Request, problem *pb.Problem) bool {
	return request.GetStatus() != nil && (problem.Code == pb.Code_CODE_NOT_FOUND || problem.Code == pb.Code_CODE_MALFORMED)
}

// exchange sends a batch once. A response is nil if none came.
func (s *stream) exchange(ctx context.Context, batch []*pb.Request) (responses []*pb.Response, err error) {
	responses = make([]*pb.Response, len(batch))
	defer func() {
		if err != nil {
			s.hangUp()
			s.conn = nil
			s.door++
		}
	}()
	if err := ctx.Err(); err != nil {
		return responses, err
	}
	message := &pb.ClientBatch{Requests: batch}
	if s.conn == nil {
		ctx, s.hangUp = context.WithCancel(ctx)
		message.Hello = &pb.Hello{}
	}
	watchdog := time.AfterFunc(3*answerWithin, s.hangUp)
	defer watchdog.Stop()
	if s.conn == nil {
		s.conn, err = s.doors[s.door%len(s.doors)].Connect(ctx)
		if err != nil {
			return responses, err
		}
	}

	attempts := make([]uint64, len(batch))
	for i, request := range batch {
		request.Tag = uint64(i + 1)
		attempts[i] = s.record.SentFinal(request)
	}
	if err := s.conn.Send(message); err != nil {
		return responses, err
	}
	for waiting := len(batch); waiting > 0; {
		reply, err := s.conn.Recv()
		if err != nil {
			return responses, err
		}
		for _, response := range reply.Responses {
			i := response.Tag - 1
			if i >= uint64(len(batch)) || responses[i] != nil {
				return responses, fmt.Errorf("an answer with tag %d, which is not awaited", response.Tag)
			}
			s.record.Answered(attempts[i], response)
			responses[i] = response
			waiting--
		}
	}
	return responses, nil
}
