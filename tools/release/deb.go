package main

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/goreleaser/nfpm/v2"
	"github.com/goreleaser/nfpm/v2/deb"
	"github.com/goreleaser/nfpm/v2/files"
)

// writeDeb makes a package that starts and restarts nothing, since a cluster's servers are upgraded in an order.
func (t target) writeDeb() error {
	file := func(from, to string, mode os.FileMode) *files.Content {
		return &files.Content{Source: from, Destination: to, FileInfo: &files.ContentFileInfo{Mode: mode, MTime: date}}
	}
	info := nfpm.WithDefaults(&nfpm.Info{
		Name: "tollgate", Version: t.version, Arch: t.processor, Section: "database", MTime: date,
		Maintainer: "Tollgate Clearing", Description: "Commit and locking service for multi-party payments",
		Overridables: nfpm.Overridables{
			Depends:    []string{"systemd"},
			Recommends: []string{"ca-certificates"},
			Scripts:    nfpm.Scripts{PostInstall: "debian/postinst"},
			Contents: files.Contents{
				file(t.program(), "/usr/bin/tollgate", 0o755),
				file(filepath.Join(repository, "deploy/tollgate@.service"), "/usr/lib/systemd/system/tollgate@.service", 0o644),
				file("debian/sysusers.conf", "/usr/lib/sysusers.d/tollgate.conf", 0o644),
				file(filepath.Join(repository, "CHANGELOG.md"), "/usr/share/doc/tollgate/CHANGELOG.md", 0o644),
			},
		},
	})
	out, err := os.Create(t.deb())
	if err != nil {
		return err
	}
	return errors.Join(deb.Default.Package(info, out), out.Close())
}
