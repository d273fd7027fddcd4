package drill

import (
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// receiptLabel is what the API says that a server signs before the statement.
const receiptLabel = "Tollgate receipt 1\x00"

// A filedReceipt is one that a shop has kept, with what it should prove.
type filedReceipt struct {
	client.Receipt
	id     client.PaymentID
	posted []client.Leg // none if it aborted
}

// prove has the bank get a receipt for a partial capture or a void, and the shop check it. Then the bank forges better ones.
func (c *counter) prove() {
	o, ok := c.authorise(longHold)
	if !ok {
		return
	}
	if _, err := c.bank[1].Receipt(c.ctx, o.id); err == nil {
		c.violate("%s has a receipt, and is only authorised", o.id)
	} else if !errors.Is(err, client.Busy) {
		c.must(err)
	}
	filed, part := filedReceipt{id: o.id}, o.part()
	var outcome client.Payment
	if oneIn(4) {
		outcome = c.answer(c.shop[1].Cancel(c.ctx, o.id))
	} else {
		outcome = c.answer(c.shop[1].CapturePart(c.ctx, o.id, part))
	}
	if captured := o.capturedFor(part); c.book(captured, outcome) {
		filed.posted = captured.terms.Legs
	}
	var err error
	filed.Receipt, err = c.bank[1].Receipt(c.ctx, o.id)
	c.must(err)
	c.receipts = append(c.receipts, filed)

	trusted := c.trusted()
	if _, ok := c.verify(filed, trusted); ok {
		c.did(receiptVerified)
	}
	for how, forged := range c.forge(filed.Receipt) {
		if _, err := forged.Verify(trusted); errors.Is(err, client.ErrBadReceipt) {
			c.did(forgeryRefused)
		} else {
			c.violate("a receipt %s was not refused: %v", how, err)
		}
	}
}

// forge returns receipts which say that the shop was paid more than it was.
func (c *counter) forge(genuine client.Receipt) map[string]client.Receipt {
	var statement pb.ReceiptStatement
	c.must(proto.Unmarshal(genuine.Statement, &statement))
	statement.Payment.State = pb.State_STATE_COMMITTED
	statement.Posted = client.Transfer(c.customer, c.takings, 1_000_000, c.currency).Proto().Legs
	altered := genuine
	var err error
	altered.Statement, err = proto.Marshal(&statement)
	c.must(err)

	// The bank has a key that the cluster's authority has certified, too.
	digest := sha256.Sum256(slices.Concat([]byte(receiptLabel), altered.Statement))
	signature, err := c.bankKey.PrivateKey.(crypto.Signer).Sign(rand.Reader, digest[:], crypto.SHA256)
	c.must(err)
	return map[string]client.Receipt{
		"with an altered statement": altered,
		"that a terminal signed":    {Statement: altered.Statement, Signature: signature, Certificate: c.bankKey.Certificate[0]},
	}
}

func (d *day) verify(filed filedReceipt, trusted []byte) (_ client.Proof, ok bool) {
	proof, err := filed.Verify(trusted)
	sameLeg := func(a, b client.Leg) bool {
		return a.Account == b.Account && a.Amount == b.Amount && a.Currency == b.Currency
	}
	switch {
	case err != nil:
		d.violate("the receipt for %s is refused: %v", filed.id, err)
	case proof.ID != filed.id || proof.Committed() != (filed.posted != nil) || !slices.EqualFunc(proof.Posted, filed.posted, sameLeg):
		d.violate("%s moved %+v, and its receipt says %+v", filed.id, filed.posted, proof)
	default:
		return proof, true
	}
	return proof, false
}

// verifyAgain comes after the rotation, and checks every receipt by the new ca.pem.
func (c *counter) verifyAgain() {
	trusted := c.trusted()
	for _, filed := range c.receipts {
		if proof, ok := c.verify(filed, trusted); ok && proof.RetiredAuthority {
			c.did(oldReceiptVerified)
		}
	}
}

// trusted returns the shop's ca.pem as it is now.
func (c *counter) trusted() []byte {
	text, err := os.ReadFile(filepath.Join(c.enroller.TerminalDir(idOf(c.shop[0])), identity.AuthorityFile))
	c.must(err)
	return text
}
