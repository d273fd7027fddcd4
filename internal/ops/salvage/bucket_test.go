//go:build integration

package salvage_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/server/archive/archivetest"
)

func TestAClusterIsRestoredTwiceFromARealBucket(t *testing.T) {
	twiceFromThePlaceAlone(t, archivetest.Bucket(t))
}
