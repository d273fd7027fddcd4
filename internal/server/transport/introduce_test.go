package transport

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func TestServersConnectOnlyOnceTheyHaveBeenIntroduced(t *testing.T) {
	p := newPair(t)
	var agreed atomic.Bool
	one := p.run(1, func(one *Transport) {
		one.Introduce = func(context.Context, domain.MachineID) error {
			if !agreed.Load() {
				return errors.New("they differ")
			}
			return nil
		}
	})
	p.run(2)
	talk := func() {
		one.Write(2, nil, []byte("hello"))
		one.Flush(2)
	}
	p.await(p.logged, "they differ", talk)
	if len(p.packets) > 0 || one.connTo(2) != nil {
		t.Error("they have connected")
	}
	agreed.Store(true)
	p.await(p.packets, "1 says hello", talk)
}

func TestAProtocolThatAnEarlierReleaseLacksIsToldFromOtherFailures(t *testing.T) {
	p := newPair(t)
	one := p.run(1)
	p.run(2, func(two *Transport) { two.AcceptTLS.NextProtos = []string{"earlier"} })
	var err error
	refused := make(chan string, 1)
	p.await(refused, "refused", func() {
		err = one.CallAside(t.Context(), 2, "later", nil)
		if Unspoken(err) {
			offer(refused, "refused")
		}
	})
	p.movedTo.Store(p.listeners[0].Addr().String()) // which is another server
	if err := one.CallAside(t.Context(), 2, "later", nil); err == nil || Unspoken(err) {
		t.Errorf("at the wrong server it fails with %v", err)
	}
}
