//go:build !linux

package tcp

import "time"

func setResendAfter(uintptr) {}

// ResendWithinOnFile is [ResendWithin] for a bare socket.
func ResendWithinOnFile(uintptr, time.Duration) {}
