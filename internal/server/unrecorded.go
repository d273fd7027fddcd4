package server

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/atomicfile"
)

// An act on this server has a file in the data folder from just before it is carried out
// until a shard has recorded it, so that stopping the server does not hide it.

const unrecordedFolder = "unrecorded"

func (s *server) unrecordedFile(act call.ServerAct) string {
	return filepath.Join(s.Data, unrecordedFolder, fmt.Sprintf("%016x.act", act.Where().Version))
}

// keepUnrecorded only logs a failure: a full disk is a reason to drain a server, and must not prevent that.
func (s *server) keepUnrecorded(operator domain.TerminalID, act call.ServerAct) {
	path := s.unrecordedFile(act)
	err := atomicfile.MakeFolder(filepath.Dir(path))
	if err == nil {
		err = atomicfile.Write(path, codec.Append(nil, &call.Call{Caller: operator, Request: act}), 0o600)
	}
	if err != nil {
		s.Log.Error("could not keep an operator's act until a shard records it", "error", err)
	}
}

func (s *server) dropUnrecorded(act call.ServerAct) {
	path := s.unrecordedFile(act)
	err := os.Remove(path)
	if err == nil {
		err = atomicfile.SyncFolder(filepath.Dir(path))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.Log.Warn("could not remove the file of an operator's act", "error", err)
	}
}

// resumeRecording offers the acts that earlier processes left. A shard that has one already does not record it again.
func (s *server) resumeRecording() {
	folder := filepath.Join(s.Data, unrecordedFolder)
	names, _ := fs.Glob(os.DirFS(folder), "*.act") // it fails only on a bad pattern
	for _, name := range names {
		var kept call.Call
		data, err := os.ReadFile(filepath.Join(folder, name))
		if err == nil {
			err = codec.Decode(data, &kept)
		}
		act, ok := kept.Request.(call.ServerAct)
		if err != nil || !ok {
			s.Log.Error("could not read an operator's act that is yet to be recorded", "file", filepath.Join(folder, name), "error", err)
			continue
		}
		s.unrecorded.Add(1)
		go s.record(kept.Caller, act, make(chan struct{}))
	}
}
