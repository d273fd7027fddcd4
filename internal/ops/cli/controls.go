package cli

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/amount"
)

// controlCommands are the subcommands of account that change its controls.
func controlCommands() []*cobra.Command {
	return []*cobra.Command{
		controlCommand("freeze", "Stop new debits of an account (for operators)",
			"Stop new debits of an account. What is held already may still commit, and credits still arrive.", (*client.Client).Freeze),
		controlCommand("unfreeze", "Allow debits of a frozen account again (for operators)", "", (*client.Client).Unfreeze),
		controlCommand("close", "Stop new credits to an account, and close it once it is empty (for operators)",
			`Stop new credits to an account, and make its floor zero. Credits that are on their way still
arrive. It is closing until its money has been paid out, and then closed for good.`, (*client.Client).CloseAccount),
		controlCommand("reopen", "Call off the closing of an account that has not closed yet (for operators)", "", (*client.Client).Reopen),
		controlCommand("guard", "Keep other members' authorisations from crediting an account",
			`Let a new authorisation credit an account only if its owner or a delegate proposes it, so that no
stranger can keep it from closing for weeks. Anyone can still pay it outright. This is for the owner
and operators. Do not guard an account that takes fees from other members' authorisations.`, (*client.Client).Guard),
		controlCommand("unguard", "Let any member's authorisations credit an account again", "", (*client.Client).Unguard),
		controlCommand("screen", "Insist on voting on every credit to an account",
			`Let a new payment credit an account only if its owner proposes it or, as a whole member, is a voter
or a signer. Have a gateway listen for the member first. This is for the owner and operators.`, (*client.Client).Screen),
		controlCommand("unscreen", "Let payments credit an account without its owner's vote again", "", (*client.Client).Unscreen),
		floorCommand(),
		limitCommand(),
	}
}

func controlCommand(name, short, long string, change func(*client.Client, context.Context, uint64) (client.Account, error)) *cobra.Command {
	return connected(&cobra.Command{
		Use: name + " ACCOUNT", Short: short, Long: long, Example: "  tollgate account " + name + " 7", Args: cobra.ExactArgs(1),
	}, func(r *run) error {
		number, err := parseAccount(r.args[0])
		if err != nil {
			return err
		}
		account, err := change(r.Client, r.ctx, number)
		if err != nil {
			return err
		}
		return r.say(account, "account %d is %s", number, condition(account))
	})
}

func condition(a client.Account) string {
	words := controlsInWords(a)
	if a.Guarded && !a.Closed {
		words += ", and guarded"
	}
	if a.Screened && !a.Closed {
		words += ", and screened"
	}
	return words
}

func controlsInWords(a client.Account) string {
	switch {
	case a.Closed:
		return "closed"
	case a.Closing && a.Frozen:
		return "frozen and closing"
	case a.Closing:
		return "closing"
	case a.Frozen:
		return "frozen"
	}
	return "open"
}

func floorCommand() *cobra.Command {
	var (
		text string
		unit amount.Unit
	)
	cmd := connected(&cobra.Command{
		Use: "floor ACCOUNT --to AMOUNT", Short: "Change the least that may be available in an account (for operators)",
		Example: "  tollgate account floor 7 --to -500.00", Args: cobra.ExactArgs(1),
	}, func(r *run) error {
		account, floor, err := r.accountAndAmount(text, unit)
		if err != nil {
			return err
		}
		account, err = r.SetFloor(r.ctx, account.ID, floor)
		if err != nil {
			return err
		}
		return r.say(account, "account %d has a floor of %s", account.ID, money(account.Floor, account.Currency))
	})
	cmd.Flags().StringVar(&text, "to", "", "the new floor: zero, or a negative `amount` to allow an overdraft")
	addUnitFlag(cmd, &unit)
	_ = cmd.MarkFlagRequired("to") // it fails only for a flag that does not exist
	return cmd
}

