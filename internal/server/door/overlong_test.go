package door

import (
	"slices"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// Decoded, it would take fifty times its length, and be refused as not permitted.
func TestATerminalsOverlongPlainCallIsNotDecoded(t *testing.T) {
	long := &pb.SetRequirementRequest{Member: 1, Fees: slices.Repeat([]*pb.Fee{{}}, 100_000)}
	_, err := newRig(t).clearing(alice).SetRequirement(t.Context(), long)
	wantRefusal(t, problemIn(err), pb.Code_CODE_TOO_LARGE)
	if got := problemIn(err).GetMessage(); !strings.Contains(got, "bytes") {
		t.Errorf("it was told %q", got)
	}
}

func TestARefusalQuotesOnlyTheEndsOfOverlongText(t *testing.T) {
	r := newRig(t)
	r.backend.answerWith(func(call.Call) call.Answer {
		return domain.Refuse(domain.NotFound, "there is no %q: name another", strings.Repeat("é", 50_000))
	})
	_, err := r.clearing(alice).Pay(t.Context(), pay(1))
	if got := problemIn(err).GetMessage(); len(err.Error())+len(got) > 10_000 || !strings.HasSuffix(got, ": name another") {
		t.Errorf("the error has %d bytes, and its problem %d", len(err.Error()), len(got))
	}
}
