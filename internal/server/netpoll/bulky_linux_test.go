//go:build !portable

package netpoll

import "testing"

func TestOnlyABulkyConnectionIsReadForMegabytesInOneTurn(t *testing.T) {
	for bulky, want := range map[bool]int{false: 256 << 10, true: 8 << 20} {
		conn := &Conn{Bulky: bulky}
		conn.read.buf = make([]byte, 16<<10)
		w := &watch{Task: Task{poller: &Poller{notifier: new(Notifier)}, rank: Trusted}, conn: conn, readable: true}
		neverEmpty := func(uintptr) bool {
			conn.read.n = len(conn.read.buf)
			return true
		}
		got := 0
		for got <= want && w.read(neverEmpty) == nil {
			got += conn.read.n
		}
		if got != want || !w.due {
			t.Errorf("bulky %v: a turn read %d bytes, want %d; another is due: %v", bulky, got, want, w.due)
		}
	}
}
