package client

import (
	"errors"

	"google.golang.org/protobuf/proto"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// An attempt that was abandoned at a frozen server can arrive minutes later. This file has
// the client's part in making it harmless: serials for leases, and versions for settings.

func withSerial(r *pb.Request, serial uint64) *pb.Request {
	r = proto.CloneOf(&pb.Request{Body: r.Body})
	if acquire := r.GetAcquire(); acquire != nil {
		acquire.Serial = serial
	} else {
		r.GetRelease().Serial = serial
	}
	return r
}

// replace changes a setting, naming the version that it has just read. If somebody else
// gets there first it starts again, unless one of its own attempts may have had effect.
func replace[T any](read func() (T, error), change func(present T) (T, error)) (T, error) {
	for {
		present, err := read()
		if err != nil {
			e := *asError(err)
			e.Unknown = false // only a read was sent
			return present, &e
		}
		changed, err := change(present)
		if !errors.Is(err, VersionConflict) || errors.Is(err, ErrUnknown) {
			return changed, err
		}
	}
}
