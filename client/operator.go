package client

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/tollgate-clearing/tollgate/internal/clientcore"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A Survey shows what a shard is working on.
type Survey struct {
	Shard uint32 `json:"shard"`
	// OpenPayments are undecided, nearest deadline first.
	OpenPayments []Payment `json:"open_payments,omitempty"`
	// Contended resources have waiters, longest queue first.
	Contended []ResourceState `json:"contended,omitempty"`
	Evidence  []Evidence      `json:"evidence,omitempty"`
	// AwaitsActivation means that the shard has been restored, and not activated since.
	AwaitsActivation bool `json:"awaits_activation,omitempty"`
	// ActivationBegun means that it awaits an activation whose first step has reached it.
	ActivationBegun bool `json:"activation_begun,omitempty"`

	allEvidence bool
}

// Evidence is kept against a terminal that contradicted itself.
type Evidence struct {
	Terminal Terminal `json:"terminal"`
	// DoubleVotes counts payments on which it voted both ways.
	DoubleVotes uint64 `json:"double_votes"`
	// DoubleTerms counts proposals of one id with different terms.
	DoubleTerms uint64    `json:"double_terms"`
	LastPayment PaymentID `json:"last_payment"`
	Last        time.Time `json:"last"`
}

// An Act is an operator's call that was carried out, or a member's change of delegates.
type Act struct {
	// Number counts from 1, in each list of each shard.
	Number uint64    `json:"number"`
	At     time.Time `json:"at"`
	Caller Terminal  `json:"caller"`
	// Kind is such as "open_accounts", "set_delegates" or "drain".
	Kind string `json:"kind"`
	// Details are the call's fields, in printable ASCII. Numbers that are zero are left out.
	Details map[string]string `json:"details"`
}

// An ActList is one of each shard's two lists of acts.
type ActList int

// The lists.
const (
	ByOperators ActList = iota
	ByMembers
)

// An ActPage is part of a list of acts, oldest first.
type ActPage struct {
	Acts []Act `json:"acts"`
	// Count is how many the whole list has.
	Count uint64 `json:"count"`
	// Cursor is what to store, to read on later. After a restore, which gives the
	// numbers of lost acts to others, it is refused as Lost: read again from 0.
	Cursor uint64 `json:"cursor,string"`
}

// Acts reads the page that follows a page's cursor, or the act with that number. A call that went to
// every shard is in the list of each. It is for operators.
func (c *Client) Acts(ctx context.Context, shard uint32, list ActList, after uint64) (ActPage, error) {
	page, err := operate(ctx, c, pb.OperatorClient.ListActs, &pb.ListActsRequest{Shard: shard, ByMembers: list == ByMembers, After: after})
	acts := each(page.GetActs(), func(a *pb.Act) Act {
		return Act{a.Number, timeFrom(a.AtUs), terminalFrom(a.Caller), a.Kind, a.Details}
	})
	return ActPage{acts, page.GetCount(), page.GetCursor()}, err
}

// Revoke bars a terminal or an operator for ever. It is for operators.
func (c *Client) Revoke(ctx context.Context, terminal Terminal) error {
	_, err := operate(ctx, c, pb.OperatorClient.Revoke, &pb.RevokeRequest{Terminal: terminal.Proto()})
	return err
}

// EndLease ends a lease by force, and reports whether there was one. It is for operators.
func (c *Client) EndLease(ctx context.Context, resource Resource, token uint64) (bool, error) {
	released, err := operate(ctx, c, pb.OperatorClient.EndLease, &pb.EndLeaseRequest{Resource: resource.Proto(), Token: token})
	return released.GetEnded(), err
}

// Upgrade raises the cluster to a version, after which the release before cannot run again. It is
// refused with Busy unless every server is up, on a release whose newest version that is. It is for operators.
func (c *Client) Upgrade(ctx context.Context, version uint32) error {
	_, err := operate(ctx, c, pb.OperatorClient.Upgrade, &pb.UpgradeRequest{Version: version})
	return err
}

// Split is refused with Busy until a new shard has been born, and brings that nearer. It is for the command tollgate grow.
func (c *Client) Split(ctx context.Context, child uint32) error {
	_, err := operate(ctx, c, pb.OperatorClient.Split, &pb.SplitRequest{Child: child})
	return err
}

// Activate gives the cluster a new generation of fencing tokens. It is for the command tollgate activate,
// which keeps a record of generations and signs a warrant for each. Without that, the call is refused.
func (c *Client) Activate(ctx context.Context, generation uint32, warrant ...byte) error {
	_, err := operate(ctx, c, pb.OperatorClient.Activate, &pb.ActivateRequest{Generation: generation, Warrant: warrant})
	return err
}

// CloseGap ends the wait after a restore, in which members may propose their lost payments again. It is for operators.
func (c *Client) CloseGap(ctx context.Context) error {
	_, err := operate(ctx, c, pb.OperatorClient.CloseGap, &pb.CloseGapRequest{})
	return err
}

// Survey reads up to limit entries, at most 200, of each of a shard's lists. It is for operators.
func (c *Client) Survey(ctx context.Context, shard, limit uint32) (Survey, error) {
	return c.survey(ctx, &pb.SurveyRequest{Shard: shard, Limit: limit})
}

// SurveyAuthorisedBy is Survey, with only those open payments that a terminal has authorised and that can be
// captured now, newest first. Revoking the terminal does not end them.
func (c *Client) SurveyAuthorisedBy(ctx context.Context, shard, limit uint32, terminal Terminal) (Survey, error) {
	return c.survey(ctx, &pb.SurveyRequest{Shard: shard, Limit: limit, AuthorisedBy: terminal.Proto()})
}

func (c *Client) survey(ctx context.Context, request *pb.SurveyRequest) (Survey, error) {
	s, err := operate(ctx, c, pb.OperatorClient.Survey, request)
	return Survey{
		Shard:            request.Shard,
		AwaitsActivation: s.GetAwaitsActivation(),
		ActivationBegun:  s.GetActivationBegun(),
		allEvidence:      s.GetAllEvidence(),
		OpenPayments:     each(s.GetOpenPayments(), paymentFrom),
		Contended:        each(s.GetContended(), resourceStateFrom),
		Evidence: each(s.GetEvidence(), func(e *pb.Evidence) Evidence {
			return Evidence{terminalFrom(e.Terminal), e.DoubleVotes, e.DoubleTerms, idFrom(e.LastPayment), timeFrom(e.LastAtUs)}
		}),
	}, err
}

type operatorCall[In, Out any] func(pb.OperatorClient, context.Context, In, ...grpc.CallOption) (Out, error)

// operate makes a plain call beside the stream, and retries it as Do would.
func operate[In, Out any](ctx context.Context, c *Client, call operatorCall[In, Out], in In) (Out, error) {
	result, err := c.runPlain(ctx, func(conn *Conn) (any, *Error) {
		// The stream's pings do not show that the channel works, so a server that lets a call wait so long is left.
		defer time.AfterFunc(clientcore.AnswerLimit, conn.Close).Stop()
		channel, err := conn.plain()
		if err != nil {
			return nil, asError(err)
		}
		// As on the stream, an attempt outlasts a caller that gives up.
		out, err := call(pb.NewOperatorClient(channel), context.WithoutCancel(ctx), in)
		if err != nil {
			return nil, statusError(conn.state.Address, err)
		}
		return out, nil
	})
	out, _ := result.(Out)
	return out, err
}
