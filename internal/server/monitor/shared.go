package monitor

import (
	"time"

	"golang.org/x/sync/singleflight"
)

// gatherFor is how long callers gather before one answer is made for them all.
const gatherFor = 25 * time.Millisecond

// shared returns a function that calls f for all who ask at about the same time. Anyone
// may ask, so this is what bounds the work that they can cause, some of it on the replica's side.
func shared[T any](f func() (T, error)) func() (T, error) {
	var group singleflight.Group
	return func() (T, error) {
		answer, err, _ := group.Do("", func() (any, error) {
			time.Sleep(gatherFor)
			return f()
		})
		return answer.(T), err
	}
}
