package archive

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// Identify returns what tells one of a folder's files from every other on this machine, for as long as it is mounted. The name "." is the folder.
func (p *Place) Identify(ctx context.Context, name string) (string, error) {
	var identity strings.Builder
	err := p.call(ctx, "identity", 64, &identity, func(_ context.Context, _ watch, to io.Writer) error {
		info, err := os.Stat(filepath.Join(p.Folder(), name))
		if err == nil {
			file := info.Sys().(*syscall.Stat_t)
			_, err = fmt.Fprintf(to, "device %d, inode %d\n", file.Dev, file.Ino)
		}
		return err
	})
	return identity.String(), err
}
