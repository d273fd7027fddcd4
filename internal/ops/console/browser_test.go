//go:build browser

package console_test

import (
	"context"
	"encoding/hex"
	"fmt"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/console"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A browser is Chromium, found on the path, with one tab.
type browser struct {
	*testing.T
	tab context.Context
}

func newBrowser(t *testing.T) browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.DisableGPU, chromedp.WindowSize(1400, 1000),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0),
		chromedp.WSURLReadTimeout(2*time.Minute)) // for it to start, from a cold disk on a busy machine
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	ctx, quit := chromedp.NewExecAllocator(ctx, options...)
	tab, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(func() { closeTab(); quit(); cancel() })
	return browser{t, tab}
}

func (b browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.Helper()
	if err := chromedp.Do(b.tab, steps...); err != nil {
		b.Fatal(err)
	}
}

// shows waits until an element's visible text matches a regular expression.
func (b browser) shows(id, pattern string) {
	b.Helper()
	text := fmt.Sprintf("document.getElementById(%q).innerText", id)
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if must(chromedp.Run(b.tab, chromedp.Evaluate[bool](fmt.Sprintf("new RegExp(%q, 's').test(%s)", pattern, text)))) {
			return
		}
	}
	b.Fatalf("#%s does not show %q:\n%s", id, pattern, must(chromedp.Run(b.tab, chromedp.Evaluate[string](text))))
}

// click finds and clicks in one step, because the page is redrawn each second.
func (b browser) click(selector string) {
	must(chromedp.Run(b.tab, chromedp.Evaluate[bool](fmt.Sprintf("document.querySelector(%q).click(), true", selector))))
}

func TestInABrowser(t *testing.T) {
	ctx, cluster := t.Context(), localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 3})
	dial := func(who identity.Identity) *client.Client {
		c := must(client.Dial(ctx, client.Config{Servers: cluster.Config.Doors(), TLS: must(cluster.Authority.Issue(who)).ClientTLS()}))
		t.Cleanup(c.Close)
		return c
	}
	serve := func(demo *console.Demo) (*console.Console, *httptest.Server) {
		c := must(console.New(console.Config{Servers: cluster.Config.Doors(), TLS: cluster.Operator.ClientTLS(), Demo: demo}))
		server := httptest.NewServer(c)
		t.Cleanup(func() { server.Close(); c.Close() })
		return c, server
	}

	if err := dial(identity.Operator(1)).OpenAccounts(ctx, client.AccountRun{First: 1, Count: 4, Owner: 1, Currency: "EUR", OpeningBalance: 1e6}); err != nil {
		t.Fatal(err)
	}
	alice, bob := dial(identity.Terminal(domain.Terminal(1, 1))), dial(identity.Terminal(domain.Terminal(1, 2)))
	const markup = "<b>bold</b>"
	terms := client.Transfer(1, 2, 1250, "EUR")
	terms.Voters = []client.Terminal{{Member: 9, Number: 9}}
	terms.VoteTimeout = 5 * time.Minute
	terms.Memo = markup + "\u202e\u009b\n"
	id := alice.NewID(terms)
	must(alice.Propose(ctx, id, terms))
	alice.Propose(ctx, id, client.Transfer(1, 2, 1, "EUR")) // the same id with other terms
	must(alice.SetMaxHold(ctx, client.Resource{Name: markup}, client.Forever))
	must(alice.Acquire(ctx, client.Resource{Name: markup}, client.LeaseOptions{}))
	go bob.Acquire(ctx, client.Resource{Name: markup}, client.LeaseOptions{})
	go func() {
		for terms := client.Transfer(3, 4, 1, "EUR"); ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			bob.Pay(ctx, bob.NewID(terms), terms)
		}
	}()

	b := newBrowser(t)
	plain, server := serve(nil)
	b.do(chromedp.Navigate(server.URL))
	b.shows("health", "open the whole address")
	b.do(chromedp.Navigate("about:blank"), chromedp.Navigate(plain.URL(server.Listener.Addr())))
	b.shows("health", "2 of 2 shards serving · 6 of 6 servers up")
	b.shows("figures", `Committed\s+[1-9].*Median wait\s+\d`)
	b.shows("shards", `^(?!.*Kill).*Shard 1.*leader`)
	b.shows("locks", `1/<b>bold</b>\s+1\.1\s+1\.2\s+1\s+none`)
	b.shows("evidence", `1\.1\s+0\s+1`)
	b.shows("slow", `Voters took\s+1\.2:3:\S+\s+[\d.]+ m?s\s+\w+ [\d.]+ m?s.*server \d`)
	b.shows("members", `Invitations\s+1\s+[1-9]`)
	b.shows("terminals", `Invitations\s+1\.2\s+[1-9]`)
	b.shows("open", `12\.50 EUR.*vote of 9\.9`)
	b.click(`#open [data-find$="` + hex.EncodeToString(id.Key[:]) + `"]`)
	b.shows("found", `pending.*"<b>bold</b>\\u\{202e\}\\u\{9b\}\\n".*-12\.50 EUR`)
	b.click("#found form button")
	b.do(chromedp.SendKeys("#find input", "1\r"))
	b.shows("found", `Account 1.*Balance\s+10000\.00 EUR.*Held\s+12\.50 EUR.*Floor\s+0\.00 EUR`)
	operator, till := dial(identity.Operator(1)), client.Terminal{Member: 1, Number: 7}
	must(operator.Freeze(ctx, 2))
	must(operator.Confine(ctx, till, client.Restrictions{Accounts: []uint64{2}, Limit: 500, Currency: "EUR"}))
	b.click("#found form button")
	must(chromedp.Run(b.tab, chromedp.Evaluate[string](`document.querySelector("#find input").value = ""`)))
	b.do(chromedp.SendKeys("#find input", "1.7\r"))
	b.shows("found", `Terminal 1\.7\s+confined.*Only accounts\s+2.*Limit for each payment\s+5\.00 EUR`)
	b.click(`#found [data-find="2"]`)
	b.shows("found", `Account 2\s+frozen`)

	held := client.Transfer(1, 4, 900, "EUR")
	held.CaptureWithin = time.Hour
	held.Reference = markup
	heldID := must(alice.Pay(ctx, alice.NewID(held), held)).ID
	lookUp := func(id client.PaymentID) {
		b.click("#found form button")
		must(chromedp.Run(b.tab, chromedp.Evaluate[string](`document.querySelector("#find input").value = ""`)))
		b.do(chromedp.SendKeys("#find input", id.String()+"\r"))
	}
	lookUp(heldID)
	b.shows("found", `authorised.*member 1 to capture or void it.*Reference\s+"<b>bold</b>"`)
	must(bob.CapturePart(ctx, heldID, 400))
	lookUp(heldID)
	b.shows("found", `committed.*Captured\s+4\.00 EUR`)
	back := client.Transfer(4, 1, 100, "EUR")
	back.Refunds = heldID
	lookUp(must(alice.Pay(ctx, alice.NewID(back), back)).ID)
	b.shows("found", `committed.*Refunds\s+1\.1:1:`)

	if err := operator.OpenAccounts(ctx, client.AccountRun{First: 5, Count: 1, Owner: 2, Currency: "EUR"}); err != nil {
		t.Fatal(err)
	}
	sale := client.Transfer(1, 5, 300, "EUR")
	must(alice.Pay(ctx, alice.NewID(sale), sale))
	must(operator.Settle(ctx, 1))
	b.click("#found form button")
	must(chromedp.Run(b.tab, chromedp.Evaluate[string](`document.querySelector("#find input").value = ""`)))
	b.do(chromedp.SendKeys("#find input", "period 1\r"))
	b.shows("found", `Period 1.*1\s+-3\.00 EUR\s+2\s+3\.00 EUR`)

	lies := make(chan bool, 1)
	_, server = serve(&console.Demo{
		Kill:    func(id uint32) error { cluster.Kill(domain.MachineID(id)); return nil },
		Restart: func(id uint32) error { return cluster.Restart(domain.MachineID(id)) },
		Lie:     func(on bool) error { lies <- on; return nil },
	})
	b.do(chromedp.Navigate(server.URL))
	b.shows("health", "6 of 6")
	b.click(`[data-act="kill/2"]`)
	b.shows("shards", `Server 2\s+down`)
	b.click(`[data-act="restart/2"]`)
	b.shows("health", "2 of 2 shards serving · 6 of 6")
	b.click("#lie")
	b.shows("lie", "Stop the lying")
	if !<-lies {
		t.Error("terminals were told to stop lying")
	}
}

