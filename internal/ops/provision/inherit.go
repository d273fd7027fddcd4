package provision

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/atomicfile"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// This is what a restored cluster's folder takes over besides the authority: who is enrolled, and who is revoked.

// unlistedFile says that the authority has enrolled terminals that the folder does not have. An operator deletes it.
const unlistedFile = "UNLISTED"

func (f *Folder) has(name string) (bool, error) {
	_, err := os.Stat(filepath.Join(f.Dir, name))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// keptAuthority reports whether credentials of an earlier cluster pass in this one.
func (f *Folder) keptAuthority() bool { return f.Config.AuthorityID() != f.Config.ID }

// Admits reports whether the next activation lets in everyone who has credentials.
func (f *Folder) Admits() bool { return !f.keptAuthority() || f.recorded().Revocations == admitting }

// CheckListed fails if some terminals are enrolled that the folder does not know of.
func (f *Folder) CheckListed() error {
	if unlisted, err := f.has(unlistedFile); !unlisted {
		return err
	}
	return fmt.Errorf("the cluster was restored without the last one's folder, so those who were enrolled there are not renewed, and a rotation would shut them out: "+
		"copy their folders into %s or enrol them again, and then delete %s", filepath.Join(f.Dir, "terminals"), filepath.Join(f.Dir, unlistedFile))
}

// inherit takes over from a backup, and from a folder, which is nil if it is lost.
func (f *Folder) inherit(ctx context.Context, old *Folder, s source) (err error) {
	var last Life
	if old != nil {
		last, err = old.LastLife()
	} else if f.Config.FirstGeneration() == s.Generation+1 {
		last.Cluster = s.Cluster
	}
	s.record.Follows = last
	if s.Salvage != nil {
		s.record.LaterActs = s.Salvage.LaterActs
	}
	if err := errors.Join(err, f.noteLosses(s, last), f.changeRecord(func(r *record) { *r = s.record })); err != nil {
		return err
	}
	if s.Salvage != nil { // its logs and disks may know of revocations after its cut
		if err := f.noteRevoked(s.Salvage.Revoked); err != nil {
			return err
		}
	}
	unlisted := old == nil
	if old != nil {
		unlisted, err = old.has(unlistedFile)
		if err != nil {
			return err
		}
	}
	if f.keptAuthority() && unlisted {
		if err := atomicfile.Write(filepath.Join(f.Dir, unlistedFile), nil, 0o644); err != nil {
			return err
		}
	}
	if old == nil { // then nothing says which clusters have run since the backup, so no register is known to be whole
		_, err := f.copyRegisters(ctx, f)
		return err
	}
	if err := f.inheritRevoked(ctx, old); err != nil || !f.keptAuthority() {
		return err
	}
	if err := f.Authority.CopyRequest(old.AuthorityDir(), f.AuthorityDir()); err != nil {
		return err
	}
	if err := f.keepOperatorsKey(old); err != nil {
		return err
	}
	dirs, err := old.enrolled()
	if err != nil {
		return err
	}
	dirs = slices.DeleteFunc(dirs, func(dir string) bool { return dir == old.OperatorDir() })
	return each(dirs, func(dir string) error { return copyFiles(dir, filepath.Join(f.Dir, "terminals", filepath.Base(dir))) })
}

// keepOperatorsKey certifies the first operator's old key for this cluster. Otherwise a renewal would not fit the copies of it that are in use.
func (f *Folder) keepOperatorsKey(old *Folder) error {
	holder, err := old.Authority.HolderOf(old.OperatorDir())
	if _, unusable := client.LoadCredentials(old.OperatorDir()); err != nil || unusable != nil {
		return nil // so it needs the new one
	}
	if err := copyFiles(old.OperatorDir(), f.OperatorDir()); err != nil {
		return err
	}
	return certify(f.Authority, identity.Operator(1), holder.Key, f.OperatorDir())
}

func copyFiles(from, to string) error {
	entries, err := os.ReadDir(from)
	if err != nil {
		return err
	}
	if err := atomicfile.MakeFolder(to); err != nil {
		return err
	}
	for _, entry := range entries {
		path := filepath.Join(from, entry.Name())
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		if !info.Mode().IsRegular() {
			continue
		}
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if err := atomicfile.Write(filepath.Join(to, entry.Name()), text, info.Mode().Perm()); err != nil {
			return err
		}
	}
	return nil
}

// inheritRevoked joins the old folder's list with its registers, and with the lists of the old servers whose data folders are on this machine.
// Only a register can show that the result is whole, since a disk that has gone back looks as it did before a revocation.
// Even then only an operator lets the terminals in, since there may be lost acts to repeat first.
func (f *Folder) inheritRevoked(ctx context.Context, old *Folder) error {
	revoked, err := old.revoked()
	if err != nil {
		return err
	}
	taken, err := old.lastTaken("")
	if err != nil {
		return err
	}
	var doubt error
	if old.Config.Restore == nil || taken > 0 { // or else it never served, and so revoked nobody
		doubt, err = f.copyRegisters(ctx, old)
		if err != nil {
			return err
		}
	}
	for _, r := range old.Config.Replicas {
		list, err := old.revokedAt(r)
		if err != nil || list.Cluster != old.Config.ID {
			continue // its disk is lost, or elsewhere
		}
		revoked = append(revoked, list.Terminals...)
	}
	if err := f.noteRevoked(revoked); err != nil || doubt != nil || !old.KnowsRevoked() {
		return err
	}
	return f.changeRecord(func(r *record) { r.Revocations = registered })
}

// SpareOperator returns the first operator or, if the lists on this machine have that one as revoked, a number that nobody has.
func (f *Folder) SpareOperator() (identity.Identity, error) {
	revoked, err := f.revoked()
	for _, r := range f.Config.Replicas {
		list, _ := f.revokedAt(r) // its disk may be empty
		revoked = append(revoked, list.Terminals...)
	}
	for number := uint32(1); ; number++ {
		who := identity.Operator(number)
		if _, absent := os.Stat(f.TerminalDir(who.Terminal)); (number == 1 || absent != nil) && !slices.Contains(revoked, who.Terminal) {
			return who, err
		}
	}
}

// revokedAt reads the list in a replica's data folder, as if that were on this machine.
func (f *Folder) revokedAt(r clusterfile.Replica) (backup.RevokedList, error) {
	data := f.Config.DataOf(r.ID)
	if !filepath.IsAbs(data) {
		data = filepath.Join(f.Bundle(r.Machine), data)
	}
	return backup.ReadRevoked(filepath.Join(data, backup.RevokedFile))
}

// AddRevoked adds some files' lists to the folder's. It takes the operator's word that no revocation is now missing.
func (f *Folder) AddRevoked(paths ...string) error {
	if err := f.NoteLists(paths...); err != nil {
		return err
	}
	return f.changeRecord(func(r *record) { r.Revocations = admitting })
}

// NoteLists is AddRevoked, but leaves the terminals kept out.
func (f *Folder) NoteLists(paths ...string) error {
	for _, path := range paths {
		list, err := backup.ReadRevoked(path)
		if err != nil {
			return err
		}
		if list.CutShort != "" {
			return fmt.Errorf("%s ends in %.40q with no newline, so that may be half a number: end the line, or delete it", path, list.CutShort)
		}
		ours := list.Cluster == "" || f.Config.IsOrFollows(list.Cluster)
		if !ours {
			return fmt.Errorf("%s is of cluster %s, which this one is not known to follow: if it does, delete the file's first line", path, list.Cluster)
		}
		if err := f.noteRevoked(list.Terminals); err != nil {
			return err
		}
	}
	return nil
}

func (f *Folder) noteRevoked(terminals []domain.TerminalID) error {
	list := backup.RevokedWriter{Dir: f.Dir, Cluster: f.Config.ID}
	return changeRevoked(f.Dir, func() error { return list.Add(terminals) })
}

// NoteRevoked adds a terminal that the cluster has revoked to the list in its folder.
func NoteRevoked(dir string, terminal domain.TerminalID) error {
	return changeRevoked(dir, func() error { return backup.AppendRevoked(dir, terminal) })
}

// changeRevoked changes a folder's list, and copies it to the bundles. A restored server has no other way
// to learn of it before its activation. Commands take turns, or the slower of two would write its older list last.
func changeRevoked(dir string, change func() error) error {
	turn, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer turn.Close()
	if err := syscall.Flock(int(turn.Fd()), syscall.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", dir, err)
	}
	if err := change(); err != nil {
		return err
	}
	list, err := backup.ReadRevoked(filepath.Join(dir, backup.RevokedFile))
	if err != nil || len(list.Terminals) == 0 {
		return err
	}
	bundles, _ := fs.Glob(os.DirFS(dir), "servers/*/"+clusterfile.FileName) // only a bad pattern fails
	return each(bundles, func(file string) error {
		copied := backup.RevokedWriter{Dir: filepath.Join(dir, filepath.Dir(file)), Cluster: list.Cluster}
		return copied.Add(list.Terminals)
	})
}

func (f *Folder) revoked() ([]domain.TerminalID, error) {
	list, err := backup.ReadRevoked(filepath.Join(f.Dir, backup.RevokedFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return list.Terminals, err
}
