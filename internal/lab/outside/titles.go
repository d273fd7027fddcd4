//go:build linux

package main

import "strings"

// titles are short names for the rows of PROMISES.md, from P1 on.
var titles = strings.Split(`one outcome
all legs or none
every party said yes
committed stays committed
committed is on every shard
fsynced on a majority
decided within 5 s
nothing stays in doubt
answered within 2 s
one holder
tokens rise
stale tokens are rejected
first come, first served
live waiters keep their places
5,000 waiters
300,000 in doubt
a paused holder cannot write
message cost
faults cost only time
old and empty disks catch up
most disks old: refuse
no crash, and recovery
refused had no effect
one id pays once
one id, one set of terms
an id is its member's
cancel is final
no means no
states never go back
expired is final
no early expiry
ids ahead, or with no time
malformed terms
reasons are true
terms and digests
evidence
consent
late attempts are harmless
money is conserved
balances add up
floors
no stale reads
only owners and delegates debit
wrong currency, unknown account
opening twice
listing accounts
feeds
followed feeds
a feed's last page is complete
postings never change
statements
statements with dates
search by reference
references on postings
sealed payments
a failing archive
disks replaced in turn
damage is mended
full disks
export
the live state does not grow
authorised money is held
authorisations bind
time to capture
one capture
partial captures
only the payee captures
vote_later
each payment is in one period
positions add up
positions never change
a period's feed
closing a period
receipts are true
no early or altered receipt
receipts and keys
freezes
closing takes no credit
closed is for good
empty accounts close
floors cannot pass the money
one content for each version
confinement
suspension
who may confine
settings reach every shard
inviters
revoked is served nothing
revoked parties' payments
a lease's full term
no write after a later grant
leased accounts
values
pools
maximum hold
tickets and silent waiters
CheckToken
deleting pools
tollgate lock
strangers
roles
certificates
the record of acts
rotation
floods
hostile text
audits
backups are complete
backups verify
restores
lost ids
generations
upgrades
rolling restarts
readiness
no divergence
a minority's fault stops nothing
jumping clocks
exit codes
shipped logs
backups mend themselves
expiry
amounts in the API
amounts with two readings
files of accounts
exact JSON
guards
strangers during an outage
a member's first vote
who votes for a member
a lost gateway
polling
a voter that is behind
refunds reverse their sale
strangers and refunds
daily limits
required fees and voters
draws on a hold
the list of holds
a payroll
paying once
look-ups by reference
a period's report
bulk calls
previews
splits
adding, moving and removing
all disks old: refuse
clients return what was said
shared machines and doors
the register of the revoked
salvage
a resumed machine
upgrading the first release
where leaders and terminals are
one slow disk
fresh ids
operators' mistakes
a mirror
screening
decline codes
details
a feed's terms
the stream of changes
no file is copied
published limits
repair
bursts`, "\n")
