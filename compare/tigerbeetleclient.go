package main

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"unsafe"

	"github.com/ebitengine/purego"
)

// TigerBeetle's own clients all wrap one C library. This file loads the user's copy of it, as of release 0.17.

type uint128 struct{ low, high uint64 }

type beetleAccount struct {
	id                                                         uint128
	debitsPending, debitsPosted, creditsPending, creditsPosted uint128
	_                                                          [32]byte
	ledger                                                     uint32
	code, flags                                                uint16
	_                                                          uint64
}

type beetleTransfer struct {
	id, debit, credit, amount, pendingID uint128
	_                                    [28]byte
	timeoutSeconds, ledger               uint32
	code, flags                          uint16
	_                                    uint64
}

type beetleResult struct {
	_         uint64
	status, _ uint32
}

type beetlePacket struct {
	client            *beetleClient
	data              unsafe.Pointer
	size              uint32
	_                 uint16
	operation, status uint8
	_                 [64]byte
}

const (
	lookupAccounts, createAccounts, createTransfers = 140, 146, 147
	noOverdraft                                     = 1 << 1
	linked, pending, postPending                    = 1 << 0, 1 << 1, 1 << 2
	created                                         = 1<<32 - 1
)

// A beetleClient has one request under way at a time, as the protocol demands.
type beetleClient struct {
	handle   [4]uint64
	packet   beetlePacket
	submit   func(*[4]uint64, *beetlePacket) int32
	reply    []byte
	answered chan struct{}
}

var beetleCallback = sync.OnceValue(func() uintptr {
	return purego.NewCallback(func(_ uintptr, p *beetlePacket, _ uint64, reply *byte, size uint32) {
		p.client.reply = append(p.client.reply[:0], unsafe.Slice(reply, size)...)
		p.client.answered <- struct{}{}
	})
})

func dialBeetle(y *yard, library, addresses string) (*beetleClient, error) {
	loaded, err := purego.Dlopen(library, purego.RTLD_NOW)
	if err != nil {
		return nil, fmt.Errorf("load TigerBeetle's client: %w", err)
	}
	var (
		c      = &beetleClient{answered: make(chan struct{}, 1)}
		open   func(handle *[4]uint64, cluster *uint128, addresses string, size uint32, context, callback uintptr) int32
		hangUp func(*[4]uint64) int32
	)
	purego.RegisterLibFunc(&open, loaded, "tb_client_init")
	purego.RegisterLibFunc(&c.submit, loaded, "tb_client_submit")
	purego.RegisterLibFunc(&hangUp, loaded, "tb_client_deinit")
	if status := open(&c.handle, &uint128{low: beetleCluster}, addresses, uint32(len(addresses)), 0, beetleCallback()); status != 0 {
		return nil, fmt.Errorf("start TigerBeetle's client: status %d", status)
	}
	y.onClose(func() { hangUp(&c.handle) })
	return c, nil
}

// ask returns results that are good until the client's next request.
func ask[Result, Event any](ctx context.Context, c *beetleClient, operation uint8, events []Event) ([]Result, error) {
	c.packet = beetlePacket{client: c, data: unsafe.Pointer(&events[0]), size: uint32(len(events)) * uint32(unsafe.Sizeof(events[0])), operation: operation}
	defer runtime.KeepAlive(events)
	if status := c.submit(&c.handle, &c.packet); status != 0 {
		return nil, fmt.Errorf("submit: status %d", status)
	}
	select {
	case <-c.answered:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if c.packet.status != 0 {
		return nil, fmt.Errorf("a request failed with status %d", c.packet.status)
	}
	var one Result
	return unsafe.Slice((*Result)(unsafe.Pointer(unsafe.SliceData(c.reply))), len(c.reply)/int(unsafe.Sizeof(one))), nil
}

// create fails unless every event succeeds.
func create[Event any](ctx context.Context, c *beetleClient, operation uint8, events []Event) error {
	results, err := ask[beetleResult](ctx, c, operation, events)
	if err == nil && len(results) != len(events) {
		return fmt.Errorf("%d results for %d events", len(results), len(events))
	}
	for i, r := range results {
		if r.status != created {
			return fmt.Errorf("%+v failed with status %d", events[i], r.status)
		}
	}
	return err
}
