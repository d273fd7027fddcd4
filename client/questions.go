package client

import "sync"

// A questionQueue holds invitations until the program can take them. The cluster bounds how many there are.
type questionQueue struct {
	ask func([]question) // is given all that wait, in order, by one goroutine at a time

	mu      sync.Mutex
	waiting []question
	running bool
}

// add keeps the slice that it is given.
func (q *questionQueue) add(questions ...question) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) == 0 {
		q.waiting = questions
	} else {
		q.waiting = append(q.waiting, questions...)
	}
	if !q.running && len(q.waiting) > 0 {
		q.running = true
		go q.run()
	}
}

func (q *questionQueue) run() {
	for some := q.take(); len(some) > 0; some = q.take() {
		q.ask(some)
	}
}

func (q *questionQueue) take() []question {
	q.mu.Lock()
	defer q.mu.Unlock()
	some := q.waiting
	q.waiting = nil
	q.running = len(some) > 0
	return some
}
