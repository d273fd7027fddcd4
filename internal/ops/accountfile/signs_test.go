package accountfile

import (
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/amount"
)

func TestAHeadingOfMoneyWithAnUnknownSignIsRefused(t *testing.T) {
	for _, sign := range []string{"%", "％", "٪", "﹪", "؉", "‰", "⁒", "°", "#", "@", "^", "†", "™", "×"} {
		if got := paid("Account,Amount ("+sign+")\n100,1.00", amount.Notation{}); !strings.Contains(got, "is not understood") {
			t.Errorf("%s gives %s", sign, got)
		}
	}
	for _, heading := range []string{"Amount (€)", "Amount [EUR]:", "Amount*", "amount_eur", "Amount / €", "Amount – EUR", "Amount\u00a0(€)"} {
		if got := paid("Account #,"+heading+"\n100,1.00", amount.Notation{}); got != "100:100:" {
			t.Errorf("%s gives %s", heading, got)
		}
	}
}
