package client

import (
	"crypto/tls"
	"fmt"
	"strconv"
	"sync"
)

// shunReplaced returns settings that refuse a cluster's servers, once they have met one of a cluster that
// replaced it. A restore keeps the authority, so only the generation in their certificates tells them apart.
func shunReplaced(settings *tls.Config) *tls.Config {
	var mu sync.Mutex
	var newest uint64
	shunning := settings.Clone()
	shunning.VerifyConnection = func(state tls.ConnectionState) error {
		if settings.VerifyConnection != nil {
			if err := settings.VerifyConnection(state); err != nil {
				return err
			}
		}
		generation, _ := strconv.ParseUint(state.PeerCertificates[0].Subject.SerialNumber, 10, 32) // the first cluster's have none
		mu.Lock()
		defer mu.Unlock()
		newest = max(newest, generation)
		if generation < newest {
			return fmt.Errorf("its cluster, of generation %d, has been replaced by one of generation %d", generation, newest)
		}
		return nil
	}
	return shunning
}
