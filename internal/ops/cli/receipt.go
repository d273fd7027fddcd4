package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/exactjson"
)

// maxReceipt is far more than any receipt's size. A stranger may have supplied the file.
const maxReceipt = 1 << 20

func receiptCommand() *cobra.Command {
	get := connected(&cobra.Command{
		Use:     "get ID",
		Short:   "Print a signed statement of a payment's outcome and terms",
		Example: "  tollgate receipt get 2.1:7:1799150400000:019b8a2f6c1e7d34a1c05e9f3b7d2468 --as 1.1 > receipt.json",
		Args:    cobra.ExactArgs(1),
	}, func(r *run) error {
		id, err := client.ParsePaymentID(r.args[0])
		if err != nil {
			return err
		}
		receipt, err := r.Receipt(r.ctx, id)
		if err != nil {
			return err
		}
		return unprinted(exactjson.Encode(r.cmd.OutOrStdout(), receipt))
	})
	return family("receipt", "Prove a payment's outcome to someone else", get, verifyReceiptCommand())
}

func verifyReceiptCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify FILE",
		Short: "Check a receipt, without the cluster",
		Long: `Check a receipt against the cluster's public ca.pem, and show what it proves. This calls no server.
It exits with 0 if the payment committed, 3 if it aborted, and 1 if the receipt is not valid.`,
		Example: "  tollgate receipt verify receipt.json --ca ca.pem",
		Args:    cobra.ExactArgs(1),
	}
	p := addPrinter(cmd)
	ca := cmd.Flags().String("ca", "", "the cluster's newest ca.pem `file`")
	cobra.CheckErr(cmd.MarkFlagRequired("ca"))
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		proof, err := verifyReceipt(args[0], *ca)
		if err != nil {
			p.printError(err)
			return err
		}
		if err := p.print(proof, func(w io.Writer) { writeProof(w, proof) }); err != nil {
			return err
		}
		if !proof.Committed() {
			return exit{exitAborted, errors.New("the receipt is genuine, " + provenOfAbort(proof.Detail))}
		}
		return nil
	}
	return cmd
}

// provenOfAbort says no more of a hold than its record knows. One that ended before version 4 does not know of its draws.
func provenOfAbort(detail *client.Detail) string {
	switch {
	case detail.Drawn != 0:
		return "and proves that the hold ended after " + drawn(detail)
	case mayBeHold(detail):
		return "and proves that nothing was paid under this id"
	}
	return "and proves that nothing was paid"
}

func verifyReceipt(path, caPath string) (client.Proof, error) {
	ca, err := os.ReadFile(caPath)
	if err != nil {
		return client.Proof{}, err
	}
	file, err := os.Open(path)
	if err != nil {
		return client.Proof{}, err
	}
	defer file.Close()
	var receipt client.Receipt
	if err := json.NewDecoder(io.LimitReader(file, maxReceipt)).Decode(&receipt); err != nil {
		return client.Proof{}, fmt.Errorf("%w: %s is not what `tollgate receipt get` prints", client.ErrBadReceipt, path)
	}
	return receipt.Verify(ca)
}

func writeProof(w io.Writer, proof client.Proof) {
	terms := proof.Detail.Terms
	if proof.Committed() {
		fmt.Fprintln(w, headline(proof.Payment))
		terms.Legs = proof.Posted
	} else {
		fmt.Fprintf(w, "aborted %s (%s)\n", proof.ID, proof.Reason.String())
	}
	writeTerms(w, terms, proof.NotAsked...)
	if len(proof.NotAsked) > 0 {
		fmt.Fprintf(w, "  not asked\t%s agreed only to the hold, and never saw these terms\n", list(parties(proof.NotAsked)))
	}
	if proof.Detail.Drawn != 0 {
		fmt.Fprintf(w, "  drawn\t%s\n", money(proof.Detail.Drawn, terms.Legs[0].Currency))
	}
	if len(terms.Legs) > 0 {
		fmt.Fprintf(w, "  proposer\t%s\n  decided\t%s\n", terms.Proposer, timestamp(proof.Detail.Decided))
	}
	fmt.Fprintf(w, "  signed\t%s, by server %d of cluster %s\n", timestamp(proof.Signed), proof.Server, proof.Cluster)
	if proof.RetiredAuthority {
		fmt.Fprintln(w, "  authority\tretired since, and had certified this server by then")
	}
}
