# What the Go client calls an error

## The problem

A payment can commit, abort, be refused without effect, or have an unknown fate. A caller who confuses these may pay twice, or hand over goods that were not paid for.

## The options

| Option | The danger |
|---|---|
| Return an abort as an error. | "Aborted" then shares a path with "unknown". The natural reply to an error is to retry under a new id, which is right for the first and pays twice for the second. |
| **Return an aborted payment with a nil error.** | A caller that checks only the error takes an abort for a commit. |

## The choice

`Pay` returns an aborted payment with a nil error. An error means that the request was refused or that its fate is unknown, and it says which.

One bad request must not make the fate of others unknown, so each request is encoded alone, and the encoded bytes are joined into a batch. A memo that is not UTF-8 fails protobuf's encoder.
If a whole batch were encoded at once, that would end the stream, and every other open payment of a gateway would become unknown, again at each retry.

## What we got wrong

- The first `Error` unwrapped to its context's cause. Under an `errgroup`, one refused payment cancels the others with its own error. So a payment of unknown fate also matched `ErrRefused`, which invites paying twice.
  A fate and a code now never come from a cause, as `TestAnotherCallsRefusalDoesNotRubOff` checks.
- The client's first test and guide assumed that `vote_later` holds the proposer's own debit, when a debit was held only once its signer had said yes. The first run against a real cluster showed that nothing was held.
