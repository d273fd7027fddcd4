package main

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
)

// longestPayroll is about the staff of the largest employers.
const longestPayroll = 200_000

// useFiles opens accounts whose numbers are scattered, as a bank's own are, pays them from a file, and lists them.
func (t *tour) useFiles() {
	const payer, owner, lowest = 1 << 40, 2, 1 << 41
	var accounts, wages bytes.Buffer
	fmt.Fprintf(&accounts, "%d,1,1,%s,1000000000.00\n", payer, currency)
	for line, i := range rand.Perm(int(t.size)) {
		account := lowest + 1000*i + rand.N(999)
		fmt.Fprintf(&accounts, "%d,1,%d,%s,0.00\n", account, owner, currency)
		if line < longestPayroll {
			fmt.Fprintf(&wages, "%d,%d.00,wages %d\n", account, 1+rand.N(4000), line)
		}
	}
	t.command("open from a file", "account", "open", "--file", t.file("accounts.csv", &accounts))
	payroll := []string{"pay", "--as", t.counter.who.String(), "--from", fmt.Sprint(payer), "--file", t.file("wages.csv", &wages)}
	t.command("payroll", payroll...)
	t.command("payroll again", payroll...)

	t.timePages("list accounts", "Go", func(yield func(int, error) bool) {
		for _, err := range t.clients[owner-1].Accounts(t.ctx, 0) {
			if !yield(1, err) {
				return
			}
		}
	})
}

func (t *tour) file(name string, text *bytes.Buffer) (path string) {
	path = t.yard.path(name)
	if t.err == nil {
		t.err = os.WriteFile(path, text.Bytes(), 0o600)
	}
	return path
}
