// Package provision makes and maintains the folder from which a cluster is set up:
//
//	cluster.yaml     the cluster file
//	archive/         the archive of a cluster that runs on this machine alone
//	authority/       the authority, with its secret key
//	operator/        the first operator's credentials
//	servers/N/       server N's bundle: the cluster file and its credentials
//	terminals/M.N/   the credentials of whoever was enrolled, without the key if that was by a signing request
//	generations/N    present once generation N has been taken, to activate the cluster; N.everywhere, once no shard awaits that
//	revoked.txt      who is known to have been revoked, for the next restore
//	losses.txt       what its restore from logs or disks may have lost, and later.jsonl what that did not keep
//	recovery.json    what that restore was asked, the marks that it still owes, and how far it has come
//	UNLISTED         present while terminals/ lacks those of a lost folder
//	FIRST-RUN        present until `tollgate up` has filled and activated the servers
//	PENDING          present until the folder that this one replaces has been marked
//	REPLACED         present once a restored cluster has taken this one's place
//
// The folder stays with the operator. Only a bundle goes to a server.
package provision

import (
	"crypto/ecdsa"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/ops/salvage"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// writers is how many folders are written at once, to overlap their fsyncs.
const writers = 64

// A Folder is a cluster's folder, opened.
type Folder struct {
	Dir       string
	Config    *clusterfile.Config
	Authority *identity.Authority
	// Submit, if set, is given the chance to refuse or amend the Config before Publish writes it.
	Submit func() error
	// StepTimeout, unless it is zero, bounds each step of an activation.
	StepTimeout time.Duration
	// KeepsVersion has an activation leave the recorded answers out, so that it need not upgrade a point from before version 4.
	KeepsVersion bool
}

// FirstRunFile is for `tollgate up`, and may be in a folder before Init fills it.
const FirstRunFile = "FIRST-RUN"

// Exists reports whether dir holds a cluster.
func Exists(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, clusterfile.FileName))
	return err == nil
}

// Init fills a new or empty folder. It never overwrites, since an authority
// that is lost cannot be made again.
func Init(dir string, config *clusterfile.Config) (*Folder, error) {
	if err := checkEmpty(dir); err != nil {
		return nil, err
	}
	authority, err := identity.NewAuthority(config.ID)
	if err != nil {
		return nil, err
	}
	if err := claim(dir); err != nil {
		return nil, err
	}
	return fill(dir, config, authority)
}

func folderOf(dir string, config *clusterfile.Config, authority *identity.Authority) *Folder {
	return &Folder{Dir: dir, Config: config, Authority: authority.For(config.ID, config.FirstGeneration())}
}

func fill(dir string, config *clusterfile.Config, authority *identity.Authority) (*Folder, error) {
	f := folderOf(dir, config, authority)
	if err := authority.Save(authorityDir(dir)); err != nil {
		return nil, err
	}
	if err := f.issue(f.Authority, identity.Operator(1), f.OperatorDir()); err != nil {
		return nil, err
	}
	if err := f.reissue(); err != nil {
		return nil, err
	}
	if config.HasLocalArchive() {
		if err := os.Mkdir(filepath.Join(dir, clusterfile.LocalArchive), 0o700); err != nil {
			return nil, err
		}
	}
	return f, f.Publish()
}

func checkEmpty(dir string) error {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() != FirstRunFile }) {
		return notEmpty(dir)
	}
	return nil
}

// ClearForFirstRun fails unless a folder that has no cluster file is empty. It first removes what a run left
// that was killed before it wrote that file, unless a server has data, since nothing else can have used that authority.
func ClearForFirstRun(dir string) error {
	folder := os.DirFS(dir)
	left := []string{"." + FirstRunFile + "-*"}  // which is how a file is named while it is written
	data, _ := fs.Glob(folder, "servers/*/data") // only a bad pattern fails
	if _, err := fs.Stat(folder, FirstRunFile); err == nil && len(data) == 0 {
		left = append(left, "authority", "operator", "servers", clusterfile.LocalArchive, salvage.LaterFile, salvage.ReportFile, backup.RevokedFile,
			pendingFile, unlistedFile, recordFile)
		left = append(left, oldFiles...)
		for _, name := range madeByRestore {
			left = append(left, "."+name+"-*")
		}
	}
	for _, pattern := range left {
		names, _ := fs.Glob(folder, pattern) // as above
		for _, name := range names {
			if err := os.RemoveAll(filepath.Join(dir, name)); err != nil {
				return err
			}
		}
	}
	return checkEmpty(dir)
}

