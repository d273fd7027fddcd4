package leader

import (
	"fmt"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// Whatever one operator floods a leader with, the next entry has room for a payment and for another operator's read.
func TestOperatorsLeaveRoomForMembersAndEachOther(t *testing.T) {
	for name, request := range map[string]call.Request{
		"reads":   &call.GetAccount{OnAccount: call.OnAccount{Account: 1}},
		"changes": &call.Revoke{Terminal: hostile},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig()
			for range 4 * maxCost {
				r.ask(call.Call{Caller: domain.Terminal(0, 2), Request: request}, time.Second)
			}
			payment := r.ask(shardtest.Transfer(honest, 1, 2, 1, 1), time.Second)
			read := r.ask(call.Call{Caller: shardtest.Operator, Request: &call.GetBudgets{}}, time.Second)
			r.Applied(r.shard.Apply(r.Propose()))
			if !r.served(payment) || !r.served(read) {
				t.Errorf("after one entry, the payment has the answer %v and the read %v", r.answers[payment], r.answers[read])
			}
		})
	}
}

func TestOperatorsReadFasterOnlyWhileNoMemberCalls(t *testing.T) {
	const steps, each = 100, 4 * operatorReadRate / 1000
	read := &call.GetAccount{OnAccount: call.OnAccount{Account: 1}}
	for _, alone := range []bool{true, false} {
		r := newRig()
		r.passInSteps(2 * membersGoneAfter)
		for range steps {
			if !alone {
				r.ask(call.Call{Caller: honest, Request: read}, time.Second)
			}
			for range each {
				r.ask(call.Call{Caller: shardtest.Operator, Request: read}, time.Second)
			}
			r.pass(time.Millisecond)
		}
		if left := r.queue.Len() + r.count(refusedAs(domain.Overloaded)); (left == 0) != alone {
			t.Errorf("alone is %v, and %d of %d reads were not served", alone, left, steps*each)
		}
	}
}

func TestASurveyIsChargedForTheLeases(t *testing.T) {
	const leases, surveys = 16_000, 100
	r := newRig()
	for n := range leases {
		r.ask(call.Call{Caller: hostile, Gateway: true, Request: &call.Acquire{OnResource: call.OnResource{Resource: domain.Resource{Owner: 1, Name: fmt.Sprint(n)}},
			Ticket: domain.Ticket(1 + n), Serial: domain.Serial(1 + n), TTL: time.Minute}}, time.Second)
		r.pass(100 * time.Microsecond)
	}
	clear(r.answers)
	for range surveys {
		r.ask(call.Call{Caller: shardtest.Operator, Request: &call.Survey{Limit: 1}}, time.Second)
	}
	r.passInSteps(time.Second)
	if shed := r.count(refusedAs(domain.Overloaded)); shed < surveys/2 || shed == surveys {
		t.Errorf("%d of %d surveys of %d leases were shed", shed, surveys, leases)
	}
}

func TestAnUpgradeThatRacesItsOperatorsRevocationIsRecordedIfItHappens(t *testing.T) {
	good, stolen := domain.Terminal(0, 1), domain.Terminal(0, 2)
	for _, sameEntry := range []bool{true, false} {
		r := newRig()
		r.ask(call.Call{Caller: good, Request: &call.Revoke{Terminal: stolen}}, time.Second)
		if !sameEntry {
			r.pass(tickEvery)
		}
		tag := r.ask(call.Call{Caller: stolen, Request: &call.Upgrade{Version: version.Trial}}, time.Second)
		r.pass(tickEvery)

		raised := r.shard.Version == version.Trial
		_, done := r.answers[tag].(*domain.Done)
		acts := r.shard.Read(call.Call{Caller: good, Request: &call.ListActs{}}).Answer.(*call.Acts)
		recorded := acts.Count == 2
		if raised != sameEntry || done != raised || recorded != raised {
			t.Errorf("in the same entry %v: raised %v, answered %+v, and %d acts are on record", sameEntry, raised, r.answers[tag], acts.Count)
		}
	}
}
