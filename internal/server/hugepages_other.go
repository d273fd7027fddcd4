//go:build !linux || race

package server

// UseHugePages does nothing here.
func UseHugePages(int) {}