// Open reads a folder that Init filled, unless its cluster has been replaced. A command that writes to it uses Change.
func Open(dir string) (*Folder, error) {
	f, err := OpenWithoutAuthority(dir)
	if err != nil {
		return nil, err
	}
	authority, err := identity.LoadAuthority(authorityDir(dir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w. This command needs the authority: bring it back to %s", err, authorityDir(dir))
	} else if err != nil {
		return nil, err
	}
	if authority.Cluster() != f.Config.AuthorityID() {
		return nil, fmt.Errorf("%s holds the file of cluster %s but the authority of %s: restore the right one", dir, f.Config.ID, authority.Cluster())
	}
	return folderOf(dir, f.Config, authority), nil
}

// OpenWithoutAuthority is Open for a command that signs nothing, so that the authority may be offline. The folder's Authority is nil.
func OpenWithoutAuthority(dir string) (*Folder, error) {
	if err := CheckNotReplaced(dir); err != nil {
		return nil, err
	}
	config, err := clusterfile.LoadAsWritten(filepath.Join(dir, clusterfile.FileName))
	if err != nil {
		return nil, err
	}
	if err := takeOver(dir, config); err != nil {
		return nil, err
	}
	f := &Folder{Dir: dir, Config: config}
	if _, err := f.record(); err != nil {
		return nil, err
	}
	return f, nil
}

func authorityDir(dir string) string { return filepath.Join(dir, "authority") }

// OperatorDir returns the first operator's credentials folder.
func (f *Folder) OperatorDir() string { return filepath.Join(f.Dir, "operator") }

// TerminalDir returns where Enrol puts a terminal's credentials.
func (f *Folder) TerminalDir(id domain.TerminalID) string {
	if id == identity.Operator(1).Terminal {
		return f.OperatorDir()
	}
	return filepath.Join(f.Dir, "terminals", id.String())
}

// Bundle returns a server's bundle.
func (f *Folder) Bundle(id domain.MachineID) string {
	return filepath.Join(f.Dir, "servers", strconv.Itoa(int(id)))
}

// Enrol writes a credentials folder for each identity, with a new key. Enrolling one again renews it.
func (f *Folder) Enrol(ids ...identity.Identity) error {
	for _, id := range ids {
		if err := f.checkEnrolment(id); err != nil {
			return err
		}
	}
	return each(ids, func(id identity.Identity) error { return f.issue(f.Authority, id, f.TerminalDir(id.Terminal)) })
}

// EnrolRequest is Enrol for the key in a signing request. The folder that it writes has no secret.
func (f *Folder) EnrolRequest(id identity.Identity, request []byte) error {
	if err := f.checkEnrolment(id); err != nil {
		return err
	}
	key, err := identity.RequestedKey(request)
	if err != nil {
		return fmt.Errorf("the request is refused: %w", err)
	}
	dir := f.TerminalDir(id.Terminal)
	return certify(f.Authority.For(f.Config.ID, f.enrolledIn(dir, key)), id, key, dir)
}

// enrolledIn returns the generation for a key that the folder did not make. Until the folder knows who was revoked
// before a restore, any such key may be one of those, so it is kept out as they are.
func (f *Folder) enrolledIn(dir string, key *ecdsa.PublicKey) domain.Generation {
	switch old, err := f.Authority.HolderOf(dir); {
	case err == nil && old.Key.Equal(key):
		return old.EnrolledIn
	case !f.Admits() && f.recorded().Revocations != admitted:
		return f.Config.FirstGeneration() - 1
	}
	return f.Config.FirstGeneration()
}

// checkEnrolment keeps an operator to one role. A forgotten flag would otherwise raise it, and lowering it would withdraw nothing.
func (f *Folder) checkEnrolment(id identity.Identity) error {
	if id.Role == identity.RoleServer {
		return errors.New("servers are not enrolled: `tollgate renew` issues their certificates")
	}
	switch old, err := f.Authority.HolderOf(f.TerminalDir(id.Terminal)); {
	case err != nil || old.Role == id.Role:
	case old.Role == identity.RoleGateway:
		return fmt.Errorf("%s is enrolled as a gateway, and that certificate would stay good: give --gateway, or revoke it and enrol a new number", id.Terminal)
	case id.Terminal.Operator():
		return fmt.Errorf("%s is enrolled as %s, and that certificate would stay good: give the same --role, or revoke it and enrol a new number", id.Terminal, old.Role)
	}
	return nil
}

// RenewTerminals gives everyone who is enrolled in the folder a new certificate, for the same
// key and role. So it needs no new signing requests. It returns how many there are.
func (f *Folder) RenewTerminals() (int, error) {
	dirs, err := f.enrolled()
	if err != nil {
		return 0, err
	}
	return len(dirs), each(dirs, func(dir string) error {
		holder, err := f.Authority.HolderOf(dir)
		if err != nil {
			return err
		}
		// It stays one of those whom a restore keeps out, since the key may have been revoked in the gap.
		return certify(f.Authority.For(f.Config.ID, holder.EnrolledIn), holder.Identity, holder.Key, dir)
	})
}

func certify(by *identity.Authority, id identity.Identity, key *ecdsa.PublicKey, dir string) error {
	credentials, err := by.Certify(id, key)
	if err != nil {
		return err
	}
	return credentials.Save(dir)
}

// Renew puts a new key and certificate from the newest authority in the given servers' bundles, or in all.
func (f *Folder) Renew(ids ...domain.MachineID) error {
	if err := f.issueServers(f.Authority, ids); err != nil || len(ids) > 0 || !f.Authority.Rotating() {
		return err
	}
	f.Authority = f.Authority.WithoutEarlierKey()
	return f.Authority.Save(f.AuthorityDir())
}

// reissue is Renew for a change that is no step of a rotation, so terminals that trusted those servers must still do so.
func (f *Folder) reissue(ids ...domain.MachineID) error {
	return f.issueServers(f.Authority.TrustedByAll(), ids)
}

func (f *Folder) issueServers(by *identity.Authority, ids []domain.MachineID) error {
	servers := f.Config.Present()
	if len(ids) > 0 {
		servers = nil
	}
	for _, id := range distinct(ids) {
		if err := f.Config.Known(id); err != nil {
			return err
		}
		servers = append(servers, f.Config.Server(id))
	}
	return each(servers, func(s clusterfile.Server) error {
		return f.issue(by.Posting(identity.Post{DoorOnly: s.DoorOnly, Moves: s.Moves}), identity.Server(s.ID), f.Bundle(s.ID), f.Config.NamesOf(s)...)
	})
}

// Publish writes the cluster file, and a copy of it in every bundle.
func (f *Folder) Publish() error {
	if f.Submit != nil {
		if err := f.Submit(); err != nil {
			return err
		}
	}
	if err := f.Config.Save(filepath.Join(f.Dir, clusterfile.FileName)); err != nil {
		return err
	}
	return each(f.bundled(), func(s clusterfile.Server) error {
		return f.Config.Save(filepath.Join(f.Bundle(s.ID), clusterfile.FileName))
	})
}

func (f *Folder) issue(by *identity.Authority, id identity.Identity, dir string, hosts ...string) error {
	credentials, err := by.Issue(id, hosts...)
	if err == nil && id.Role == identity.RoleServer {
		err = f.Authority.NoteSigners(f.AuthorityDir())
	}
	if err != nil {
		return err
	}
	return credentials.Save(dir)
}

func each[T any](items []T, do func(T) error) error {
	var group errgroup.Group
	group.SetLimit(writers)
	for _, item := range items {
		group.Go(func() error { return do(item) })
	}
	return group.Wait()
}
