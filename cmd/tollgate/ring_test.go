package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// loseCopied zeroes the records of a log's last file that have copies in its ring, as a power cut may. It returns how many.
func loseCopied(t *testing.T, log string) (lost int) {
	rings, _ := filepath.Glob(filepath.Join(log, "ring*"))
	if len(rings) == 0 {
		return 0
	}
	ring, err := os.ReadFile(rings[0])
	noError(t, err)
	files, _ := filepath.Glob(filepath.Join(log, "*.log"))
	last := slices.Max(files)
	data, err := os.ReadFile(last)
	noError(t, err)
	var number uint64
	var marker uint32
	_, err = fmt.Sscanf(filepath.Base(last), "%016x-%08x.log", &number, &marker)
	noError(t, err)
	for at := range len(ring) - 8 {
		if binary.BigEndian.Uint32(ring[at:]) != marker {
			continue
		}
		offset, length := binary.BigEndian.Uint64(ring[at-12:]), 16+int(binary.BigEndian.Uint32(ring[at+4:]))
		if at+length <= len(ring) && bytes.HasPrefix(data[offset:], ring[at:at+length]) {
			clear(data[offset:][:length+1])
			lost++
		}
	}
	noError(t, os.WriteFile(last, data, 0o600))
	return lost
}

func TestPaymentsThatWereSyncedOnlyInRingsSurviveABlackout(t *testing.T) {
	t.Parallel()
	c, _ := sharedCluster(t, 0)
	tr := startTraffic(t, localtest.Dial(t, c, "1.1", client.Config{}))
	tr.end()
	var payers sync.WaitGroup
	for range 32 {
		payers.Go(func() {
			for range 50 {
				tr.pay()
			}
		})
	}
	payers.Wait()

	c.Kill(c.Servers()...)
	lost := 0
	for _, id := range c.Servers() {
		noError(t, c.DropSyncMarker(id))
		logs, _ := filepath.Glob(filepath.Join(c.DataDir(id), "shard-*", "log"))
		for _, log := range logs {
			lost += loseCopied(t, log)
		}
	}
	t.Logf("%d records were only in rings", lost)
	if lost == 0 {
		t.Fatal("no sync was shared")
	}
	noError(t, c.Restart(c.Servers()...))
	after := startTraffic(t, tr.payer)
	for id := range tr.balances {
		after.balances[id].Add(tr.balances[id].Load())
	}
	after.check()
}
