package changes_test

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
)

// A cluster serves before its first log and its first backup have reached the place. A large one's backup takes long.
func TestAReaderThatIsEarlyWaitsForTheFirstBackups(t *testing.T) {
	for name, choose := range map[string]func(*reader){
		"all of history": func(*reader) {},
		"since now":      func(r *reader) { r.o.Since = time.Unix(0, int64(r.w.Now.Wall)) },
		"by its id":      func(r *reader) { r.o.Cluster = r.w.config.ID },
	} {
		t.Run(name, func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				w := newWorld(t, 1)
				w.Advance(time.Second)
				early, late := w.reader(), w.reader()
				choose(early)
				choose(late)
				w.Advance(time.Second)
				w.trade(40)
				early.o.Through = time.Unix(0, int64(w.Now.Wall))
				w.finish()

				early.o.From = t.TempDir()
				ended := make(chan error, 1)
				go func() { ended <- early.try(math.MaxInt) }()
				arrive := func(after time.Duration, pattern string) {
					select {
					case err := <-ended:
						t.Fatalf("it ended before %s had come: %v", pattern, err)
					case <-time.After(after + time.Millisecond): // between two of its looks
					}
					for _, from := range w.objects(pattern) {
						name, err := filepath.Rel(late.o.From, from)
						check(t, err)
						check(t, os.CopyFS(filepath.Join(early.o.From, name), os.DirFS(from)))
					}
				}
				arrive(20*time.Second, "logs")
				arrive(10*time.Minute, "rows")
				arrive(time.Second, "bases/*/shard-1")
				arrive(time.Minute, "bases/*/shard-0")
				check(t, <-ended)

				got, want := progress.ReplaceAll(early.text, nil), progress.ReplaceAll(late.catchUp().text, nil)
				if len(early.Payments) == 0 || !bytes.Equal(got, want) {
					t.Errorf("got\n%s\nwant\n%s", got, want)
				}
			})
		})
	}
}
