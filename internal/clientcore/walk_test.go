package clientcore

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
)

// A walk is a script of random events, which reach corners that nobody would write down.
type walk struct {
	player
	random *rand.Rand
}

func (w *walk) do(format string, args ...any) {
	line := fmt.Sprintf(format, args...)
	w.text.WriteString(line + "\n")
	w.play(strings.Fields(line))
}

func (w *walk) oneOf(choices ...string) string { return choices[w.random.IntN(len(choices))] }

func (w *walk) hints() string {
	return w.oneOf("", "", "", "", "", "", "window=2", "behind=400", "recall", "missing=1", "missing=1 instead=s3,s4", "missing=0 instead=s1,s2", "missing=0,1 cut_off")
}

func (w *walk) step(n int) {
	address := w.oneOf("s1", "s2", "s3", "s4", "s5")
	s, name := w.streams[address], w.oneOf(append(slices.Sorted(maps.Keys(w.attempts)), "")...)
	standbys := map[bool]string{true: "standbys=3,4", false: "standbys=1,2"}[address < "s3"]
	switch kind := w.random.IntN(16); {
	case kind == 0:
		w.do("call c%d %s %s", n, w.oneOf("pay", "pay follows", "vote follows", "status", "await", "acquire"), w.oneOf("", "", "patience=1000"))
	case kind == 1:
		w.do("%s %s", w.oneOf("wait", "wait", "idle", "stall"), w.oneOf("0", "10", "100", "300", "1000", "4000"))
	case kind == 2 && n%16 == 0:
		w.do("%s", w.oneOf("random 0", "random 0.5", "random 0.75", "idle 100000"))
	case kind < 7 && name != "" && w.calls[name].Ended():
		delete(w.attempts, name)
	case kind < 7 && name != "" && n%16 == 0:
		w.do("cancel %s", name)
	case kind < 7 && name != "":
		w.do("answer %s %s %s", name, w.oneOf("", "", "pending", "pending more", "refused=unavailable hint=1000", "unknown=unavailable", "refused=overloaded",
			"refused=unavailable will_recall", "refused=overloaded hint=400 will_recall"), w.hints())
	case s == nil || s.closed:
	case s.welcome == nil && kind < 10:
		w.do("failed %s %s", address, w.oneOf("", "", "", "", "refused=not_permitted", "refused=revoked"))
	case s.welcome == nil:
		w.do("opened %s %s %s %s", address, standbys, w.oneOf("", "", "", "", "leaders=1,3", "leave", "leave draining"), w.hints())
	case kind == 7 && n%2 == 0:
		w.do("broken %s", address)
	case kind > 12:
		w.do("heard %s %s %s", address, w.oneOf("", "", "", "invited", "invited", "take_over", "check", "leave", "move_to=s2", "move_to=s3", "move_to=s1", "move_to=s4", "servers=s1,s2,s3,s5"), w.hints())
	}
}

// check holds the client to what its drivers count on.
func (w *walk) check() error {
	c := w.client
	switch {
	case c.second != nil && (c.first == nil || c.first == c.second):
		return fmt.Errorf("the second stream has no first")
	case len(c.opening()) > 2:
		return fmt.Errorf("%d streams are being opened", len(c.opening()))
	case c.first != nil && c.first.StandbyFor != 0:
		return fmt.Errorf("the first stream only stands by")
	}
	for name, call := range w.calls {
		if !call.Ended() && call.state != held && w.wakeAt == never {
			return fmt.Errorf("call %s is under way, and the client will never be woken", name)
		}
		if call.state == held && c.first == nil && w.wakeAt == never && !c.Dialling() {
			return fmt.Errorf("call %s is held, and no server is looked for", name)
		}
	}
	return nil
}

func runWalk(t *testing.T, seed uint64) string {
	w := &walk{random: rand.New(rand.NewPCG(seed, 0))}
	w.do("client servers=%s %s %s", w.oneOf("s1", "s1,s3", "s1,s3 only_these", "s2,s4 first=s2"), w.oneOf("", "listens", "listens standby", "listens standby"), w.oneOf("", "keeps_time"))
	w.do("connect")
	for n := range 600 {
		w.step(n)
		if err := w.check(); err != nil {
			t.Fatalf("%s\nseed %d: %v", &w.text, seed, err)
		}
	}
	w.do("close")
	for name, call := range w.calls {
		if !call.Ended() || strings.Count(w.text.String(), " done "+name+" ") != 1 {
			t.Fatalf("%s\nseed %d: call %s did not end once", &w.text, seed, name)
		}
	}
	return w.text.String()
}

func TestNoCallHangsOrEndsTwiceWhateverHappens(t *testing.T) {
	for seed := range uint64(500) {
		runWalk(t, seed)
	}
}

// Other clients play the recorded walks, and so are held to this one.
func TestTheRecordedWalksAreThisClients(t *testing.T) {
	const path = "testdata/walks.txt.gz"
	var walks string
	for seed := range uint64(60) {
		walks += runWalk(t, seed)
	}
	if *rewrite {
		var packed bytes.Buffer
		w := gzip.NewWriter(&packed)
		must(io.WriteString(w, walks))
		must(0, w.Close())
		must(0, os.WriteFile(path, packed.Bytes(), 0o644))
	}
	if recorded := must(io.ReadAll(must(gzip.NewReader(bytes.NewReader(must(os.ReadFile(path))))))); string(recorded) != walks {
		t.Errorf("%s is out of date: run this with -rewrite, and mend the other clients", path)
	}
}