func confinementCommand() *cobra.Command {
	return family("confinement", "Limit what one of a member's terminals may do", confineCommand(),
		connected(&cobra.Command{
			Use: "show TERMINAL", Short: "Show what a terminal may not do",
			Example: "  tollgate confinement show 12.3 --as 12.1", Args: cobra.ExactArgs(1),
		}, showConfinement),
		connected(&cobra.Command{
			Use: "lift TERMINAL", Short: "Let a terminal do all that its member may",
			Example: "  tollgate confinement lift 12.3 --as 12.1", Args: cobra.ExactArgs(1),
		}, func(r *run) error { return r.confine(client.Restrictions{}) }))
}

func confineCommand() *cobra.Command {
	var (
		to           client.Restrictions
		accounts     []string
		limit, daily string
		unit         amount.Unit
	)
	cmd := connected(&cobra.Command{
		Use:   "set TERMINAL",
		Short: "Confine a terminal to receiving, to some accounts, or to an amount for each payment or day",
		Long: `Replace a terminal's restrictions. Use an operator's credentials, or those of another terminal of
the same member that is not confined. A confined terminal cannot change delegates, guards, limits, pools or confinements.
` + amountHelp,
		Example: `  tollgate confinement set 12.3 --receive-only --as 12.1
  tollgate confinement set 12.4 --account 7 --limit 50.00 --currency EUR --as 12.1`,
		Args: cobra.ExactArgs(1),
	}, func(r *run) (err error) {
		if err := refuseEmptyBounds(r.cmd); err != nil {
			return err
		}
		if (limit != "" || daily != "") != (to.Currency != "") {
			return errors.New("--currency goes with --limit or --daily-limit: give both")
		}
		to.Accounts, err = parseAll(accounts, parseAccount)
		if err == nil && limit != "" {
			to.Limit, err = amount.Parse(limit, to.Currency, unit)
		}
		if err == nil && daily != "" {
			to.DailyLimit, err = amount.Parse(daily, to.Currency, unit)
		}
		if err == nil && limit != "" && daily != "" && min(to.Limit, to.DailyLimit) == 0 {
			err = errors.New("a limit of zero would be no limit: give at least the smallest unit, or --receive-only")
		}
		if err != nil {
			return err
		}
		if len(inWords(to)) == 0 && to.Currency == "" {
			return errors.New("say what to confine it to: give --receive-only, --account, --limit or --suspend")
		}
		return r.confine(to)
	})
	f := cmd.Flags()
	f.BoolVar(&to.ReceiveOnly, "receive-only", false, "it may sign no debit, and lease no account")
	f.StringSliceVar(&accounts, "account", nil, "an `account` that it may debit and lease; it may use no others")
	f.StringVar(&limit, "limit", "", "the largest `amount` that it may sign for in one payment")
	f.StringVar(&daily, "daily-limit", "", "the largest `amount` that it may take from each --account in a day")
	addUnitFlag(cmd, &unit)
	f.StringVar(&to.Currency, "currency", "", "of the limit; it may sign for no other")
	f.BoolVar(&to.Suspended, "suspend", false, "it may only read, and end what it has begun")
	return cmd
}

// refuseEmptyBounds refuses a flag of "confinement set" that is given with no value, which would lift what it was meant to set.
func refuseEmptyBounds(cmd *cobra.Command) error {
	f := cmd.Flags()
	accounts, _ := f.GetStringSlice("account") // it fails only for a flag that does not exist
	empty := func(name string) bool { return f.Changed(name) && f.Lookup(name).Value.String() == "" }
	if f.Changed("account") && len(accounts) == 0 || empty("limit") || empty("daily-limit") {
		return errors.New("an empty --account, --limit or --daily-limit would restrict nothing: give it a value, or give --receive-only to allow no debit")
	}
	return nil
}

