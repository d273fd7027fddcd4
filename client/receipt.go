package client

import (
	"context"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// receiptLabel precedes the statement in what a server signs, so that the signature is good for nothing else.
const receiptLabel = "Tollgate receipt 1\x00"

// A Receipt is a server's signed statement of a payment's outcome and terms. Store it, or
// hand it on, as JSON. What it says can be read only through Verify.
type Receipt struct {
	Statement   []byte `json:"statement"`
	Signature   []byte `json:"signature"`
	Certificate []byte `json:"certificate"`
}

// A Proof is what a genuine receipt says. That may be that the payment aborted. A hold that was
// captured in parts aborts too, so see Detail.Drawn before you take that for proof that nothing was paid.
//
// Anyone who has seen a receipt can show it again. So before you give anything for one, find
// your own account and amount in Posted, and see that the id or the reference is new to you.
type Proof struct {
	// Payment has its Detail.
	Payment
	// Posted is what moved. After a partial capture that differs from the terms' legs, and after an abort it is empty.
	Posted []Leg     `json:"posted,omitempty"`
	Signed time.Time `json:"signed"`
	// NotAsked are the parties that a further capture names, but that agreed only to the hold that it draws on.
	// They never saw its terms: its amount, reference, memo and details are its proposer's word alone.
	NotAsked []Terminal `json:"not_asked,omitempty"`
	// Cluster and Server say who signed.
	Cluster string `json:"cluster"`
	Server  uint32 `json:"server"`
	// RetiredAuthority means that the server's authority has been replaced since. It had certified the server by then.
	RetiredAuthority bool `json:"retired_authority,omitempty"`
}

// ErrBadReceipt means that a receipt proves nothing.
var ErrBadReceipt = errors.New("the receipt is not valid")

// Receipt has a server sign a payment's outcome, however old it is. It is for those who may call Status.
// It is refused as Busy while the payment is pending or authorised.
func (c *Client) Receipt(ctx context.Context, id PaymentID) (Receipt, error) {
	response, err := c.Do(ctx, &pb.Request{Body: &pb.Request_GetReceipt{GetReceipt: &pb.GetReceiptRequest{Id: id.Proto()}}})
	r := response.GetReceipt()
	return Receipt{r.GetStatement(), r.GetSignature(), r.GetCertificate()}, err
}

// Verify checks a receipt against the text of the cluster's ca.pem. It calls no server and reads no clock, so
// a receipt outlives its server's certificate. Use the newest ca.pem, since only that lists every revoked server.
func (r Receipt) Verify(caPEM []byte) (Proof, error) {
	trust, err := parseTrust(caPEM)
	if err != nil {
		return Proof{}, fmt.Errorf("read the cluster's ca.pem: %w", err)
	}
	proof, err := r.verify(trust)
	if err != nil {
		return Proof{}, fmt.Errorf("%w: %v", ErrBadReceipt, err)
	}
	return proof, nil
}

func (r Receipt) verify(t trust) (Proof, error) {
	signer, err := x509.ParseCertificate(r.Certificate)
	if err != nil {
		return Proof{}, errors.New("it has no certificate")
	}
	issued := func(authority *x509.Certificate) bool { return signer.CheckSignatureFrom(authority) == nil }
	retired := slices.ContainsFunc(t.retired, issued)
	if !retired && !slices.ContainsFunc(t.current, issued) {
		return Proof{}, errors.New("its signer is not from an authority in this ca.pem, which may be another cluster's, or older than the receipt")
	}
	// The same authority certifies terminals and operators.
	server, ok := serverNamed(signer)
	if !ok {
		return Proof{}, errors.New("its signer is not a server")
	}
	// Whoever has stolen an authority's key can certify servers for ever, with any dates.
	if retired && !slices.Contains(t.signers, fmt.Sprintf("%x", sha256.Sum256(signer.Raw))) {
		return Proof{}, errors.New("its signer's authority has been retired, and is not known to have certified it, so ask the cluster for a new receipt")
	}
	if slices.Contains(t.revoked, signer.URIs[0].String()) {
		return Proof{}, fmt.Errorf("the key of server %d has been revoked, so ask the cluster for a new receipt", server)
	}
	var statement pb.ReceiptStatement
	signed := append([]byte(receiptLabel), r.Statement...)
	if signer.CheckSignature(x509.ECDSAWithSHA256, signed, r.Signature) != nil || proto.Unmarshal(r.Statement, &statement) != nil {
		return Proof{}, errors.New("its signature does not match its statement")
	}
	proof := Proof{Payment: paymentFrom(statement.Payment), Posted: each(statement.Posted, legFrom), Signed: timeFrom(statement.SignedAtUs),
		Cluster: signer.URIs[0].Host, Server: server, RetiredAuthority: retired}
	if !proof.Decided() || proof.Detail == nil {
		return Proof{}, errors.New("it states no outcome")
	}
	// So a key that is found on an old disk can say nothing of later days.
	if proof.Signed.Before(signer.NotBefore) || proof.Signed.After(signer.NotAfter) || proof.Detail.Decided.After(signer.NotAfter) {
		return Proof{}, errors.New("its dates are outside those of its signer's certificate")
	}
	proof.NotAsked = notAsked(proof.Payment)
	return proof, nil
}

// notAsked knows a further capture by its times: no other draw with a second party commits as it is proposed.
// It needs nothing new in the statement, so it holds for the receipts of earlier releases too.
func notAsked(p Payment) (parties []Terminal) {
	terms := p.Detail.Terms
	if !p.Committed() || terms.DrawsOn == (PaymentID{}) || terms.CaptureWithin != 0 || !p.Detail.Decided.Equal(p.Detail.Proposed) {
		return nil
	}
	signers := each(terms.Legs, func(leg Leg) Terminal { return leg.Signer })
	for _, party := range slices.Concat(signers, terms.Voters, p.Detail.CastBy) {
		if party != (Terminal{}) && party != terms.Proposer && !slices.Contains(parties, party) {
			parties = append(parties, party)
		}
	}
	return parties
}

func serverNamed(cert *x509.Certificate) (server uint32, ok bool) {
	if len(cert.URIs) != 1 || cert.URIs[0].Scheme != "tollgate" {
		return 0, false
	}
	digits, isServer := strings.CutPrefix(cert.URIs[0].Path, "/server/0/")
	number, err := strconv.ParseUint(digits, 10, 32)
	return uint32(number), isServer && err == nil
}

// A trust is what ca.pem says.
type trust struct {
	current, retired []*x509.Certificate
	revoked          []string // servers' URIs
	signers          []string // the fingerprints of the servers' certificates that the retired authorities issued
}

func parseTrust(text []byte) (t trust, _ error) {
	for line := range strings.Lines(string(text)) {
		line = strings.TrimSpace(line)
		if uri, ok := strings.CutPrefix(line, "# revoked server: "); ok {
			t.revoked = append(t.revoked, uri)
		} else if fingerprint, ok := strings.CutPrefix(line, "# retired signer: "); ok {
			t.signers = append(t.signers, fingerprint)
		} else if encoded, ok := strings.CutPrefix(line, "# retired authority: "); ok {
			der, decodeErr := base64.StdEncoding.DecodeString(encoded)
			authority, parseErr := x509.ParseCertificate(der)
			if err := errors.Join(decodeErr, parseErr); err != nil {
				return t, err
			}
			t.retired = append(t.retired, authority)
		}
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		authority, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return t, err
		}
		t.current = append(t.current, authority)
	}
	if len(t.current) == 0 {
		return t, errors.New("it holds no certificate")
	}
	return t, nil
}
