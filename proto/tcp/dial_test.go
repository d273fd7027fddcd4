package tcp

import (
	"context"
	"errors"
	"net"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
)

func TestShortAttemptsGetTheAnswersOfSlowLookUps(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		answers := make(chan string, 1)
		n := names{newest: map[string]*lookUp{}, resolve: func(string) ([]string, error) {
			if ip := <-answers; ip != "" {
				return []string{ip}, nil
			}
			return nil, errors.New("the name server has failed")
		}}
		answer := func(ip string) {
			answers <- ip
			synctest.Wait()
		}
		attempt := func(when, want string) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if ips, err := n.lookUp(ctx, "db1"); strings.Join(ips, " ") != want || (err != nil) != (want == "") {
				t.Errorf("%s: got %v and error %v, want %q", when, ips, err, want)
			}
		}
		answer("")
		attempt("after only a failure", "")
		attempt("during a slow look-up", "")
		attempt("during the same one", "")
		answer("192.0.2.1")
		attempt("during the next", "192.0.2.1")
		answer("")
		answer("")
		attempt("after failures", "192.0.2.1")
		answer("192.0.2.2")
		attempt("after a move", "192.0.2.2")
	})
}

func TestEveryAddressOfANameIsTried(t *testing.T) {
	shorttest.Skip(t)
	shorttest.Skip(t)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	const silent, refusing = "127.0.0.1:1", "127.0.0.1:2" // the dialer plays both, and sends them nothing
	dialer := &net.Dialer{ControlContext: func(ctx context.Context, _, address string, _ syscall.RawConn) error {
		switch address {
		case silent:
			<-ctx.Done()
			return ctx.Err()
		case refusing:
			return syscall.ECONNREFUSED
		}
		return nil
	}}
	conn, err := dialAny(t.Context(), dialer, []string{silent, refusing, l.Addr().String()})
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
	if _, err := dialAny(t.Context(), dialer, []string{refusing, refusing}); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("two refusals gave %v", err)
	}
}
