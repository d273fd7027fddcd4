// prog FOLDER PHASE makes the calls "before" the restored point, "after" it, or "again" in the new cluster.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
)

func must[T any](v T, err error) T {
	if err != nil {
		fmt.Println(err)
		os.Exit(2)
	}
	return v
}

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	dial := func(name string) *client.Client {
		return must(client.Dial(ctx, client.Config{Servers: []string{"127.0.0.1:7100"}, TLS: must(client.LoadCredentials(os.Args[1] + "/" + name))}))
	}
	c, control := dial("terminals/1.1"), os.Getenv("CONTROL") != ""
	ids := map[string]client.PaymentID{}
	if text, err := os.ReadFile("ids.json"); err == nil {
		must(0, json.Unmarshal(text, &ids))
	}
	id := func(name string, terms client.Terms) client.PaymentID {
		if _, has := ids[name]; !has {
			ids[name] = must(c.FreshID(ctx, terms))
		}
		return ids[name]
	}
	hold := func(within time.Duration) {
		terms := client.Transfer(1, 2, 60, "EUR")
		terms.CaptureWithin = within
		must(c.Pay(ctx, id("hold", terms), terms))
	}
	capture := func(amount int64) (client.Payment, error) {
		return c.CaptureMore(ctx, id("capture", client.Terms{DrawsOn: ids["hold"]}), ids["hold"], amount)
	}
	if os.Args[2] == "before" {
		must(0, dial("operator").OpenAccounts(ctx, client.AccountRun{First: 1, Count: 2, Owner: 1, Currency: "EUR", OpeningBalance: 100}))
	}
	raise := func() {
		must(c.Raise(ctx, id("raise", client.Terms{DrawsOn: ids["hold"]}), ids["hold"], 80))
	}
	switch os.Args[2] {
	case "before":
		hold(time.Hour)
		must(capture(10))
		if control {
			raise()
		}
	case "after":
		if !control {
			raise()
		}
		must(c.Cancel(ctx, ids["raise"]))
	}
	if os.Args[2] != "before" {
		p := must(c.Explain(ctx, ids["raise"]))
		fmt.Println(os.Args[2], ": the raise is", p.State, p.Reason, "with", p.Detail.Drawn, "drawn; the payer has", must(c.Account(ctx, 1)).Balance)
		if p.Detail.Drawn != 10 {
			os.Exit(1)
		}
	}
	must(0, os.WriteFile("ids.json", must(json.Marshal(ids)), 0o644))
}
