package operator

import (
	"math/rand/v2"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// openers are shards that note what they are asked to open. The door's topology may have another number of them.
type openers struct {
	fakeCaller
	sharding domain.Sharding
	logged   int // runs
	opened   map[domain.AccountID]int
}

func (o *openers) AskAll(request func(call.OnShard) call.Request) (answers []call.Answer, _ *domain.Problem) {
	for shard := range domain.ShardID(o.sharding.Count) {
		answers = append(answers, &domain.Done{})
		r := request(call.OnShard{To: shard, Among: o.sharding.Count}).(*call.OpenAccounts)
		if r.CheckOnly {
			continue
		}
		o.logged += len(r.Runs)
		for _, run := range r.Runs {
			for id := run.First; id < run.First+domain.AccountID(run.Count); id++ {
				if o.sharding.Owner(domain.BucketOfAccount(id)) == shard {
					o.opened[id]++
				}
			}
		}
	}
	return answers, nil
}

func listOf(random *rand.Rand, length int) []domain.AccountRun {
	runs := make([]domain.AccountRun, length)
	for i := range runs {
		runs[i] = domain.AccountRun{First: domain.AccountID(1 + 1000*i + random.IntN(900)), Count: 1}
		runs[i].Owner = 1
		runs[i].Currency = domain.CurrencyOf("EUR")
	}
	return runs
}

func TestEveryAccountReachesItsShardAndAListIsLoggedOnce(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		runs := listOf(random, 1+random.IntN(3*shortestList))
		accounts, single := len(runs), random.IntN(3) > 0
		if !single {
			runs[random.IntN(len(runs))].Count += 50
			accounts += 50
		}
		shards := &openers{sharding: domain.Sharding{Founded: topology.Shards(), Count: topology.Shards() + random.IntN(9)}, opened: map[domain.AccountID]int{}}
		if _, p := (&Service{Topology: topology}).openAccounts(shards, runs, false); p != nil {
			t.Fatal(seed, p)
		}
		logged := len(runs) * shards.sharding.Count
		if single && len(runs) >= shortestList {
			logged = len(runs)
		}
		if len(shards.opened) != accounts || shards.logged != logged {
			t.Fatalf("seed %d: %d of %d accounts were opened, and %d runs logged, not %d", seed, len(shards.opened), accounts, shards.logged, logged)
		}
	}
}

func TestAListThatIsTooLongIsRefusedThoughItsPartsAreNot(t *testing.T) {
	shards := &openers{sharding: topology.Sharding(), opened: map[domain.AccountID]int{}}
	_, p := (&Service{Topology: topology}).openAccounts(shards, listOf(rand.New(rand.NewPCG(1, 0)), 5000), false)
	if p == nil || p.Reason != domain.TooLarge || shards.logged > 0 {
		t.Fatalf("the problem is %v, and %d runs were logged", p, shards.logged)
	}
}