func TestARotationAndFailedAuthenticationsAreShown(t *testing.T) {
	cluster := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	page := must(console.New(console.Config{Servers: cluster.Config.Doors(), TLS: must(client.LoadCredentials(cluster.OperatorDir()))}))
	server := httptest.NewServer(page)
	t.Cleanup(func() { server.Close(); page.Close() })
	b := newBrowser(t)
	b.do(chromedp.Navigate(page.URL(server.Listener.Addr())))
	b.shows("health", "1 of 1 shards serving")

	reader := must(cluster.Authority.Issue(identity.Identity{Role: identity.RoleReader, Terminal: domain.Terminal(0, 2)}))
	line := must(client.OpenServer(cluster.Config.Doors()[0], client.Config{TLS: reader.ClientTLS()}))
	defer line.Close()
	line.Drain(t.Context(), true)
	if err := cluster.Rotate(nil); err != nil {
		t.Fatal(err)
	}
	b.shows("problems", `rotated to number 2\. Terminals behind: 2\. Servers behind: 1\..*Failed authentications.*: 1\.`)
}

func TestServersWithSeveralReplicasOrNoneInABrowser(t *testing.T) {
	cluster := localtest.Start(t, localcluster.Options{Shards: 2, Spread: localcluster.Spread{Machines: 3, Doors: 1}})
	localtest.Open(t, cluster, client.AccountRun{First: 1, Count: 4, Owner: 1, Currency: "EUR", OpeningBalance: 1e6})
	payer := localtest.Dial(t, cluster, "1.1", client.Config{})
	go func() {
		for terms := client.Transfer(3, 4, 1, "EUR"); t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
			payer.Pay(t.Context(), payer.NewID(terms), terms)
		}
	}()
	c := must(console.New(console.Config{Servers: cluster.Config.Addresses(), TLS: cluster.Operator.ClientTLS()}))
	server := httptest.NewServer(c)
	t.Cleanup(func() { server.Close(); c.Close() })
	b := newBrowser(t)
	b.do(chromedp.Navigate(c.URL(server.Listener.Addr())))
	b.shows("health", "2 of 2 shards serving · 4 of 4 servers up")
	b.shows("figures", `Committed\s+[1-9].*Accounts\s+4`)
	b.shows("shards", `Shard 0.*Server 1.*Server 3.*Shard 1.*Server 1.*Server 3.*Without replicas.*Server 4\s+door`)
	b.shows("shards", `[1-9]\d* a second`)
	cluster.Kill(2)
	b.shows("shards", `Shard 0.*Server 2\s+down.*Shard 1.*Server 2\s+down`)
}
