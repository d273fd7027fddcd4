package store

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"
)

// ErrDiskFull means that a write found no room. It is never damage: the folder
// is as a crash would have left it, and opens again once there is room.
var ErrDiskFull = errors.New("the disk is full")

// Supervise runs the work of a process that uses a store, and returns when that
// ends or the store fails in the background. In that case the work may be stuck in
// Pebble for ever, so after any error the process must exit.
func Supervise(o Options, work func(Options) error) error {
	ended := make(chan error, 1)
	end := func(err error) {
		select {
		case ended <- err:
		default: // the first is the cause
		}
	}
	o.Failed = end
	go func() { end(work(o)) }()
	return ExplainFull(<-ended)
}

// IsFull reports whether an error comes from a want of room on a disk.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// ExplainFull gives a full disk one message, whichever write met it.
func ExplainFull(err error) error {
	if !IsFull(err) {
		return err
	}
	if cause, ok := errors.AsType[*fs.PathError](err); ok && IsFull(cause) {
		err = cause
	}
	return fmt.Errorf("%w (%w). Nothing is lost: enlarge that disk or remove other files from it, and run this again. Delete nothing in the data folder", ErrDiskFull, err)
}
