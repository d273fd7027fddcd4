package door

import "testing"

func TestOneMembersPaymentsLeaveWatchesForAnothers(t *testing.T) {
	const stranger, own = 1, 2
	c, taken := new(caller), 0
	for c.addWatch(stranger) {
		taken++
	}
	if taken != c.backlog() || !c.addWatch(own) {
		t.Errorf("a stranger's payments took %d watches, and must leave some beyond %d", taken, c.backlog())
	}
}
