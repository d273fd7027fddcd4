//go:build !linux

package server

import "time"

func sinceBoot() (_ time.Duration, ok bool) { return 0, false }
