package changes

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
)

// maxTail is more than two of the longest lines.
const maxTail = 256 << 10

// OpenFile returns a file that lines can be added to, and the cursor of its last, if it has any. It removes a line that was left unfinished.
func OpenFile(path string) (_ *os.File, after string, err error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, "", err
	}
	if err := syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, "", errors.Join(fmt.Errorf("another tollgate changes seems to be adding to %s: %w", path, err), f.Close())
	}
	after, err = trim(f)
	if err != nil {
		return nil, "", errors.Join(err, f.Close())
	}
	return f, after, nil
}

func trim(f *os.File) (after string, _ error) {
	size, err := f.Seek(0, io.SeekEnd)
	if err != nil {
		return "", err
	}
	tail := make([]byte, min(size, maxTail))
	if _, err := f.ReadAt(tail, size-int64(len(tail))); err != nil {
		return "", err
	}
	end := bytes.LastIndexByte(tail, '\n') + 1
	last, unfinished := tail[bytes.LastIndexByte(tail[:max(end-1, 0)], '\n')+1:end], tail[end:]
	start := unfinished[:min(len(unfinished), len(lineStart))]
	after = string(cursorIn(last))
	if _, err := parseCursor(after); err != nil && (end > 0 || size > maxTail) || !bytes.HasPrefix([]byte(lineStart), start) {
		return "", fmt.Errorf("%s does not end with a line of tollgate changes: name a new file, or one that this command wrote", f.Name())
	}
	return after, f.Truncate(size - int64(len(unfinished)))
}
