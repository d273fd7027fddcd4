package wire

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func TestOnlyARequestThatSaysSoLiftsALimitOrAListOfInviters(t *testing.T) {
	for _, lift := range []bool{false, true} {
		for given := range 2 {
			want := lift == (given == 0)
			if _, problem := setDailyLimitIn(&pb.SetDailyLimitRequest{Account: 7, Limit: int64(given), Lift: lift}); (problem == nil) != want {
				t.Errorf("a limit of %d, with lift %t: %v", given, lift, problem)
			}
			if _, problem := setInvitersIn(&pb.SetInvitersRequest{Members: []uint32{2}[:given], Lift: lift}); (problem == nil) != want {
				t.Errorf("%d inviters, with lift %t: %v", given, lift, problem)
			}
		}
	}
}

func TestAConfinementKeepsItsBoundsUnlessItLiftsThemOrOnlyReceives(t *testing.T) {
	till := &pb.Terminal{Member: 1, Number: 2}
	for request, want := range map[*pb.SetConfinementRequest]bool{
		{Terminal: till}: true,
		{Terminal: till, Restrictions: &pb.Restrictions{Limit: 5, Currency: "EUR"}}: true,
		{Terminal: till, Lift: true}:                                        false,
		{Terminal: till, Restrictions: &pb.Restrictions{Suspended: true}}:   true,
		{Terminal: till, Restrictions: &pb.Restrictions{ReceiveOnly: true}}: false,
	} {
		if set, _ := setConfinementIn(request); set.(*call.SetConfinement).KeepsBounds != want {
			t.Errorf("%v became %+v", request, set)
		}
	}
}
