package main

import (
	"archive/tar"
	"bytes"
	"encoding/pem"
	"io"
	"os"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"golang.org/x/crypto/x509roots/fallback/bundle"
)

// user is the number that images usually give a user who is not root.
const user = 65532

// writeImage makes a file for `docker load` or `podman load`. The image has no base and no shell.
func (t target) writeImage() error {
	contents, err := t.imageFiles()
	if err != nil {
		return err
	}
	layer, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(contents)), nil })
	if err != nil {
		return err
	}
	image, err := mutate.ConfigFile(empty.Image, &v1.ConfigFile{OS: "linux", Architecture: t.processor, Created: v1.Time{Time: date}, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{Entrypoint: []string{"/usr/bin/tollgate"}, User: "65532:65532", WorkingDir: "/var/lib/tollgate"}})
	if err != nil {
		return err
	}
	image, err = mutate.AppendLayers(image, layer)
	if err != nil {
		return err
	}
	tag, err := name.NewTag("tollgate:" + t.version)
	if err != nil {
		return err
	}
	return tarball.WriteToFile(t.image(), tag, image)
}

func (t target) imageFiles() ([]byte, error) {
	program, err := os.ReadFile(t.program())
	if err != nil {
		return nil, err
	}
	var out bytes.Buffer
	archive := tar.NewWriter(&out)
	for _, f := range []struct {
		name     string
		mode     int64
		owner    int
		contents []byte
	}{
		{"usr/bin/tollgate", 0o755, 0, program},
		{"etc/ssl/certs/ca-certificates.crt", 0o644, 0, publicAuthorities()},
		{"tmp/", 0o1777, 0, nil},
		{"var/lib/tollgate/", 0o700, user, nil},
	} {
		if err := archive.WriteHeader(&tar.Header{Name: f.name, Mode: f.mode, Uid: f.owner, Gid: f.owner, Size: int64(len(f.contents)), ModTime: date}); err != nil {
			return nil, err
		}
		if _, err := archive.Write(f.contents); err != nil {
			return nil, err
		}
	}
	err = archive.Close()
	return out.Bytes(), err
}

// publicAuthorities are for reaching a store of backups over TLS. Those that are trusted only in part are left out, since the file cannot say so.
func publicAuthorities() (file []byte) {
	for root := range bundle.Roots() {
		if root.Constraint == nil {
			file = append(file, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Certificate})...)
		}
	}
	return file
}
