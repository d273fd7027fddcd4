# Amounts that cannot be misread

**Problem.** A trial as a payments network found four ways to move the wrong money with exit code 0.

| Given | Meant | Happened |
|---|---|---|
| `1500.00` in a file that a spreadsheet saved again, as `1500` | 1500.00 EUR | 15.00, for good |
| `1,000.00` with no quotes | 1000.00 EUR | 0.01: the zeros passed for the floor |
| `"25.00"` in JSON, and a capture of `0` | 25.00, and nothing | 0.25, and the whole hold |
| An account number above 2^53, through jq | That account | Its neighbour, of another member |

The first rule was that a number with a point counts euros, and one without counts cents. We guessed that a rule so simple was safe once documented. But programs drop the point without asking.

The options below were weighed on paper. They differ in what can be misread, and not in speed.

## A bare number

| Option | Verdict |
|---|---|
| Make `20` mean twenty euros | Every script that counts cents would pay a hundred times too much |
| Refuse only a file that mixes both forms | A file of round balances has no mix |
| Print totals, or warn | Needed, but the opening has then happened |
| A unit in the environment or the saved context | The same command would move different amounts in two shells |
| **Refuse it until `--unit` or a heading names the unit** | Chosen. An old command moves what it did, or fails |

`--unit minor` refuses a number with a point. Otherwise the step that upgrades old scripts would bring back the spreadsheet's fault.

## Files

A cell is read with each decimal mark, and refused if the two readings differ, as for `1,250`. Learning the mark from other rows was dropped, since pasted rows need not agree.
The exception is a comma-separated file, where `1.250` KWD means what it always did.

Between commas, an amount is also joined to the next cell, and refused if that makes another valid amount. Checking only for leading zeros was not enough: the rest of a floor of `-50,500` is a valid delegate, who could then debit the account.
A row that fills its headings exactly is believed if its last column is required. Otherwise it may have left that out, and `100,20,50` was paid as 20.00 with the reference 50.
So a payroll's amount is then always doubted. An account's is believed before one digit, or a floor of -5 and delegate 2 could not be written at all.
A floor is believed too if the row's balance shows that its writer does not use commas so, or if another row ends with an empty cell, as a spreadsheet's does. India's 1,00,500 is always refused.

A heading was once known or ignored, and `Currency code` was ignored with its dollars. More names alone would have left the next one ignored. Now a heading that speaks of a field which the file lacks is refused,
and a column of currencies is known by its cells, under any heading or none. A field's own name wins over looser ones, so `Amount` beside `Amount (USD)` reads as it did.
But a payroll is refused if the looser one differs and could be in the payer's currency, since `Amount` beside `Net pay` may be the gross.
Guessing a code page was dropped: a cell that is used must be UTF-8, and the refusal says how to save it so.

`(50.00)` and `50.00-` are negative, and `100.0` is account 100, since each has one reading. `1.5E+03` is refused, because a spreadsheet saves only the digits that it shows. `1.52050E+03` shows every cent, and is taken.
An empty balance is refused, and not taken for zero, since an opening cannot be corrected.
Nothing can tell that a spreadsheet has rounded an account number of 16 digits.

## The API

Protobuf's JSON takes `25.00` for the integer 25, so the door looks at a request's text a second time. Frames and gRPC pay nothing for that.
A capture's amount became `optional`, which changes no bytes for a client that leaves it out. A zero is refused only from the proposer's member, since some JSON writers send every default, and a mere voter's zero moves nothing.
A `null` is refused too. Protobuf reads it as left out, and JavaScript writes NaN so. The names are found for each kind of request, since a page's `limit` is no amount and may be `null`.

## Large numbers in a command's JSON

| Option | Verdict |
|---|---|
| Every 64-bit field is always a string, as in the API | One type for each field. But `jq 'select(.balance > 100)'` would become true for every account, in silence, and each new field must remember its tag |
| **Only integers beyond 2^53-1 are strings** | Chosen. Scripts change only for values that they were rounding, and one writer covers every command |

Its cost is that a field has two types. A reader that adds to a large balance without converting it fails in jq, and joins two strings in JavaScript.
