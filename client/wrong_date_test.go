package client_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
)

func TestATerminalWhoseDateIsAYearSlowConnects(t *testing.T) {
	withFake(t, func(f *fake) {
		f.config.TLS.Time = func() time.Time { return time.Now().AddDate(-1, 0, 0) }
		f.dial()
	})
}

func TestADateThatIsPastTheServersCertificateIsNamedAsTheCause(t *testing.T) {
	withFake(t, func(f *fake) {
		f.config.TLS.Time = func() time.Time { return time.Now().AddDate(2, 0, 0) }
		_, err := client.Dial(f.within(time.Minute), f.config)
		f.is(err, client.NotPermitted)
		if !strings.Contains(err.Error(), "this machine's date") {
			f.Error(err)
		}
	})
}
