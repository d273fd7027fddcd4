package commit

import (
	"encoding/binary"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

type countingDisk struct {
	rows.Memory
	gets int
}

func (d *countingDisk) Get(key []byte) []byte {
	d.gets++
	return d.Memory.Get(key)
}

func idAt(made time.Duration, n uint64) (id domain.PaymentID) {
	id.Time = domain.IDTime(0).Add(made)
	binary.BigEndian.PutUint64(id.Key[8:], n)
	return id
}

func TestARecentPaymentIsFoundWithoutTheDisk(t *testing.T) {
	disk := &countingDisk{Memory: rows.Memory{}}
	s, now := settled{dirty: rows.NewDirtySet(disk)}, time.Hour
	record := &Record{ID: idAt(now, 1), Yes: 1}
	s.get(record.ID, domain.IDTime(0).Add(now))
	s.put(record)
	s.dirty.Checkpoint(disk)
	s.dirty.Checkpoint(disk)
	if got := s.get(record.ID, domain.IDTime(0).Add(now)); !reflect.DeepEqual(got, record) || disk.gets > 0 {
		t.Errorf("got %+v, after %d reads of the disk", got, disk.gets)
	}
}

// Records are large enough to fill their ranges, and the clock goes both ways.
func TestTheCacheChangesNoAnswer(t *testing.T) {
	random, disk := rand.New(rand.NewPCG(1, 2)), rows.Memory{}
	s, now := settled{dirty: rows.NewDirtySet(disk)}, time.Hour
	want, memo := map[domain.PaymentID]*Record{}, strings.Repeat("m", maxRecordBytes/20)
	for step := range 20_000 {
		if step%500 == 0 {
			now += time.Duration(random.IntN(11)-4) * 2 * time.Second
			s.dirty.Checkpoint(disk)
		}
		id := idAt(now-time.Duration(random.IntN(4))*2*time.Second, random.Uint64N(10))
		if got := s.get(id, domain.IDTime(0).Add(now)); !reflect.DeepEqual(got, want[id]) {
			t.Fatalf("step %d: payment %v is not as it was put", step, id)
		}
		if random.IntN(4) == 0 {
			want[id] = &Record{ID: id, Terms: domain.Terms{Memo: memo[:random.IntN(len(memo))]}}
			s.put(want[id])
		}
	}
}

func TestTheRecordsOfABurstAreLetGo(t *testing.T) {
	const lap = ranges * 256 * time.Millisecond
	s, now := settled{dirty: rows.NewDirtySet(rows.Memory{})}, time.Hour
	for _, count := range []uint64{10_000, 10, 10} {
		now += lap
		s.get(idAt(now, 0), domain.IDTime(0).Add(now))
		for n := range count {
			s.put(&Record{ID: idAt(now, n)})
		}
	}
	if r := s.recent[rangeOf(idAt(now, 0))%ranges]; cap(r.records) > 4*len(r.records) {
		t.Errorf("%d bytes are kept for records of %d", cap(r.records), len(r.records))
	}
}

func TestTheNewIDsOfALongPayrollNeedNoDisk(t *testing.T) {
	disk := &countingDisk{Memory: rows.Memory{}}
	s := settled{dirty: rows.NewDirtySet(disk)}
	const lines = maxInRange + 1000
	for _, now := range []time.Duration{time.Hour, time.Hour + time.Second} {
		for n := range uint64(lines) {
			if s.get(idAt(now, n), domain.IDTime(0).Add(now)) != nil || disk.gets > 0 {
				t.Fatalf("line %d was found before it was paid, or took %d reads of the disk", n, disk.gets)
			}
			s.put(&Record{ID: idAt(now, n)})
		}
	}
	kept := 0
	for i := range s.recent {
		kept += s.recent[i].fingerprints.Len()
	}
	if kept != lines {
		t.Errorf("%d ids are in memory, and the last payroll had %d", kept, lines)
	}
	s.dirty.Checkpoint(disk)
	for _, made := range []time.Duration{time.Hour, time.Hour + time.Second} {
		for _, n := range []uint64{0, maxInRange - 1, maxInRange, lines - 1} {
			if s.get(idAt(made, n), domain.IDTime(0).Add(time.Hour+time.Second)) == nil {
				t.Errorf("line %d of the payroll of %v is not found", n, made)
			}
		}
	}
}
