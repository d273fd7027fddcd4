package wire

import (
	"cmp"
	"math"
	"strconv"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A statement's cursor is the number of a posting.
func statementIn(in *pb.StatementRequest) (call.Request, *domain.Problem) {
	cursor, err := strconv.ParseUint(cmp.Or(in.Cursor, "0"), 10, 64)
	if err != nil {
		return nil, badCursor()
	}
	if p := checkDates(in.FromUs, in.UntilUs); p != nil {
		return nil, p
	}
	account := call.OnAccount{Account: domain.AccountID(in.Account)}
	return &call.Statement{OnAccount: account, Cursor: cursor, Limit: int(in.Limit), From: dateIn(in.FromUs), Until: dateIn(in.UntilUs), Reference: in.Reference}, nil
}

func checkDates(fromUs, untilUs int64) *domain.Problem {
	if fromUs < 0 || untilUs < 0 || untilUs != 0 && untilUs < fromUs {
		return domain.Refuse(domain.Malformed, "the range of dates ends before it begins, or has a negative time")
	}
	return nil
}

func dateIn(micros int64) domain.WallTime {
	return domain.WallTime(min(micros, math.MaxInt64/1000) * 1000)
}

func statementCursor(page *domain.Postings) string { return strconv.FormatUint(page.Cursor, 10) }
