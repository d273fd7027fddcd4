// Package costs measures what a commit costs the servers, from the call that a door hands to its router to the answer.
//
// One goroutine runs every replica on a clock of its own, so the counts repeat and CI can check them.
// It leaves out sockets, TLS, waking up and waiting for the disk, which tollgate bench measures.
// The race detector would add allocations of its own.
package costs
