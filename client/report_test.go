package client_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func TestAReportPlacesAnOpeningBalanceByItsNumberWhateverTheClocksSaid(t *testing.T) {
	withFake(t, func(f *fake) {
		c := f.dial()
		result := start(func() (client.Report, error) { return c.Report(f.Context(), 1) })
		settlement := &pb.Settlement{Period: 1, ClosedAtUs: 2000, LastPostings: []uint64{5}}
		postings := []*pb.Posting{
			{Account: 7, Number: 5, PostedAtUs: 3000},
			{Account: 8, Number: 6, PostedAtUs: 1000},
			{Account: 9, Number: 6, PostedAtUs: 1000, Shard: 1}, // which was born since
		}
		var accounts []*pb.Account
		for _, p := range postings {
			p.Act = 1
			p.Amount = 100
			p.Balance = "100"
			accounts = append(accounts, &pb.Account{Id: p.Account, Owner: 12, Balance: "100"})
		}
		f.next("get_settlement").reply(&pb.Response{Body: &pb.Response_Settlement{Settlement: settlement}})
		f.next("list_accounts").reply(&pb.Response{Body: &pb.Response_Accounts{Accounts: &pb.AccountPage{Accounts: accounts}}})
		f.next("feed").reply(&pb.Response{Body: &pb.Response_Postings{Postings: &pb.PostingPage{Postings: postings}}})
		var closing []int64
		for _, a := range must(result()).Accounts {
			closing = append(closing, a.Closing.Int64())
		}
		f.equal(closing, []int64{100, 0, 0})
	})
}
