package client

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A client's ca.pem may be old. So a door tells it of any further revoked servers and retired authorities,
// and it believes that if its own newest authority has signed it. It can gain no authority that way.

// withdrawalsLabel begins what an authority signs.
const withdrawalsLabel = "Tollgate trust 1\x00"

// maxSignatures bounds what a door can make a client compute.
const maxSignatures = 4

func (t trust) withdrawals() int { return len(t.revoked) + len(t.retired) }

func (t trust) checkStanding(server *x509.Certificate) error {
	for _, uri := range server.URIs {
		if slices.Contains(t.revoked, uri.String()) {
			return fmt.Errorf("the key of %s has been revoked", uri)
		}
	}
	if slices.ContainsFunc(t.retired, func(authority *x509.Certificate) bool { return bytes.Equal(authority.RawSubject, server.RawIssuer) }) {
		return fmt.Errorf("its certificate is from %s, which has been retired", server.Issuer.CommonName)
	}
	return nil
}

func (e *edition) withdrawals() int { return max(e.own.withdrawals(), e.learnt.withdrawals()) }

// told returns e itself, unless w has more withdrawals and is well signed.
func (e *edition) told(w *pb.Withdrawals) *edition {
	if w == nil || len(e.own.current) == 0 || len(w.Signatures) > maxSignatures {
		return e
	}
	newest, signed := e.own.current[len(e.own.current)-1], append([]byte(withdrawalsLabel), w.Text...)
	if !slices.ContainsFunc(w.Signatures, func(s []byte) bool { return newest.CheckSignature(x509.ECDSAWithSHA256, signed, s) == nil }) {
		return e
	}
	learnt, err := parseTrust(w.Text)
	if err != nil || learnt.withdrawals() <= e.withdrawals() {
		return e
	}
	next := *e
	next.learnt = learnt
	next.proof = w
	return &next
}

// folderBehind returns nil unless the settings are from LoadCredentials.
func folderBehind(settings *tls.Config) *credentialsFolder {
	if settings == nil || settings.GetConfigForClient == nil {
		return nil
	}
	carrier, _ := settings.GetConfigForClient(new(tls.ClientHelloInfo)) // ours does not fail
	if carrier == nil {
		return nil
	}
	folder, _ := carrier.ClientSessionCache.(*credentialsFolder)
	return folder
}

// withdrawals counts those that the folder knows of. It reads no file if it is given what has just been read. It and learn may be called on nil.
func (f *credentialsFolder) withdrawals(justRead *edition) int {
	switch {
	case f == nil:
		return 0
	case justRead != nil:
		return justRead.withdrawals()
	}
	return f.read().withdrawals()
}

// learn makes a new edition, so clients then leave their streams and drop their tickets, as for new files.
// They leave the door that told them too, since a thief could show its own revocation.
func (f *credentialsFolder) learn(w *pb.Withdrawals) {
	if f == nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.newest = f.newest.told(w)
}

func (f *credentialsFolder) refuseRevoked(state tls.ConnectionState) error {
	if len(state.PeerCertificates) == 0 {
		return errors.New("the server has no certificate")
	}
	e, server := f.read(), state.PeerCertificates[0]
	if err := e.own.checkStanding(server); err != nil {
		return err
	}
	return e.learnt.checkStanding(server)
}

// heed takes the withdrawals in a batch's welcome, if it has any.
func (c *Conn) heed(batch *pb.ServerBatch) {
	if w := batch.Welcome.GetWithdrawals(); w != nil {
		folderBehind(c.client.cfg.TLS).learn(w)
	}
}
