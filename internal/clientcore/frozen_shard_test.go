package clientcore

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

// Servers are listed by shard, and then by site. The client's own is frozen, with all the others of its shard.
func TestAPaymentGetsPastAFrozenShardInThreeSeconds(t *testing.T) {
	for _, layout := range []struct{ shards, replicas int }{{2, 3}, {3, 3}, {2, 5}, {3, 5}} {
		count := layout.shards * layout.replicas
		for seed := range uint64(300) {
			if took := payPastFrozenShard(count, layout.replicas, int(seed)%count, rand.New(rand.NewPCG(seed, 0))); took > 3*time.Second {
				t.Errorf("%+v, seed %d: it took %v", layout, seed, took)
				break
			}
		}
	}
}

func payPastFrozenShard(count, replicas, own int, random *rand.Rand) time.Duration {
	var p player
	do := func(format string, args ...any) {
		p.random = random.Float64()
		p.play(strings.Fields(fmt.Sprintf(format, args...)))
	}
	var addresses, elsewhere []string
	for i := range count {
		addresses = append(addresses, fmt.Sprint("s", i+1))
		if i%replicas != own%replicas {
			elsewhere = append(elsewhere, fmt.Sprint(i+1))
		}
	}
	do("client servers=%s", addresses[own])
	do("call a pay")
	do("opened %s servers=%s standbys=%s", addresses[own], strings.Join(addresses, ","), strings.Join(elsewhere, ","))
	for ; p.now < time.Minute; do("wait 100") {
		for i, address := range addresses {
			if p.streams[address] != nil && i/replicas != own/replicas {
				return p.now
			}
		}
	}
	return p.now
}
