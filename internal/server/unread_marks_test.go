package server

import (
	"context"
	"fmt"
	"io/fs"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/server/backup"
)

func TestMarksThatMayNotBeReadAreAHealthProblem(t *testing.T) {
	var l lookout
	for _, c := range []struct {
		outcome  error
		problems int
	}{{fmt.Errorf("listing: %w", fs.ErrPermission), 1}, {nil, 0}, {context.DeadlineExceeded, 0}} {
		l.noteOutcome(nil, c.outcome)
		if problems := l.healthProblems(); len(problems) != c.problems {
			t.Errorf("after a look that ends with %v, the problems are %q", c.outcome, problems)
		}
	}
}

func TestADamagedMarkIsAHealthProblem(t *testing.T) {
	var l lookout
	l.noteOutcome([][]byte{backup.Damaged}, nil)
	if problems := l.healthProblems(); len(problems) != 1 {
		t.Errorf("the problems are %q", problems)
	}
}
