package admission

import (
	"testing"
	"time"
)

// A sender sends a batch at each millisecond at which it need not wait.
type sender struct {
	Debtor
	batch  int
	served bool // at once; or else it is refused
	read   int
	waited time.Duration
}

func senders(n int, s sender) (all []*sender) {
	s.Account = new(Account)
	for range n {
		all = append(all, new(s))
	}
	return all
}

func send(c *Credit, from, to time.Duration, all ...*sender) {
	for now := from; now < to; now += time.Millisecond {
		for _, s := range all {
			if c.Wait(&s.Debtor, now) > 0 {
				s.waited += time.Millisecond
				continue
			}
			c.Charge(&s.Debtor, s.batch, now)
			s.read += s.batch
			if s.served {
				c.Refund(&s.Debtor, s.batch)
			}
		}
	}
}

func readOf(all []*sender) (total int) {
	for _, s := range all {
		total += s.read
	}
	return total
}

func TestMembersShareWhatADoorReadsInVainHoweverManyCallersTheyHave(t *testing.T) {
	const seconds, batch = 20, 64
	few, many := senders(1, sender{batch: batch}), senders(50, sender{batch: batch})
	send(new(Credit), 0, seconds*time.Second, append(few, many...)...)
	for _, member := range [][]*sender{few, many} {
		if got, share := readOf(member), firstCredit+seconds*creditPerSecond/2; got < share*9/10 || got > share+batch*len(member) {
			t.Errorf("%d were read from a member with %d callers, and its share is %d", got, len(member), share)
		}
	}
	if first, last := many[0].read, many[len(many)-1].read; last < first*9/10 {
		t.Errorf("a member's first caller had %d read, and its last %d", first, last)
	}
}

func TestAFloodHoldsUpNeitherUsefulWorkNorItsMembersQuietCallers(t *testing.T) {
	flood := senders(50, sender{batch: 1024})
	gateway := senders(1, sender{batch: 1024, served: true})[0]
	quiet := &sender{Debtor: Debtor{Account: flood[0].Account}, batch: 1, served: true}
	send(new(Credit), 0, 5*time.Second, append(flood, gateway, quiet)...)
	if gateway.waited > 0 || quiet.waited > 0 {
		t.Errorf("another member's busy gateway waited %v, and a quiet terminal of the flood's member %v", gateway.waited, quiet.waited)
	}
}

func TestABurstThatWasServedCanComeAgainWithoutWaiting(t *testing.T) {
	var c Credit
	d := &Debtor{Account: new(Account)}
	if !c.Charge(d, mostCredit, 0) {
		t.Fatal("the first burst did not have to wait")
	}
	if wait := c.Wait(d, time.Minute); wait > 0 {
		t.Fatalf("a minute later it has to wait %v more", wait)
	}
	c.Refund(d, mostCredit)
	if c.Charge(d, mostCredit, time.Minute) {
		t.Error("the second burst had to wait")
	}
	c.Wait(d, time.Hour)
	c.Refund(d, mostCredit)
	if !c.Charge(d, mostCredit+1, time.Hour) {
		t.Error("it has saved up more than mostCredit")
	}
}

func TestInAnOverloadALoneFloodGetsOnlyAPartOfTheCredit(t *testing.T) {
	for overloaded, want := range map[bool]int{false: creditPerSecond, true: creditPerSecond / leastSharers} {
		var c Credit
		flood, read := Debtor{Account: new(Account)}, 0
		for now := time.Duration(0); now <= time.Second; now += time.Millisecond {
			if overloaded {
				c.Overload.Marked(now)
			}
			for c.Wait(&flood, now) == 0 {
				c.Charge(&flood, 1, now)
				read++
			}
		}
		read -= firstCredit
		if read < want*9/10 || read > want+2*smallDebt {
			t.Errorf("overloaded is %v: %d calls were read in a second, want %d", overloaded, read, want)
		}
	}
}
