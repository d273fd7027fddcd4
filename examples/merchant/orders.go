package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tollgate-clearing/tollgate/client"
)

// An orderBook keeps each order's payment id.
type orderBook interface {
	// idOf returns the id that is stored for an order, after durably storing the fresh one if there is none. Two runs at once get the same id.
	idOf(ctx context.Context, order string, takings int64, fresh client.PaymentID) (client.PaymentID, error)
	// markPaid stores the takings again, since an earlier attempt, which was refused, may have had another price.
	markPaid(ctx context.Context, order string, takings int64) error
}

// A folder is the least that a till needs: a file for each order, with only its id.
type folder string

func (folder) markPaid(context.Context, string, int64) error { return nil }

func (f folder) idOf(_ context.Context, order string, _ int64, fresh client.PaymentID) (client.PaymentID, error) {
	path := filepath.Join(string(f), fmt.Sprintf("%x", sha256.Sum256([]byte(order))))
	if err := storeOnce(path, fresh.String()); err != nil {
		return client.PaymentID{}, fmt.Errorf("store the id of %s: %w", order, err)
	}
	stored, err := os.ReadFile(path)
	if err != nil {
		return client.PaymentID{}, err
	}
	return client.ParsePaymentID(string(stored))
}

// storeOnce writes a whole file unless it exists. Either way, the file will then survive a loss of power.
func storeOnce(path, text string) error {
	folder := filepath.Dir(path)
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return err
	}
	draft, err := os.CreateTemp(folder, "draft")
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(draft.Name()) }() // one that is left does no harm
	_, err = draft.WriteString(text)
	if err := errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return err
	}
	if err := os.Link(draft.Name(), path); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return errors.Join(syncFolder(folder), syncFolder(filepath.Dir(folder)))
}

func syncFolder(path string) error {
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