func (r *run) confine(to client.Restrictions) error {
	terminal, err := client.ParseTerminal(r.args[0])
	if err != nil {
		return err
	}
	set, err := r.Loosen(r.ctx, terminal, to) // a flag that is left out is lifted, and one that is empty has been refused
	if err != nil {
		return err
	}
	return r.printConfinement(terminal.String(), set)
}

func showConfinement(r *run) error {
	terminal, err := client.ParseTerminal(r.args[0])
	if err != nil {
		return err
	}
	own, err := r.Confinement(r.ctx, terminal)
	if err != nil {
		return err
	}
	members, err := r.Confinement(r.ctx, client.Terminal{Member: terminal.Member})
	if err != nil {
		return err
	}
	if members.Partial {
		r.note("the last suspension or resumption of member %d did not reach every shard: make it again", terminal.Member)
	} else if members.Suspended {
		r.note("member %d is suspended, and all its terminals with it", terminal.Member)
	}
	own.SilentShards = slices.Compact(slices.Sorted(slices.Values(append(own.SilentShards, members.SilentShards...))))
	return r.printConfinement(terminal.String(), own)
}

func (r *run) noteGaps(c client.Confinement) {
	if c.Partial {
		r.note("the last change did not reach every shard: make it again")
	}
	if len(c.SilentShards) > 0 {
		r.note("these shards did not answer: %s", list(c.SilentShards))
	}
}

func (r *run) printConfinement(terminal string, c client.Confinement) error {
	r.noteGaps(c)
	if words := inWords(c.Restrictions); len(words) > 0 {
		return r.say(c, "%s %s", terminal, strings.Join(words, ", and "))
	}
	return r.say(c, "%s is not confined", terminal)
}

func inWords(to client.Restrictions) (words []string) {
	if to.Suspended {
		words = append(words, "is suspended")
	}
	if to.ReceiveOnly {
		words = append(words, "may only receive")
	}
	if len(to.Accounts) > 0 {
		words = append(words, "may use only these accounts: "+list(to.Accounts))
	}
	if to.Limit != 0 {
		words = append(words, "may sign for at most "+amount.Format(to.Limit, to.Currency)+" "+to.Currency+" in each payment")
	}
	if to.DailyLimit != 0 {
		words = append(words, "may take at most "+money(to.DailyLimit, to.Currency)+" from each account in a day")
	}
	return words
}

func memberCommand() *cobra.Command {
	command := func(name, short, long string, do func(r *run, member uint32) (client.Confinement, error)) *cobra.Command {
		return connected(&cobra.Command{
			Use: name + " MEMBER", Short: short, Long: long, Example: "  tollgate member " + name + " 12", Args: cobra.ExactArgs(1),
		}, func(r *run) error {
			member, err := parseMember(r.args[0])
			if err != nil {
				return err
			}
			c, err := do(r, member)
			if err != nil {
				return err
			}
			r.noteGaps(c)
			if c.Suspended {
				return r.say(c, "member %d is suspended", member)
			}
			return r.say(c, "member %d is not suspended", member)
		})
	}
	suspend := func(suspended bool) func(*run, uint32) (client.Confinement, error) {
		return func(r *run, member uint32) (client.Confinement, error) {
			return r.Confine(r.ctx, client.Terminal{Member: member}, client.Restrictions{Suspended: suspended})
		}
	}
	return family("member", "Suspend a member, or require a fee or a voter of it", requireCommand(), requirementCommand(),
		command("suspend", "Stop a member's terminals, and debits of its accounts",
			`Stop a member's terminals from agreeing to payments, leasing and changing settings, and its accounts
from taking new debits. It can still read, and be paid. What is held already may still commit.`, suspend(true)),
		command("resume", "End a member's suspension", "", suspend(false)),
		command("show", "Say whether a member is suspended", "", func(r *run, member uint32) (client.Confinement, error) {
			return r.Confinement(r.ctx, client.Terminal{Member: member})
		}))
}
