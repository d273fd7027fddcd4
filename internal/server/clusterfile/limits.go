package clusterfile

import (
	"cmp"
	"fmt"
	"math"
	"reflect"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

const (
	// LongestTime is a century. A clock can have that added to it, and not overflow.
	LongestTime = 100 * 365 * 24 * time.Hour
	// mostOfAnything is also the most that an operator can set a budget to.
	mostOfAnything = math.MaxUint32
	// mostSegmentRows keeps a segment of ordinary payments within one upload.
	mostSegmentRows = 10_000_000
)

// checkLimits leaves out each keep_for. Those are only compared with ages, so any is safe, and files of earlier releases have large ones for "for ever".
func (c *Config) checkLimits() error {
	if rows := c.Limits.Shard.SegmentRows; rows > mostSegmentRows {
		return fmt.Errorf("limits.shard.segment_rows is %d: give at most %d", rows, mostSegmentRows)
	}
	return cmp.Or(
		checkLimit("limits", reflect.ValueOf(c.Limits), mostOfAnything),
		checkTime("repair_after", c.RepairAfter),
		checkTime("backups.every", c.Backups.Every))
}

// checkLimit walks the limits, so that a new one cannot be forgotten here. most is for those that are no times.
func checkLimit(name string, limit reflect.Value, most int64) error {
	if limit.CanInt() && limit.Int() <= 0 {
		return fmt.Errorf("%s is %v: make it positive, or leave it out for the default", name, limit)
	}
	switch limit := limit.Interface().(type) {
	case time.Duration:
		return checkTime(name, limit)
	case int:
		if int64(limit) > most {
			return fmt.Errorf("%s is %d: give at most %d", name, limit, most)
		}
		return nil
	case domain.CallerLimits:
		most = math.MaxInt64 // a door caps these itself
	}
	for field, value := range limit.Fields() {
		if err := checkLimit(name+"."+field.Tag.Get("yaml"), value, most); err != nil {
			return err
		}
	}
	return nil
}

func checkTime(name string, t time.Duration) error {
	if t > LongestTime {
		return fmt.Errorf("%s is %v: give at most %.0fh, which is a century", name, t, LongestTime.Hours())
	}
	return nil
}
