package clusterfile

import (
	"math"
	"reflect"
	"strings"
	"testing"
	"time"
)

func TestEveryLimitButACallersHasAMaximum(t *testing.T) {
	c, err := parse([]byte(twoShards))
	if err != nil {
		t.Fatal(err)
	}
	c.Backups.Address = "/backups"
	c.Archive.KeepFor = math.MaxInt64 // these may be for ever
	c.Backups.KeepFor = math.MaxInt64
	limits := map[string]reflect.Value{}
	for name, setting := range map[string]*time.Duration{"repair_after": &c.RepairAfter, "backups.every": &c.Backups.Every} {
		limits[name] = reflect.ValueOf(setting).Elem()
	}
	for group, fields := range reflect.ValueOf(&c.Limits).Elem().Fields() {
		for field, limit := range fields.Fields() {
			limits["limits."+group.Tag.Get("yaml")+"."+field.Tag.Get("yaml")] = limit
		}
	}
	for name, limit := range limits {
		usual := limit.Int()
		limit.SetInt(math.MaxInt64)
		err := c.Check()
		refused := err != nil && strings.HasPrefix(err.Error(), name+" is ") && strings.Contains(err.Error(), "give at most")
		if callers := strings.HasPrefix(name, "limits.terminal.") || strings.HasPrefix(name, "limits.gateway."); callers && err != nil || !callers && !refused {
			t.Errorf("the largest %s gives %v", name, err)
		}
		if limit.Type() == reflect.TypeFor[time.Duration]() {
			limit.SetInt(int64(876000 * time.Hour))
			if err := c.Check(); err != nil {
				t.Errorf("a century for %s gives %v", name, err)
			}
		}
		limit.SetInt(usual)
	}
}
