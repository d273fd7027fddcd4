package check

import (
	"cmp"
	"errors"
	"hash/maphash"
	"iter"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tollgate-clearing/tollgate/internal/lab/recording"
)

// An entry files an event under its subject's hash, or under an account's number.
type entry struct {
	key uint64
	ref recording.Ref
}

var seed = maphash.MakeSeed()

func hash[K comparable](subject K) uint64 { return maphash.Comparable(seed, subject) }

// partMS is how much of the ids' time goes to one part, and then to the next. So the events
// of a part lie close together on file, and a history that does not fit in memory is still read in order.
const partMS = 64

// fileUnder returns a hash whose part is chosen by the id's time.
func (id paymentID) fileUnder() uint64 {
	key := hash(id)
	if id.time == 0 {
		return key
	}
	return key - key%parts + id.time/partMS%parts
}

// load opens a history and files every event under its subject.
func load(dir string, options Options) (*run, error) {
	h, err := recording.Open(dir)
	if err != nil {
		return nil, err
	}
	if options.ClockError == 0 && h.Machines() > 1 {
		options.ClockError = DefaultClockError
	}
	n := runtime.GOMAXPROCS(0)
	r := &run{
		Options: options, history: h, setup: newSetup(),
		payments: make(shelf[entry], n), resources: make(shelf[entry], n), accountReads: make(shelf[entry], n),
		legs: make(shelf[leg], n),
	}

	batches := make(chan []recording.Ref, n)
	var filing, scanning sync.WaitGroup
	for i := range n {
		w := &worker{run: r, index: i, reader: h.NewReader()}
		r.workers = append(r.workers, w)
		filing.Go(func() {
			for batch := range batches {
				for _, ref := range batch {
					w.file(ref)
					w.reader.Forget()
				}
			}
		})
	}
	failures := make([]error, h.Files())
	for i := range failures {
		scanning.Go(func() { failures[i] = scan(h, i, batches) })
	}
	scanning.Wait()
	close(batches)
	filing.Wait()
	r.setup.sort()

	if err := errors.Join(errors.Join(failures...), r.err()); err != nil {
		return nil, errors.Join(err, r.close())
	}
	return r, nil
}

func (r *run) close() error {
	err := r.history.Close()
	for _, w := range r.workers {
		if w.spilled != nil {
			err = errors.Join(err, w.spilled.Close())
		}
	}
	return err
}

func scan(h *recording.History, file int, batches chan<- []recording.Ref) error {
	var batch []recording.Ref
	for ref, err := range h.Scan(file) {
		if err != nil {
			return err
		}
		batch = append(batch, ref)
		if len(batch) == 1024 {
			batches <- batch
			batch = make([]recording.Ref, 0, 1024)
		}
	}
	batches <- batch
	return nil
}

func (w *worker) file(ref recording.Ref) {
	e, ok := w.read(ref)
	if !ok {
		return
	}
	w.setup.note(&e)
	w.setup.noteControls(&e)
	w.setup.noteOrigin(&e)
	if e.Kind == recording.KindAttempt {
		w.timeAnswer(&e)
	}
	if id, ok := paymentOf(&e); ok {
		key := id.fileUnder()
		w.payments.put(w, key, entry{key, ref})
		if e.Request.GetPay() != nil && e.succeeded() {
			w.proposals++
		}
	} else if id, ok := resourceOf(&e); ok {
		key := hash(id)
		w.resources.put(w, key, entry{key, ref})
	} else if e.Response.GetAccount() != nil {
		key := cmp.Or(e.Request.GetGetAccount().GetAccount(), e.Request.GetSetDelegates().GetAccount(), e.Request.GetSetControls().GetAccount(),
			e.Request.GetSetGuard().GetAccount())
		w.accountReads.put(w, key, entry{key, ref})
	}
}

// eachPart shares the parts out among the workers, and waits for them.
func (r *run) eachPart(do func(w *worker, part int)) {
	var next atomic.Int64
	var working sync.WaitGroup
	for _, w := range r.workers {
		working.Go(func() {
			for {
				part := next.Add(1) - 1
				if part >= parts {
					break
				}
				do(w, int(part))
			}
		})
	}
	working.Wait()
}

// sorted takes a part's entries, which are good until the worker takes more.
func (w *worker) sorted(s shelf[entry], part int) []entry {
	w.entries = s.take(w, part, w.entries)
	slices.SortFunc(w.entries, func(a, b entry) int { return cmp.Compare(a.key, b.key) })
	return w.entries
}

// fetchAhead is called as each run of entries is split from the rest.
func (w *worker) fetchAhead(run, rest []entry) {
	const together = 16
	if (len(rest)+len(run))/together != len(rest)/together {
		for _, e := range rest[:min(len(rest), together+together/2)] {
			w.reader.Fetch(e.ref)
		}
	}
}

// subjects yields each subject of a part with its events, in order of Start. They are good until the next is yielded.
func subjects[K comparable](w *worker, s shelf[entry], part int, subjectOf func(*event) (K, bool)) iter.Seq2[K, []*event] {
	return func(yield func(K, []*event) bool) {
		entries := w.sorted(s, part)
		for len(entries) > 0 {
			var same []entry
			same, entries = splitRun(entries, entries[0].key, func(e entry) uint64 { return e.key })
			w.fetchAhead(same, entries)
			// One round, unless two subjects share a hash.
			for events := w.readAll(same); len(events) > 0; {
				subject, _ := subjectOf(events[0])
				var others []*event
				events = slices.DeleteFunc(events, func(e *event) bool {
					s, _ := subjectOf(e)
					if s != subject {
						others = append(others, e)
					}
					return s != subject
				})
				if !yield(subject, events) {
					return
				}
				events = others
			}
		}
	}
}

// readAll reuses the memory of the events that it last returned.
func (w *worker) readAll(entries []entry) []*event {
	w.reader.Forget()
	w.events = slices.Grow(w.events[:0], len(entries))
	w.inOrder = slices.Grow(w.inOrder[:0], len(entries))
	events := w.inOrder
	for _, entry := range entries {
		if e, ok := w.read(entry.ref); ok {
			w.events = append(w.events, e)
			events = append(events, &w.events[len(w.events)-1])
		}
	}
	slices.SortFunc(events, func(a, b *event) int { return cmp.Compare(a.Start, b.Start) })
	return events
}

// splitRun splits off the items at the front that have the given key.
func splitRun[T any](items []T, key uint64, keyOf func(T) uint64) (run, rest []T) {
	n := 0
	for n < len(items) && keyOf(items[n]) == key {
		n++
	}
	return items[:n], items[n:]
}
