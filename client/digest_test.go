package client_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A client tells by the digests alone whether an id has been given other terms, so it would miss that if they were all empty.
func TestAnswersAboutAPaymentCarryItsDigest(t *testing.T) {
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Open(t, c, client.AccountRun{First: 7, Count: 2, Owner: 1, Currency: "EUR", OpeningBalance: opening})
	till, terms := localtest.Dial(t, c, "1.1", client.Config{}), client.Transfer(7, 8, 1, "EUR")
	terms.VoteLater, terms.VoteTimeout = true, 5*time.Minute
	id := till.NewID(terms)
	for _, request := range []*pb.Request{
		{Body: &pb.Request_Pay{Pay: &pb.PayRequest{Id: id.Proto(), Terms: terms.Proto()}}},
		{Body: &pb.Request_Vote{Vote: &pb.VoteRequest{Id: id.Proto(), Yes: true}}},
		{Body: &pb.Request_Status{Status: &pb.StatusRequest{Id: id.Proto()}}},
	} {
		got := must(till.Do(t.Context(), request)).GetPayment().Digest
		if want := must(till.Explain(t.Context(), id)).Detail.Digest; len(got) == 0 || !bytes.Equal(got, want) {
			t.Errorf("{%v} was answered with the digest %x, and the terms have %x", request, got, want)
		}
	}
}
