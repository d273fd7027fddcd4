package transport

import (
	"crypto/x509"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

func TestAConnectionEndsWithItsCertificate(t *testing.T) {
	p, authority := newPair(t), must(identity.NewAuthority("test"))
	p.keepers[0] = must(authority.Issue(identity.Server(1))).Keeper()
	authority.Validity = 3 * time.Second
	p.keepers[1] = must(authority.Issue(identity.Server(2))).Keeper()
	one, two := p.run(1), p.run(2)
	p.await(p.logged, "has expired", func() {
		one.Write(2, nil, []byte("hello"))
		one.Flush(2)
		two.Write(1, nil, []byte("hello"))
		two.Flush(1)
	})
}

func TestConnectionsWhoseCertificatesEndTogetherAreClosedAtDifferentTimes(t *testing.T) {
	now := time.Now()
	certificate, ends := &x509.Certificate{NotAfter: now.Add(24 * time.Hour)}, map[time.Time]bool{}
	for range 100 {
		end := endOf(certificate, now)
		if early := certificate.NotAfter.Sub(end); early < 0 || early > time.Hour || !endOf(certificate, end).Equal(certificate.NotAfter) {
			t.Fatalf("one is closed %v early, and the next at %v", early, endOf(certificate, end))
		}
		ends[end.Truncate(time.Second)] = true
	}
	if len(ends) < 50 {
		t.Errorf("a hundred are closed in %d seconds", len(ends))
	}
}
