package client

import (
	"context"
	"log/slog"
	"regexp"
)

// A Decline is a no with a code, such as ISO 20022's AC04, which the outcome keeps as its DeclineCode. A code has up to six letters and digits.
// [Config.Vote] returns one as its error:
//
//	return false, client.Decline("AC04")
type Decline string

func (d Decline) Error() string { return "declined with the code " + string(d) }

// Decline casts a no that has a code. The digest is as for Cast.
func (c *Client) Decline(ctx context.Context, id PaymentID, digest []byte, code string) (Payment, error) {
	return c.payment(ctx, (&vote{id: id, digest: digest, code: code}).request(false))
}

var declineCode = regexp.MustCompile(`^[A-Za-z0-9]{1,6}$`)

// codeOf leaves out a code that the cluster would refuse, since the no must be cast all the same.
func codeOf(q *question, b *Ballot) string {
	if b.Choice != No || b.DeclineCode == "" {
		return ""
	}
	if !declineCode.MatchString(b.DeclineCode) {
		slog.Warn("tollgate: voting no without its code, which must be up to six letters and digits", "payment", q.ID, "code", b.DeclineCode)
		return ""
	}
	return b.DeclineCode
}
