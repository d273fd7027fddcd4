//go:build !linux

package syncs

import "errors"

// Trap needs Linux.
func (d *Device) Trap() error { return errors.New("only Linux can slow a server's syncs down") }
