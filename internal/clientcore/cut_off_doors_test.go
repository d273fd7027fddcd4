package clientcore

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestABusyClientLeavesADoorThatIsCutOffFromACallsShard(t *testing.T) {
	for _, kind := range []string{"acquire", "release_token", "vote", "pay"} {
		script := "client servers=s1,s2 only_these\ncall a " + kind + "\nopened s1\n"
		for i := 0; i < 20 && !strings.Contains(runScript(script), " connect s2\n"); i++ {
			script += fmt.Sprintf("call p%d pay\nanswer p%[1]d missing=1 instead=s2\nanswer a refused=unavailable missing=1 instead=s2\nidle 500\n", i)
		}
		if !strings.Contains(runScript(script), " connect s2\n") {
			t.Errorf("%s: it tried no other door in 10 s of refusals", kind)
		}
	}
}

// A caller makes one call after another, to a shard that only some doors reach.
type caller struct {
	kind    string
	through []string
	pause   time.Duration // after each answer

	call    *Call
	at      Time          // when that started, or when the next is due
	longest time.Duration // that any call has taken, or has waited so far
}

// playCut runs a client that starts at s1 for a minute, and returns how many more streams it asked for.
func playCut(callers ...*caller) (handshakes int) {
	var p player
	do := func(format string, args ...any) { p.play(strings.Fields(fmt.Sprintf(format, args...))) }
	// Each caller has a shard of its own. A door that misses one cannot hear its servers, which are s3 and s4 if it is dead.
	reach := func(address string) string {
		var missing, instead []string
		for shard, c := range callers {
			if !slices.Contains(c.through, address) {
				missing = append(missing, fmt.Sprint(shard))
				instead = append(instead, c.through...)
			}
			if c.through == nil {
				instead = append(instead, "s3", "s4")
			}
		}
		if missing == nil {
			return ""
		}
		return "missing=" + strings.Join(missing, ",") + " instead=" + strings.Join(instead, ",")
	}
	do("client servers=s1,s2,s3,s4 first=s1")
	for ; p.now < time.Minute; do("idle 10") {
		for _, address := range servers {
			if s := p.streams[address]; s != nil && s.welcome == nil {
				do("opened %s %s", address, reach(address))
			}
		}
		for name, c := range callers {
			if c.call == nil && p.now >= c.at {
				do("call %d %s", name, c.kind)
				c.call, c.at = p.calls[fmt.Sprint(name)], p.now
			}
			if c.call == nil {
				continue
			}
			c.longest = max(c.longest, p.now-c.at)
			switch {
			case c.call.state != sent:
			case slices.Contains(c.through, c.call.stream.Address):
				do("answer %d %s", name, reach(c.call.stream.Address))
				c.call, c.at = nil, p.now+c.pause
			default:
				do("answer %d refused=unavailable hint=100 %s", name, reach(c.call.stream.Address))
			}
		}
	}
	return strings.Count(p.text.String(), " connect ") - 1
}

// The waiter's leader excuses 1.5 s at each door, and the client's first.
func TestAWaiterLeavesEveryDoorThatIsCutOffFromItsShard(t *testing.T) {
	waiter := &caller{kind: "await", through: []string{"s4"}}
	playCut(waiter, &caller{kind: "pay", through: servers, pause: 200 * time.Millisecond})
	if waiter.longest > 6*time.Second {
		t.Errorf("it took %v to find the fourth door", waiter.longest)
	}
}

// s2 reaches only the waiter's shard, and the others every shard but that.
func TestAWaiterDoesNotKeepItsClientsPaymentsAtACutOffDoor(t *testing.T) {
	for _, c := range []struct{ pause, limit time.Duration }{{500 * time.Millisecond, 100 * time.Millisecond}, {5 * time.Second, 3 * time.Second}} {
		waiter := &caller{kind: "await", through: []string{"s2"}, pause: 500 * time.Millisecond}
		payer := &caller{kind: "pay", through: []string{"s1", "s3", "s4"}, pause: c.pause}
		playCut(waiter, payer)
		if payer.longest > c.limit || waiter.longest > 3*time.Second {
			t.Errorf("paying every %v: a payment waited %v, and the waiter %v", c.pause, payer.longest, waiter.longest)
		}
	}
}

// However many calls wait for it, a waiter tries a door every 1.5 s, and any other call ever more seldom.
func TestADeadShardCostsABusyClientFewHandshakes(t *testing.T) {
	for kind, limit := range map[string]int{"pay": 6, "await": 40} {
		payer := &caller{kind: "pay", through: servers, pause: 200 * time.Millisecond}
		handshakes := playCut(payer, &caller{kind: kind}, &caller{kind: kind}, &caller{kind: kind})
		if handshakes > limit || payer.longest > 100*time.Millisecond {
			t.Errorf("%s: %d handshakes in a minute, and a payment elsewhere waited %v", kind, handshakes, payer.longest)
		}
		if kind == "await" && handshakes < 25 { // a door cannot tell a dead shard from one that it is cut off from
			t.Errorf("the waiters stopped looking after %d handshakes", handshakes)
		}
	}
}

// The cut is one way, so only s4 is heard by the waiter's leader. The others hear that leader, give no hint, and let the call time out.
// A handshake takes 50 ms, in which payments on another shard are answered.
func TestABusyWaiterLeavesEveryUnheardDoor(t *testing.T) {
	var p player
	do := func(format string, args ...any) { p.play(strings.Fields(fmt.Sprintf(format, args...))) }
	do("client servers=s1,s2,s3,s4 first=s1")
	do("call waiter await")
	for waiter := p.calls["waiter"]; !waiter.Ended(); do("idle 10") {
		if p.now > 6*time.Second {
			t.Fatalf("after %v it has not found the fourth door", p.now)
		}
		for _, s := range p.client.opening() {
			if p.now-s.dialledAt >= 50*time.Millisecond {
				do("opened %s", s.Address)
			}
		}
		if p.client.First() != nil {
			do("call %v pay", p.now)
			do("answer %v", p.now)
		}
		switch {
		case waiter.state != sent:
		case waiter.stream.Address == "s4":
			do("answer waiter")
		case p.now-waiter.since >= 1500*time.Millisecond:
			do("answer waiter unknown=unavailable")
		}
	}
}
