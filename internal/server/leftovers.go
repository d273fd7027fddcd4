package server

import (
	"archive/tar"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/node/replica"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/server/atomicfile"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// A replica that has been moved copies from its shard's leader. If a disk is lost meanwhile there may be
// none, and then it fetches the folder that it left behind on its old server: its leftover.

const (
	// In leftoverProtocol a leftoverWanted is answered with a rejoin.SyncPoint and a tar of the folder, or with nothing.
	leftoverProtocol = "tollgate-leftover/1"
	// leftoverSilence is how long either end waits for the other.
	leftoverSilence = 10 * time.Second
)

// leftoverWanted asks for one of the leftovers of a replica that has been moved so often. A server may have several.
type leftoverWanted struct{ Replica, Moves, Nth uint32 }

// leftoversOf returns the folders that moves of a replica have left on this server.
func (s *server) leftoversOf(id domain.ReplicaID) (dirs []string) {
	for dir, of := range s.leftovers.Range {
		if of == id && clusterfile.Marked(dir.(string), clusterfile.MovedFile) {
			dirs = append(dirs, dir.(string))
		}
	}
	slices.Sort(dirs)
	return dirs
}

func (s *server) sendLeftover(caller *tls.Conn) error {
	var wanted leftoverWanted
	if err := binary.Read(caller, binary.BigEndian, &wanted); err != nil {
		return err
	}
	before := clusterfile.Replica{ID: domain.ReplicaID(wanted.Replica), Moves: wanted.Moves - 1}
	dirs := s.leftoversOf(before.ID)
	if wanted.Nth >= uint32(len(dirs)) {
		return nil
	}
	marker, err := s.openMarkerOf(before)
	if err != nil {
		return err
	}
	defer marker.Close()
	seen, _ := replica.ReadSyncPoint(&replica.SyncMarker{File: marker, Boot: s.bootID()})
	if err := binary.Write(caller, binary.BigEndian, seen); err != nil {
		return err
	}
	files := tar.NewWriter(patient{context.Background(), caller})
	if err := files.AddFS(replicasFiles{os.DirFS(dirs[wanted.Nth])}); err != nil {
		return err
	}
	return files.Close()
}

// replicasFiles leaves out of a folder whatever is its server's.
type replicasFiles struct{ fs.FS }

func (f replicasFiles) ReadDir(name string) ([]fs.DirEntry, error) {
	entries, err := fs.ReadDir(f.FS, name)
	return slices.DeleteFunc(entries, func(e fs.DirEntry) bool {
		return name == "." && e.Name() != history.Folder && !slices.Contains(store.Parts, e.Name())
	}), err
}

// A patient connection lasts for as long as bytes keep moving, or until a context ends.
type patient struct {
	ctx  context.Context
	conn *tls.Conn
}

// Read never gives io.EOF, which a tar's reader would take for the end of the files.
func (p patient) Read(b []byte) (int, error) {
	if err := errors.Join(p.ctx.Err(), p.conn.SetDeadline(time.Now().Add(leftoverSilence))); err != nil {
		return 0, err
	}
	n, err := p.conn.Read(b)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

func (p patient) Write(b []byte) (int, error) {
	if err := p.conn.SetDeadline(time.Now().Add(leftoverSilence)); err != nil {
		return 0, err
	}
	return p.conn.Write(b)
}

// fetchLeftovers asks each server that has given it none yet. It returns nil unless one does now.
func (h *hosted) fetchLeftovers(ctx context.Context, impasse *replica.Impasse) remedy {
	s, into := h.server, filepath.Join(h.dir, "leftovers.arriving")
	var fetched []replica.Leftover
	var givers []domain.MachineID
	for _, other := range s.current().Holders() {
		if other.ID == s.self.ID || !s.node.Mesh.Alive(other.ID) || slices.Contains(h.inheritedFrom, other.ID) {
			continue
		}
		for nth := uint32(0); ; nth++ {
			l, offered := replica.Leftover{Dir: filepath.Join(into, fmt.Sprint(other.ID, "-", nth))}, false
			err := s.transport.CallAside(ctx, other.ID, leftoverProtocol, func(conn *tls.Conn) error {
				if err := binary.Write(conn, binary.BigEndian, leftoverWanted{uint32(h.ID), h.Moves, nth}); err != nil {
					return err
				}
				if err := binary.Read(conn, binary.BigEndian, &l.Seen); err != nil {
					return err
				}
				offered = true
				h.log.Warn("the shard has lost a disk during a move; fetching what this replica left behind", "from", other.ID)
				return h.unpack(tar.NewReader(patient{ctx, conn}), l.Dir)
			})
			if err != nil {
				if offered {
					h.log.Error("could not fetch what this replica left behind", "from", other.ID, "error", errors.Join(err, os.RemoveAll(l.Dir)))
				}
				break
			}
			fetched = append(fetched, l)
			givers = append(givers, other.ID)
		}
	}
	if fetched == nil {
		return nil
	}
	return func(disk store.Options) error {
		marker, err := s.openMarkerOf(h.Replica)
		if err != nil {
			return err
		}
		defer marker.Close()
		err = impasse.Inherit(disk, replica.SyncMarker{File: marker, Boot: s.bootID()}, fetched)
		if err == nil {
			h.inheritedFrom = append(h.inheritedFrom, givers...)
		}
		return errors.Join(err, os.RemoveAll(into))
	}
}

// unpack puts segments straight into the replica's own history, where each counts only if the shard's chain names it.
func (h *hosted) unpack(files *tar.Reader, dir string) error {
	if err := os.RemoveAll(dir); err != nil { // an attempt that was killed leaves one
		return err
	}
	for {
		file, err := files.Next()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case !filepath.IsLocal(file.Name):
			return fmt.Errorf("%q is outside the folder", file.Name)
		case file.Typeflag != tar.TypeReg:
		case filepath.Dir(file.Name) == history.Folder && strings.HasSuffix(file.Name, ".seg"):
			err = atomicfile.Copy(filepath.Join(h.dir, file.Name), files)
		default:
			err = atomicfile.Copy(filepath.Join(dir, file.Name), files)
		}
		if err != nil {
			return err
		}
	}
}
