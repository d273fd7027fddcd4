//go:build linux && cgo

package server

// With cgo, Pebble takes its cache and memtables from malloc. The GNU one gives each thread an arena, and
// keeps in each the most that it ever held. So a cache of 96 MB came to take over 300. With one arena it does
// not, and memtables are mapped on their own, so that they go back to the system. This runs before any thread starts.

/*
#include <malloc.h>

__attribute__((constructor)) static void shareOneArena(void) {
#ifdef __GLIBC__
	mallopt(M_ARENA_MAX, 1);
	mallopt(M_MMAP_THRESHOLD, 256 << 10);
#endif
}
*/
import "C"
