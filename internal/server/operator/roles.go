package operator

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

var (
	reads     = []identity.Role{identity.RoleReader, identity.RoleServers, identity.RoleAccounts}
	servers   = []identity.Role{identity.RoleServers}
	accounts  = []identity.Role{identity.RoleAccounts}
	either    = []identity.Role{identity.RoleServers, identity.RoleAccounts}
	terminals = []identity.Role{} // shards refuse these to every operator
)

// Roles says, for every call of both services, which of the limited roles may make it.
// identity.RoleOperator may make any. A call that is missing here is refused to the others.
var Roles = map[string][]identity.Role{
	"Connect": reads, // each request on the stream is checked by its own name

	"Status": reads, "GetReceipt": reads, "GetAccount": reads, "ListAccounts": reads, "Statement": reads, "Feed": reads,
	"GetInviters": reads, "GetConfinement": reads, "GetSettlement": reads, "GetRefunds": reads, "GetRequirement": reads, "ListHolds": reads,
	"Inspect": reads, "Watch": reads, "Get": reads, "CheckToken": reads,
	"Survey": reads, "ListActs": reads, "GetBudgets": reads, "Describe": reads, "Top": reads,

	"Vouch": servers, "HandOver": servers, "Drain": servers,
	"Upgrade": servers, "Split": servers, "Activate": servers, "CloseGap": servers, "SetBudget": servers,
	"GetLayout": servers, "PublishLayout": servers,

	"OpenAccounts": accounts, "SetDelegates": accounts, "SetGuard": accounts, "SetScreening": accounts, "SetControls": accounts,
	"SetConfinement": accounts, "SetDailyLimit": accounts, "SetRequirement": accounts, "Revoke": accounts, "ClosePeriod": accounts,
	"DeclarePool": accounts, "DeletePool": accounts,

	"EndLease": either,
	// A cut is logged, and takes room and time on every server, so it is more than a read.
	"TakeCut": either, "ReadCut": either, "SummariseCut": either, "SumCut": either, "ChecksumCut": either,
	"CheckSegment": either, "ReadSegment": either, "ReleaseCut": either,

	"NewId": terminals, "Poll": terminals, "Pay": terminals, "Vote": terminals, "Cancel": terminals, "GetOrder": terminals, "SetInviters": terminals,
	"Acquire": terminals, "Await": terminals, "Renew": terminals, "Release": terminals, "Put": terminals,
}

// Permit refuses a call that is outside an operator's role. The request is needed only for Revoke.
// What terminals may do, and what no operator may, is for the shards to say.
func Permit(role identity.Role, method string, request proto.Message) *domain.Problem {
	if !role.Limited() {
		return nil
	}
	if !slices.Contains(Roles[method], role) {
		return domain.Refuse(domain.NotPermitted, "the role %s may not call %s: ask an operator whose role may", role, method)
	}
	// Otherwise it could shut out all who might stop it.
	if revoke, ok := request.(*pb.RevokeRequest); ok && revoke.Terminal.GetMember() == 0 {
		return domain.Refuse(domain.NotPermitted, "the role %s may not revoke an operator: ask one who has every power", role)
	}
	return nil
}
