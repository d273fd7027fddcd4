package provision

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// AuthorityDir returns the authority's folder.
func (f *Folder) AuthorityDir() string { return authorityDir(f.Dir) }

// Rotate begins a rotation: a new authority issues from now on, and the old one is still trusted.
// With the certificate that a company made of RequestAuthority, it is that one. If a rotation
// is under way already, it only distributes the trust again, so it may be repeated after a failure.
func (f *Folder) Rotate(certificate []byte) (err error) {
	next := f.Authority
	switch rotating := f.Authority.Rotating(); {
	case rotating && certificate != nil:
		return errors.New("a rotation is under way: leave out --certificate to write ca.pem again, or finish it with `tollgate authority retire`")
	case rotating:
	case certificate != nil:
		next, err = f.Authority.SignedSuccessor(f.AuthorityDir(), certificate)
	default:
		next, err = f.Authority.Successor()
	}
	if err != nil {
		return err
	}
	if !f.Authority.Rotating() {
		next = next.WithKeyOf(f.Authority)
	}
	return f.adopt(next)
}

// RequestAuthority returns a signing request for the next authority.
func (f *Folder) RequestAuthority() ([]byte, error) {
	return f.Authority.RequestSuccessor(f.AuthorityDir())
}

// Retire ends a rotation. It refuses while anyone in the folder would be shut out.
func (f *Folder) Retire() error {
	if err := f.CheckListed(); err != nil {
		return err
	}
	dirs, err := f.holders()
	if err != nil {
		return err
	}
	newest := identity.NumberOf(f.Authority.Trust().Newest())
	for _, dir := range dirs {
		holder, err := f.Authority.HolderOf(dir)
		if err != nil {
			return err
		}
		if holder.Issuer != newest {
			return fmt.Errorf("%s still has a certificate from authority %d: run `tollgate renew --terminals` and `tollgate renew`, or remove %s if it is of no more use",
				holder.Identity, holder.Issuer, dir)
		}
	}
	if err := f.Authority.NoteSigners(f.AuthorityDir()); err != nil {
		return err
	}
	next, err := f.Authority.Retire()
	if err != nil {
		return err
	}
	return f.adopt(next)
}

// RevokeServer withdraws every certificate that a server has been given, and puts a new key and certificate in its bundle.
// It does so for the server of that number in the clusters that this one has replaced too, unless it is given the ids of some clusters.
func (f *Folder) RevokeServer(id domain.MachineID, clusters ...string) (err error) {
	all := []string{f.Config.ID}
	if f.Config.Restore != nil {
		all = append(all, f.Config.Restore.Replaced...)
	}
	if len(clusters) == 0 {
		clusters = all
	}
	own := slices.Contains(clusters, f.Config.ID)
	removed := id != 0 && int(id) <= len(f.Config.Servers) && f.Config.Server(id).Removed
	if err := f.Config.Known(id); err != nil && !removed && (own || id == 0) {
		return err
	}
	next := f.Authority
	for _, cluster := range clusters {
		if !slices.Contains(all, cluster) {
			return fmt.Errorf("this folder knows only of clusters %v: if %q came before it, add that to restore.replaced in the cluster file", all, cluster)
		}
		next, err = next.For(cluster, 0).Revoke(id)
		if err != nil {
			return err
		}
	}
	if err := f.adopt(next.For(f.Config.ID, f.Config.FirstGeneration())); err != nil || !own || removed {
		return err
	}
	return f.reissue(id)
}

func (f *Folder) adopt(next *identity.Authority) error {
	if err := next.Save(f.AuthorityDir()); err != nil {
		return err
	}
	f.Authority = next
	return f.Distribute(next.Trust())
}

// Distribute writes whom to trust into every bundle and credentials folder.
func (f *Folder) Distribute(trust *identity.Trust) error {
	dirs, err := f.holders()
	if err != nil {
		return err
	}
	return each(dirs, trust.Save)
}

// holders returns every bundle and credentials folder.
func (f *Folder) holders() ([]string, error) {
	dirs, err := f.enrolled()
	for _, s := range f.Config.Present() {
		dirs = append(dirs, f.Bundle(s.ID))
	}
	return dirs, err
}

// enrolled returns the folders of terminals and operators that hold a certificate.
func (f *Folder) enrolled() ([]string, error) {
	terminals := filepath.Join(f.Dir, "terminals")
	entries, err := os.ReadDir(terminals)
	if err != nil && !os.IsNotExist(err) {
		return nil, err
	}
	dirs := []string{f.OperatorDir()}
	for _, entry := range entries {
		dirs = append(dirs, filepath.Join(terminals, entry.Name()))
	}
	return slices.DeleteFunc(dirs, func(dir string) bool {
		_, err := os.Stat(filepath.Join(dir, identity.CertificateFile))
		return err != nil
	}), nil
}
