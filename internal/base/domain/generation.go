package domain

// A Generation is a range of fencing tokens. A cluster that started empty is of
// generation 0. A restored one has none until an operator activates it with a new one.
//
// Invariant (exclusion): a cluster issues only the tokens of its own generation,
// and all of those are above all of an earlier generation's.
type Generation uint32

const (
	// tokensPerGeneration is a power of ten, so that a token's leading digits are
	// its generation. It lasts a shard 31 years at 10,000 grants a second.
	tokensPerGeneration = 10_000_000_000_000
	// MaxGeneration keeps every token below 2^53, so that a program that reads JSON
	// numbers as floating point, as JavaScript does, never confuses two tokens.
	MaxGeneration Generation = 899
	// LastSpareGeneration is the last that may be skipped to, or taken without need. Each restore needs a later one than its backup's.
	LastSpareGeneration = MaxGeneration - 100
)

// Floor returns the number just below the generation's first token.
func (g Generation) Floor() Token { return Token(g) * tokensPerGeneration }

// LastToken returns the highest token that the generation may issue.
func (g Generation) LastToken() Token { return (g + 1).Floor() - 1 }

// Generation returns the generation that issues a token.
func (t Token) Generation() Generation { return Generation(t / tokensPerGeneration) }
