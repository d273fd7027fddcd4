// Package syncs makes another program's syncs slow, or fail. The kernel hands each fsync and fdatasync
// to this process (see seccomp_unotify(2)), so the program is unchanged, and its other system calls cost no more.
package syncs

import "sync/atomic"

// A Device decides how one program's syncs go.
type Device struct {
	Delay    atomic.Int64 // of each sync, as a time.Duration
	Failures atomic.Int64 // how many of the next syncs get EIO
	Failed   atomic.Bool  // one did, since the last Trap
}
