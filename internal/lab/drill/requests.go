package drill

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/client"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func payRequest(id client.PaymentID, terms client.Terms) *pb.Request {
	return &pb.Request{Body: &pb.Request_Pay{Pay: &pb.PayRequest{Id: id.Proto(), Terms: terms.Proto(), Wait: true}}}
}

func statusRequest(id client.PaymentID) *pb.Request {
	return &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{Id: id.Proto()}}}
}

func accountRequest(account uint64) *pb.Request {
	return &pb.Request{Body: &pb.Request_GetAccount{GetAccount: &pb.GetAccountRequest{Account: account}}}
}

func acquireRequest(resource client.Resource, ticket uint64, ttl, waitLimit time.Duration) *pb.Request {
	return &pb.Request{Body: &pb.Request_Acquire{Acquire: &pb.AcquireRequest{
		Resource: resource.Proto(), Ticket: ticket, TtlMs: uint32(ttl.Milliseconds()), WaitLimitMs: uint32(waitLimit.Milliseconds()),
	}}}
}

// numbered gives an Acquire its serial, as a client does for each attempt, unless it has one.
func numbered(request *pb.Request) *pb.Request {
	if acquire := request.GetAcquire(); acquire != nil && acquire.Serial == 0 {
		request = proto.CloneOf(request)
		request.GetAcquire().Serial = uint64(time.Now().UnixMicro())
	}
	return request
}

func awaitRequest(resource client.Resource, ticket uint64) *pb.Request {
	return &pb.Request{Body: &pb.Request_Await{Await: &pb.AwaitRequest{Resource: resource.Proto(), Ticket: ticket, Wait: true}}}
}

func renewRequest(resource client.Resource, token uint64, ttl time.Duration) *pb.Request {
	return &pb.Request{Body: &pb.Request_Renew{Renew: &pb.RenewRequest{Resource: resource.Proto(), Token: token, TtlMs: uint32(ttl.Milliseconds())}}}
}

func releaseRequest(resource client.Resource, token uint64) *pb.Request {
	return &pb.Request{Body: &pb.Request_Release{Release: &pb.ReleaseRequest{Resource: resource.Proto(), Token: token}}}
}

// putRequest writes random data, so that no Put can pass for a repeat of another.
func putRequest(resource client.Resource, token, version uint64) *pb.Request {
	key := client.NewKey()
	return &pb.Request{Body: &pb.Request_Put{Put: &pb.PutRequest{Resource: resource.Proto(), Token: token, Version: version, Data: key[:]}}}
}

func inspectRequest(resource client.Resource) *pb.Request {
	return &pb.Request{Body: &pb.Request_Inspect{Inspect: &pb.InspectRequest{Resource: resource.Proto()}}}
}

func getRequest(resource client.Resource) *pb.Request {
	return &pb.Request{Body: &pb.Request_Get{Get: &pb.GetRequest{Resource: resource.Proto()}}}
}
