package netpoll

// A Rank says how soon a Poller runs a task.
type Rank int

const (
	// Prompt connections do not wait for the beat.
	Prompt Rank = iota
	// Trusted connections are all read on each beat.
	Trusted
	// Untrusted connections take turns for a slice of each beat, so that no crowd of them keeps the others waiting.
	Untrusted
	// Chores come last, and send what the reading has left to be sent.
	deferred
	ranks
)
