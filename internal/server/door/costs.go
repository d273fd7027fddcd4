package door

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/ratelimit"
)

// These are the prices of a door's processor time, in requests, for all that is not itself a request.
// journal/door-costs.md has the measurements.
const (
	// A read costs one for each bytesPerRequest or part of that, since dribbled bytes cost a system call each.
	bytesPerRequest = 256
	handshakeCost   = 200
	arrivalCost     = 500
	pingCost        = 2
	// libraryCost is for a request to gRPC's health or reflection.
	libraryCost = 32
	// plainCost is for a call over gRPC or JSON, besides its request. It is given back if a leader serves that.
	plainCost = 24
	// A leader that turns a call away has done as much as for leaderRefusalCost requests at a door, and all doors send to it.
	leaderRefusalCost = 8
	// Decoding is free up to freeDecoding for each request, and then costs one for each decodingPerRequest.
	freeDecoding, decodingPerRequest = 25 * time.Microsecond, 4 * time.Microsecond
	// Decoding time is capped at maxDecodeTimePerByte, so that a pause of ours is not charged to the caller.
	maxDecodeTimePerByte = 250 * time.Nanosecond
)

const (
	// Its member pays only for what is beyond a caller's allowance, which covers a waiting terminal's pings.
	// Otherwise: a member's terminals all come back after a blackout; its gateways wait while that is paid off.
	allowancePerSecond = 64
	allowanceSaved     = 16 * time.Second
	// A caller saves up a handshake for each connection that it may have, and at least leastHandshakes, in handshakesSaved.
	leastHandshakes, handshakesSaved = 8, 24 * time.Second
	// longestWelcome is the most that a connection waits for its handshake to be paid for.
	longestWelcome = 10 * time.Second
	// longestDebt is the most that a new connection waits for its caller's own debts.
	longestDebt = time.Minute

	// However low its limit on requests, a caller may spend leastRate, which is a full batch a second.
	leastRate = maxMessage / bytesPerRequest
	// A revoked caller may spend only revokedRate, whatever its role.
	revokedRate = 256
)

// spend charges a cost to a caller and to its member, and returns how long the caller's own debt makes it wait.
//
// The caller's budget is what keeps one stolen terminal from using up its member's credit.
func (d *Door) spend(c *caller, cost int, now time.Duration) time.Duration {
	d.chargeMember(c, cost, now)
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.spendOwn(cost, now)
}

// chargeMember is for a cost that the caller's budget counts in its own way.
func (d *Door) chargeMember(c *caller, cost int, now time.Duration) {
	c.mu.Lock()
	beyond := c.drawAllowance(cost, now)
	c.mu.Unlock()
	if beyond > 0 {
		d.chargeCredit(c, beyond, now)
	}
}

// spendOwn is called with the lock held.
func (c *caller) spendOwn(cost int, now time.Duration) time.Duration {
	rate := max(c.limits.Load().RequestsPerSecond, leastRate)
	if c.revoked.Load() {
		rate = revokedRate
	}
	c.budget.Charge(now, ratelimit.Cost(cost, rate))
	return c.budget.Wait(now, budgetBurst)
}

// drawAllowance returns the part of a cost that is left to the caller's member. The lock is held.
func (c *caller) drawAllowance(cost int, now time.Duration) (beyond int) {
	left := max(allowanceSaved-c.allowance.Used(now), 0)
	covered := min(cost, int(left*allowancePerSecond/time.Second))
	c.allowance.Charge(now, ratelimit.Cost(covered, allowancePerSecond))
	return cost - covered
}

func (d *Door) spendBytes(c *caller, bytes int, now time.Duration) time.Duration {
	return d.spend(c, (bytes+bytesPerRequest-1)/bytesPerRequest, now)
}

// spendDecoding is needed because some bytes cost a hundred times what others do.
func (d *Door) spendDecoding(c *caller, bytes, requests int, began time.Duration) {
	now := d.now()
	if took := min(now-began, time.Duration(bytes)*maxDecodeTimePerByte) - time.Duration(requests)*freeDecoding; took > 0 {
		d.spend(c, int(took/decodingPerRequest), now)
	}
}

// chargeHandshake returns how long a new connection must wait for its caller's own debts. It forgives what is
// beyond longestDebt, since one that hangs up waits for nothing, and so could run a debt up without end.
func (c *caller) chargeHandshake(now time.Duration) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.budget.Forgive(now, longestDebt)
	return c.spendOwn(handshakeCost, now)
}

// payForHandshake takes one from a caller's savings, or else from its member's credit. If neither has
// enough, it returns how long the caller needs to save this one up.
//
// Its member pays only out of credit that it has to spare. Otherwise: a stolen terminal hangs up after each handshake, and
// so waits for nothing; its member's debt grows faster than it is paid; the member's gateways starve.
func (d *Door) payForHandshake(c *caller, now time.Duration) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	each := handshakesSaved / time.Duration(max(c.limits.Load().Connections, leastHandshakes))
	if c.handshakes.Try(now, each, handshakesSaved) == 0 || d.chargeSpareCredit(c, handshakeCost, now) {
		return 0
	}
	d.counts.outOfCredit.Add(1)
	c.handshakes.Charge(now, each)
	c.handshakes.Forgive(now, handshakesSaved+longestWelcome)
	return c.handshakes.Wait(now, handshakesSaved)
}

// chargeArrival is for beginning to listen, which every leader must be told. They charge its member for what that makes them do.
func (c *caller) chargeArrival(now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.spendOwn(arrivalCost, now)
}
