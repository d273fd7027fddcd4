//go:build integration

package main

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/server/archive/archivetest"
)

func TestAClusterKeepsItsOwnBackupsInARealBucket(t *testing.T) {
	testAClusterKeepsItsOwnBackups(t, archivetest.Bucket(t))
}

func TestABackupToARealBucket(t *testing.T) { testABackupToABucket(t, archivetest.Bucket(t)) }
