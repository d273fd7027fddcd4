package load

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"time"
)

// CallCollector connects to a collector on another machine, trying until it listens.
func CallCollector(ctx context.Context, address string) (net.Conn, error) {
	for {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			return conn, nil
		}
		select {
		case <-time.After(200 * time.Millisecond):
		case <-ctx.Done():
			return nil, fmt.Errorf("call the collector: %w", err)
		}
	}
}

// Send writes a closed host's history and records as a tar archive.
func Send(to io.Writer, dir string) error {
	archive := tar.NewWriter(to)
	if err := archive.AddFS(os.DirFS(dir)); err != nil {
		return fmt.Errorf("send records: %w", err)
	}
	// Tar cannot tell its end from a stream that broke between two files.
	return errors.Join(archive.WriteHeader(&tar.Header{Name: lastFile}), archive.Close())
}

const lastFile = "end"

// Receive saves what Send wrote in dir, putting prefix before each file's name.
func Receive(from io.Reader, dir, prefix string) error {
	for archive := tar.NewReader(from); ; {
		header, err := archive.Next()
		if err != nil {
			return fmt.Errorf("receive records: %w", err)
		}
		if header.Name == lastFile {
			_, err := io.Copy(io.Discard, from) // until the sender hangs up
			return err
		}
		file, err := os.OpenFile(filepath.Join(dir, prefix+filepath.Base(header.Name)), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
		if err == nil {
			_, err = io.Copy(file, archive)
			err = errors.Join(err, file.Close())
		}
		if err != nil {
			return fmt.Errorf("receive records: %w", err)
		}
	}
}
