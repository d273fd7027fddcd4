# What a client does with an argument that it cannot understand

## Problem

The API takes what is missing, empty or zero for "none". JavaScript makes such values by accident: a missing `await`, a misspelt name, a `null` from a database.
And an `async` method reads its arguments after its caller has gone on to reuse them. Three rounds fixed these one method at a time, and each round's testers found more:
a freeze closed an account, `deletePool` deleted another pool, and a promise lifted a required fee.

## Decision

In Node, [one table](../sdk/node/src/arguments.ts) gives the shape of each argument of each public method. A wrapper checks and copies the arguments in one pass, before the
method runs. That goes for a generator too, whose body would otherwise wait for its first `next`. A method that is not in the table does not compile.
The shapes of messages are made from their schemas, so a new field is checked with no more work.

`null` is refused everywhere but in `setDailyLimit`. A field that is `undefined` is refused unless it is listed as harmless, so a new field fails closed.

In Go the types refuse most slips, and a call ends before its caller can go on. That left a negative `Transfer`, a nil request, and `PayEach`, whose `done` could change proposals that were still to be sent.

## Options that lost

| Option | Why not |
|---|---|
| A check and a copy in each method | It was tried three times. Each time some methods were missed |
| Take `undefined` for left out, as TypeScript does | `refunds: sale.idd` then pays outright, and `{ fees, voter: undefined }` lifts a required voter |
| Refuse every `undefined` | `{ signal, cursor }` is passed on like that everywhere, and can do no harm |
| `structuredClone` | It drops getters, and checks nothing |
| Have Go's `Transfer` return an error, or panic | The first breaks every program. The second lets a customer who types a minus stop one. It gives legs of zero, which every release refuses |

## Cost

A program that wrote `fences: locked ? [lease.fence] : undefined` is now refused, and must write `[]`. A proposal and a `Config` literal can no longer carry a caller's own fields.

A wrong guess: that a negative `Reservation` moved money too. The cluster refuses a lone credit.

## Tests

[`arguments.test.ts`](../sdk/node/test/arguments.test.ts) calls every method with each part of each argument spoilt in seven ways, and again while it overwrites them.
