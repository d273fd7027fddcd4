package overload

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// Four shards have processor time to spare, and all credit a fifth, which can take creditCapacity. They are offered a third more.
func TestAShardThatIsOnlyCreditedHoldsBackThePaymentsThatNeedIt(t *testing.T) {
	const creditCapacity = 18_000
	for name, c := range map[string]struct {
		crowd  Crowd
		timely float64 // at least, over creditCapacity
	}{
		"gateways": {Crowd{Clients: 2, Gateways: true}, 0.9},
		"tills":    {Crowd{Clients: 50}, 0.75},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			busy, settled := Span{0, 3 * second}, Span{second + second/2, 3 * second}
			crowds := []Crowd{
				{Member: 7, Clients: 6, Fee: true, PerSecond: 300, During: busy},
				{Member: 8, Clients: 2, Gateways: true, PerSecond: 1000, During: busy},
			}
			for shard := range domain.ShardID(4) {
				c.crowd.Member, c.crowd.Shard = domain.MemberID(shard+1), shard
				c.crowd.Fee, c.crowd.PerSecond, c.crowd.During = true, creditCapacity/3, busy
				crowds = append(crowds, c.crowd)
			}
			_, seen := play(Scene{Length: busy.To + second, Shards: 5, Doors: 4, Crowds: crowds})
			light, feeless := seen[0], seen[1]
			timely := Together(seen[2:]...).Timely(settled) / creditCapacity
			t.Logf("timely goodput %.2f, the light member's p99 %v, and without a fee %v", timely, light.Wait(0.99, settled), feeless.Wait(0.99, busy))
			if timely < c.timely || timely > 1.05 {
				t.Errorf("it should be from %v to 1", c.timely)
			}
			if light.Refusals > 0 || light.Wait(0.99, settled) > 300*ms || feeless.Refusals > 0 || feeless.Wait(0.99, busy) > calmWait {
				t.Errorf("those are too long, or they were refused %d and %d times", light.Refusals, feeless.Refusals)
			}
		})
	}
}

// At 0.8 of its capacity a leader counts as swamped, so only its memory of quieter times tells it that load is not to blame.
func TestASlowLogShutsNoValve(t *testing.T) {
	for name, c := range map[string]struct {
		load     float64
		from, by time.Duration
	}{
		"distant replicas":       {0.8, -head, 70 * ms},
		"a disk that turns slow": {0.3, second, 120 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			busy, settled := Span{0, 4 * second}, Span{3 * second, 4 * second}
			scene := Scene{Length: 5 * second, Crowds: fourMembers(c.load, busy, true, false)}
			scene.SlowLog.During, scene.SlowLog.By = Span{c.from, scene.Length}, c.by
			_, crowds := play(scene)
			all := Together(crowds...)
			t.Logf("the p99 was %v, and then %v", all.Wait(0.99, busy), all.Wait(0.99, settled))
			if all.Refusals > 0 || all.Wait(1, busy) > second || all.Wait(0.99, settled) > 2*c.by+calmWait {
				t.Errorf("that is too long, or %d attempts were refused", all.Refusals)
			}
		})
	}
}
