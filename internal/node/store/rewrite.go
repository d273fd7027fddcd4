package store

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Rewrite makes some of a file's bytes durable, as they read now. It is for those whose last sync may have failed.
//
// Invariant (durability): no bytes that an earlier process may have left unsynced are believed until they have been
// written again. Linux reports a failed write once, and then keeps the pages as if they were on the disk.
// Otherwise: a sync fails; the next process reads the bytes; its own sync has nothing to write; a reboot loses them.
func Rewrite(file vfs.File, from, to int64) error {
	buffer := make([]byte, min(to-from, 1<<20))
	for ; from < to; from += int64(len(buffer)) {
		buffer = buffer[:min(to-from, int64(len(buffer)))]
		if _, err := io.ReadFull(io.NewSectionReader(file, from, to-from), buffer); err != nil {
			return err
		}
		if _, err := file.WriteAt(buffer, from); err != nil {
			return err
		}
	}
	return file.SyncData()
}

// RewriteFile is Rewrite for all of a file that exists. It returns the size.
func RewriteFile(disk vfs.FS, path string) (size int64, err error) {
	info, err := disk.Stat(path)
	if err != nil {
		return 0, err
	}
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	if err := errors.Join(Rewrite(file, 0, info.Size()), file.Close()); err != nil {
		return 0, err
	}
	return info.Size(), nil
}
