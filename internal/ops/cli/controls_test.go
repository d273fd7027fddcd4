package cli

import (
	"strings"
	"testing"
)

func TestConfinementSetRefusesAnEmptyAccountOrLimit(t *testing.T) {
	for flags, refused := range map[string]bool{
		"--account= --limit=5 --currency=EUR":                  true,
		"--account=7 --limit=":                                 true,
		"--account=7 --daily-limit=":                           true,
		"--account=7 --limit=5 --daily-limit=9 --currency=EUR": false,
		"--account=7":    false,
		"--receive-only": false,
	} {
		cmd := confineCommand()
		if err := cmd.ParseFlags(strings.Fields(flags)); err != nil {
			t.Fatal(err)
		}
		if err := refuseEmptyBounds(cmd); (err != nil) != refused {
			t.Errorf("%s: got %v, want refused to be %v", flags, err, refused)
		}
	}
}
