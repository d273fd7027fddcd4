//go:build !linux

package tcp

func setResendAfter(uintptr) {}
