package wire_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/server/wire"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func TestANullTimeDoesNotPayOutrightOrAgain(t *testing.T) {
	pay := wire.RulesFor(new(pb.PayRequest).ProtoReflect().Descriptor())
	for terms, refused := range map[string]bool{
		`"capture_within_ms":null`: true, `"captureWithinMs":null`: true, `"once_within_ms":null`: true, `"onceWithinMs":null`: true,
		`"capture_within_ms":5`: false, `"memo":"once_within_ms","reference":"null"`: false, `"memo":"once_within_ms","refunds":null`: true,
	} {
		if problem := pay.Check([]byte(`{"terms":{` + terms + `}}`)); (problem != nil) != refused {
			t.Errorf("%s gave %v", terms, problem)
		}
	}
}
