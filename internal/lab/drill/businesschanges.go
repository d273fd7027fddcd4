package drill

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/warehouse"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

func (d *day) changesCommand(ctx context.Context, how ...string) *exec.Cmd {
	args := []string{"changes", "--from", d.cluster.Config.Backups.Address, "--append", d.changes, "--scratch", filepath.Dir(d.changes)}
	return exec.CommandContext(ctx, d.cluster.Binary, append(args, how...)...)
}

// followChanges kills the reader of the stream, if there is one, and starts another on the same file.
func (d *day) followChanges() {
	if d.killReader == nil {
		d.changes = filepath.Join(d.backupFolder(), "changes.jsonl")
		d.awaitPoint(time.Time{})
	} else {
		d.killReader()
	}
	cmd := d.changesCommand(d.ctx, "--follow")
	var complaint bytes.Buffer
	cmd.Stderr = &complaint
	d.must(cmd.Start())
	kill := sync.OnceFunc(func() {
		_ = cmd.Process.Kill() // Wait says if it had ended already
		if err := cmd.Wait(); cmd.ProcessState.Exited() {
			d.violate("tollgate changes ended by itself, with %v: %s", err, &complaint)
		}
	})
	d.killReader = kill
	d.cleanups = append(d.cleanups, func() error { kill(); return nil })
}

// rebuildFromChanges holds the stream alone to every balance and position, to the books and, unless it is zero, to a count of all commits.
func (d *day) rebuildFromChanges(committed int) {
	ctx, cancel := context.WithTimeout(d.ctx, 3*patience)
	defer cancel()
	d.killReader()
	if said, err := d.changesCommand(ctx, "--through", "now").CombinedOutput(); err != nil {
		d.must(fmt.Errorf("tollgate changes: %w: %s", err, said))
	}
	w := warehouse.New()
	file, err := os.Open(d.changes)
	d.must(err)
	defer file.Close()
	if _, err := io.Copy(w, file); err != nil {
		d.violate("the stream of changes is wrong: %v", err)
		return
	}
	d.followChanges()

	accounts := 0
	for a, err := range d.operator.Accounts(ctx, 0) {
		d.must(err)
		accounts++
		if rebuilt := w.Balances.Of(a.ID); rebuilt.Cmp(a.Balance) != 0 || w.Owners[a.ID] != a.Owner {
			d.mismatch("member %d's account %d has %v, and by the stream member %d has %v there", a.Owner, a.ID, a.Balance, w.Owners[a.ID], rebuilt)
		}
	}
	if accounts != len(w.Owners) {
		d.mismatch("there are %d accounts, and the stream has %d", accounts, len(w.Owners))
	}
	streamed := positions{}
	for p, net := range w.Positions() {
		if p.Period <= d.settled.Load() {
			streamed[position(p)] = net.Int64()
		}
	}
	d.compare(positionsOf(d.settlements...), streamed, "the stream")
	for id, b := range d.committed {
		if l := w.Payments[id.String()]; l == nil || !slices.EqualFunc(l.Posted, b.terms.Legs, sameLeg) || l.Terms.Reference != b.terms.Reference || !bytes.Equal(l.Terms.Details, b.terms.Details) {
			d.mismatch("%s committed as %+v, and the stream has %+v", id, b.terms, l)
		}
	}
	commits, coded := 0, false
	for _, l := range w.Payments {
		commits += min(len(l.Posted), 1)
		coded = coded || l.DeclineCode == unknownOrder
	}
	if !coded {
		d.mismatch("no line of the stream has a bank's decline code")
	}
	if committed != 0 && commits != committed {
		d.mismatch("%d payments committed, and the stream has %d", committed, commits)
	}
	d.checkTermsInFeed(ctx, firstBank, w)
	d.checkTermsInFeed(ctx, firstShop, w)
	d.say("the stream has these lines: %v", w.Kinds)
	d.figure("balances_rebuilt", float64(accounts))
}

func sameLeg(a warehouse.Leg, b client.Leg) bool {
	return a == warehouse.Leg{Account: b.Account, Amount: b.Amount, Currency: b.Currency}
}

// checkTermsInFeed holds a member's feed with terms to the stream, and each of that member's postings in the stream to the feed.
func (d *day) checkTermsInFeed(ctx context.Context, member domain.MemberID, w *warehouse.Warehouse) {
	c, missing := d.connect(identity.Gateway(domain.Terminal(member, accountant))), 0
	for _, l := range w.Payments {
		for _, leg := range l.Posted {
			if w.Owners[leg.Account] == uint32(member) {
				missing++
			}
		}
	}
	for page := (client.Page{More: true}); page.More; {
		var err error
		page, err = c.FeedWithTerms(ctx, page.Cursor)
		d.must(err)
		for _, p := range page.Postings {
			if p.Act != 0 {
				continue
			}
			missing--
			if l := w.Payments[p.Payment.String()]; l == nil || !slices.EqualFunc(l.Terms.Legs, p.Terms.Legs, sameLeg) || l.Terms.Memo != p.Terms.Memo || !bytes.Equal(l.Terms.Details, p.Terms.Details) {
				d.mismatch("member %d's feed gives %s the terms %+v, and the stream has %+v", member, p.Payment, p.Terms, l)
			}
		}
	}
	if missing != 0 {
		d.mismatch("member %d's feed with terms has %d postings fewer than the stream", member, missing)
	}
}
