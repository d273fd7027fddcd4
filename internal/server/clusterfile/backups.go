package clusterfile

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/localpath"
)

// Backups says where a cluster keeps its backups and ships its logs. With no address it does neither.
type Backups struct {
	// Address is a folder that every server shares, or a bucket, as archive.Open takes it.
	Address string `yaml:"address"`
	// Every is the time between a shard's backups, which bounds how much of its log a restore applies.
	Every time.Duration `yaml:"every,omitempty"`
	// KeepFor is how far back a restore can go.
	KeepFor time.Duration `yaml:"keep_for,omitempty"`
	// Recipients are public keys of age, to which everything is encrypted.
	Recipients []string `yaml:"recipients,omitempty"`
}

// Interval returns Every, or its default.
func (b Backups) Interval() time.Duration { return cmp.Or(b.Every, 6*time.Hour) }

// Retention returns KeepFor, or its default.
func (b Backups) Retention() time.Duration { return cmp.Or(b.KeepFor, 72*time.Hour) }

func (c *Config) checkBackups() error {
	switch b := c.Backups; {
	case b.Address == "" && (b.Every != 0 || b.KeepFor != 0 || len(b.Recipients) > 0):
		return errors.New("backups has no address: give a folder or s3://bucket/prefix")
	case b.Interval() < time.Second || b.Retention() < time.Second:
		return errors.New("backups.every or backups.keep_for is under a second: give a time such as 6h, or leave it out")
	}
	if err := localpath.CheckPlace(c.Backups.Address); err != nil {
		return fmt.Errorf("backups: %w", err)
	}
	return nil
}
