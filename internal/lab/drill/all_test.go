//go:build alldrills

package drill

func init() { tagged = nil }
