//go:build knownissue

// Known issue: restore-forgets-answers

package shard_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

func TestARecordedAbortBindsADebitThatWaitedAtAnEarlierPoint(t *testing.T) {
	cancelWaitingDebitAndGoBack(t, version.Third, "1s", "cancelled")
}
