package bench

import (
	"os"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/check"
)

func TestATemporaryHistoryIsKeptOnlyIfItHasViolations(t *testing.T) {
	for violations := range 2 {
		l, report := &Load{options: Options{Dir: t.TempDir()}, temporary: true}, &check.Report{Violations: violations}
		l.keepIfBroken(report)
		if err := l.Close(); err != nil {
			t.Fatal(err)
		}
		_, err := os.Stat(l.options.Dir)
		if kept, named := err == nil, strings.Contains(report.String(), l.History()); kept != (violations > 0) || named != kept {
			t.Errorf("with %d violations, the folder gives %v, and the report is: %s", violations, err, report)
		}
	}
}
