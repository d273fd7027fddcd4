// Package client pays, votes and locks on a Tollgate cluster.
//
// A [Client] sends its calls on one stream to one server. It finds the other servers, moves
// when its server fails, and repeats requests until they are answered or their
// context ends. Repeating is always safe, because every request names what it
// is about: a payment's id, a waiter's ticket, a lease's token. When its
// server is overloaded, it holds new calls back, but never those that finish work.
//
// A call ends in one of three ways:
//
//   - A result. For a payment that is its outcome, committed or aborted.
//   - [ErrRefused]. The call certainly had no effect.
//   - [ErrUnknown]. It may have had effect. Ask again with the same id.
//
// Every error also has a [Code]. Test for all of these with [errors.Is].
//
// A yes to another's payment signs only the debits that a [Consent] names. Raw
// requests, through [Client.Do] or a [Conn], are sent unchecked.
//
// A [Conn] is the layer below: one stream to one chosen server, raw messages,
// and no retries.
package client
