package netpoll

// A Rank says how soon a Poller runs a task.
type Rank int

const (
	// Prompt connections cut a busy poller's gap short.
	Prompt Rank = iota
	// Trusted connections are all read on each pass.
	Trusted
	// Untrusted connections take turns for a slice of each pass, so that no crowd of them keeps the others waiting.
	Untrusted
	// Deferred tasks come last, and send what the reading has left to be sent.
	deferred
	ranks
)
