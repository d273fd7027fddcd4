package cli

import (
	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/internal/base/amount"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

const amountHelp = `Write an amount with a point, as in 20.00. A bare 20 may be euros or cents, so it needs --unit.`

func addUnitFlag(cmd *cobra.Command, unit *amount.Unit) {
	cmd.Flags().Var(unit, "unit", "what every amount counts: 20 is 20.00 EUR in the major unit, and 0.20 EUR in the minor")
	names := []string{string(amount.Major), string(amount.Minor)}
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("unit", cobra.FixedCompletions(names, cobra.ShellCompDirectiveNoFileComp)))
}

func parseAll[T any](texts []string, parse func(string) (T, error)) ([]T, error) {
	var all []T
	for _, text := range texts {
		v, err := parse(text)
		if err != nil {
			return nil, err
		}
		all = append(all, v)
	}
	return all, nil
}

func parseAccount(s string) (uint64, error) {
	return domain.ParseNumber[uint64]("an account's number", s)
}

func parseMember(s string) (uint32, error) { return domain.ParseNumber[uint32]("a member's number", s) }

func parseToken(s string) (uint64, error) { return domain.ParseNumber[uint64]("a token", s) }
