package wire

import (
	"cmp"
	"math"
	"strconv"
	"strings"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A statement's cursor is the number of a posting. seekPrefix comes first while the start of the range is being looked for.
const seekPrefix = "s"

func statementIn(in *pb.StatementRequest) (call.Request, *domain.Problem) {
	number, seeking := strings.CutPrefix(in.Cursor, seekPrefix)
	cursor, err := strconv.ParseUint(cmp.Or(number, "0"), 10, 64)
	if err != nil || seeking && in.UntilUs == 0 {
		return nil, badCursor()
	}
	if in.FromUs < 0 || in.UntilUs < 0 || in.UntilUs != 0 && in.UntilUs < in.FromUs {
		return nil, domain.Refuse(domain.Malformed, "the range of dates ends before it begins, or has a negative time")
	}
	request := &call.Statement{OnAccount: call.OnAccount{Account: domain.AccountID(in.Account)}, Cursor: cursor, Limit: int(in.Limit), From: dateIn(in.FromUs)}
	if seeking || cursor == 0 {
		request.Until = dateIn(in.UntilUs)
	}
	return request, nil
}

func dateIn(micros int64) domain.WallTime {
	return domain.WallTime(min(micros, math.MaxInt64/1000) * 1000)
}

func statementCursor(page *domain.Postings) string {
	number := strconv.FormatUint(page.Cursor, 10)
	if page.Seeking {
		return seekPrefix + number
	}
	return number
}
