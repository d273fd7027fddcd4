package clientcore

import (
	"flag"
	"fmt"
	"go/build"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

var rewrite = flag.Bool("rewrite", false, "replace the scripts' expected effects with the actual ones")

// TestScripts runs the files in testdata, whose README.md describes them.
func TestScripts(t *testing.T) {
	paths, _ := filepath.Glob("testdata/*.txt")
	if len(paths) == 0 {
		t.Fatal("there are no scripts")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			want := string(must(os.ReadFile(path)))
			got := runScript(want)
			if *rewrite {
				if err := os.WriteFile(path, []byte(got), 0o644); err != nil {
					t.Fatal(err)
				}
				return
			}
			gotLines := strings.Split(got+"(the end)", "\n")
			for i, line := range strings.Split(want+"(the end)", "\n") {
				if gotLines[i] != line {
					t.Fatalf("%s:%d: got %q, want %q", path, i+1, gotLines[i], line)
				}
			}
		})
	}
}

// A terminal's program should not carry the servers' code, nor depend on how they place accounts.
func TestClientsImportNothingOfTheServers(t *testing.T) {
	for _, dir := range []string{".", "../../client"} {
		for _, path := range must(build.ImportDir(dir, 0)).Imports {
			_, inner, ours := strings.Cut(path, "tollgate-clearing/tollgate/")
			if ours && inner != "internal/clientcore" && !strings.HasPrefix(inner, "proto/") {
				t.Errorf("%s imports %s", dir, path)
			}
		}
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A player is the driver that a script describes.
type player struct {
	client      *Client
	now, wakeAt Time
	random      float64
	streams     map[string]*Stream // the newest to each address
	calls       map[string]*Call
	attempts    map[string]attempt // each call's latest
	text        strings.Builder
	idling      bool
	pinged      []*Stream // while idling, and not yet answered
}

type attempt struct {
	stream *Stream
	tag    uint64
}

// runScript returns the script with the effects that each event really had.
func runScript(script string) string {
	var p player
	for line := range strings.Lines(script) {
		if strings.HasPrefix(line, ">") {
			continue
		}
		p.text.WriteString(line)
		words := strings.Fields(line)
		if len(words) > 0 && words[0] != "#" {
			p.play(words)
		}
	}
	return p.text.String()
}

// options are the words of an event: "name=value", or "name" alone.
type options map[string]string

func (o options) has(name string) bool {
	_, ok := o[name]
	return ok
}

func (o options) number(name string) uint64 {
	if !o.has(name) {
		return 0
	}
	return must(strconv.ParseUint(o[name], 10, 64))
}

func (o options) numbers(name string) (numbers []uint32) {
	for word := range strings.FieldsFuncSeq(o[name], func(r rune) bool { return r == ',' }) {
		numbers = append(numbers, uint32(must(strconv.Atoi(word))))
	}
	return numbers
}

func (o options) problem() *pb.Problem {
	code, fate := o["refused"], pb.Fate_FATE_REFUSED
	if o.has("unknown") {
		code, fate = o["unknown"], pb.Fate_FATE_UNKNOWN
	}
	if code == "" {
		return nil
	}
	number, ok := pb.Code_value["CODE_"+strings.ToUpper(code)]
	if !ok {
		panic("no such code: " + code)
	}
	return &pb.Problem{Fate: fate, Code: pb.Code(number), RetryAfterMs: uint32(o.number("hint")), FromShard: o.has("from_shard"),
		WillRecall: o.has("will_recall"), Current: o.number("current")}
}

func (o options) words(name string) []string {
	return strings.Fields(strings.ReplaceAll(o[name], ",", " "))
}

func (o options) batch(address string) Batch {
	b := Batch{Window: uint32(o.number("window")), BehindMs: uint32(o.number("behind")),
		Leave: o.has("leave"), TakeOver: o.has("take_over"), Check: o.has("check"), Recall: o.has("recall"), MoveTo: o["move_to"], Invited: o.has("invited")}
	if o.has("missing") {
		b.Reach = &pb.Reach{Missing: o.numbers("missing"), Instead: o.words("instead"), CutOff: o.has("cut_off")}
	}
	if o.has("servers") {
		b.Welcome = o.welcome(address)
	}
	return b
}

func (o options) welcome(address string) *pb.Welcome {
	w := &pb.Welcome{Server: uint32(o.number("server")), Servers: servers, Leaders: o.numbers("leaders"), Standbys: o.numbers("standbys"), Draining: o.has("draining")}
	if !o.has("server") {
		w.Server = uint32(must(strconv.Atoi(address[1:])))
	}
	if o.has("servers") {
		w.Servers = o.words("servers")
	}
	return w
}

func millis(n uint64) time.Duration { return time.Duration(n) * time.Millisecond }

var (
	servers  = []string{"s1", "s2", "s3", "s4"}
	requests = map[string]*pb.Request{
		"pay":            {Body: &pb.Request_Pay{Pay: &pb.PayRequest{}}},
		"fenced_pay":     {Body: &pb.Request_Pay{Pay: &pb.PayRequest{Terms: &pb.Terms{Fences: []*pb.Fence{{}}}}}},
		"vote":           {Body: &pb.Request_Vote{Vote: &pb.VoteRequest{}}},
		"cancel":         {Body: &pb.Request_Cancel{Cancel: &pb.CancelRequest{}}},
		"status":         {Body: &pb.Request_Status{Status: &pb.StatusRequest{}}},
		"explain":        {Body: &pb.Request_Status{Status: &pb.StatusRequest{Detail: true}}},
		"watch":          {Body: &pb.Request_Watch{Watch: &pb.WatchRequest{}}},
		"acquire":        {Body: &pb.Request_Acquire{Acquire: &pb.AcquireRequest{}}},
		"await":          {Body: &pb.Request_Await{Await: &pb.AwaitRequest{}}},
		"renew":          {Body: &pb.Request_Renew{Renew: &pb.RenewRequest{}}},
		"release_token":  {Body: &pb.Request_Release{Release: &pb.ReleaseRequest{Token: 1}}},
		"release_ticket": {Body: &pb.Request_Release{Release: &pb.ReleaseRequest{Ticket: 1}}},
		"put":            {Body: &pb.Request_Put{Put: &pb.PutRequest{}}},
	}
)

func (p *player) play(words []string) {
	o := options{}
	for _, word := range words[1:] {
		name, value, _ := strings.Cut(word, "=")
		o[name] = value
	}
	subject := append(words, "")[1]
	if slices.Contains([]string{"opened", "failed", "heard", "broken"}, words[0]) && p.streams[subject] == nil || words[0] == "answer" && p.attempts[subject].stream == nil {
		p.say("there is no %s", subject)
		return
	}
	switch words[0] {
	case "client":
		p.now, p.wakeAt, p.random = 0, never, 0
		p.streams, p.calls, p.attempts = map[string]*Stream{}, map[string]*Call{}, map[string]attempt{}
		p.client = New(Config{
			Servers: strings.Split(o["servers"], ","), OnlyThese: o.has("only_these"), First: o["first"],
			Listens: o.has("listens"), Standby: o.has("standby"), KeepsTime: o.has("keeps_time"), Epoch: o.number("epoch"),
			Random: func() float64 { return p.random },
		}, p)
	case "random":
		p.random = must(strconv.ParseFloat(subject, 64))
	case "connect":
		p.client.Connect(p.now)
	case "opened":
		batch := o.batch(subject)
		batch.Welcome = o.welcome(subject)
		p.client.Opened(p.now, p.streams[subject], batch)
	case "failed":
		p.client.Failed(p.now, p.streams[subject], o.problem())
	case "heard":
		p.client.Heard(p.now, p.streams[subject], o.batch(subject))
	case "broken":
		p.client.Broken(p.now, p.streams[subject])
	case "call":
		call := &Call{Kind: KindOf(requests[words[2]]), Follows: o.has("follows"), Patience: millis(o.number("patience")), Data: subject}
		p.calls[subject] = call
		if !o.has("once") {
			p.client.Start(p.now, call)
		} else if !p.client.StartOnce(p.now, p.streams[o["once"]], call) {
			p.say("not sent %s", subject)
		}
	case "answer":
		a := p.attempts[subject]
		p.client.Heard(p.now, a.stream, o.batch(subject))
		p.client.Answered(p.now, a.stream, a.tag, Answer{Problem: o.problem(), Pending: o.has("pending"), More: o.has("more")})
	case "cancel":
		p.client.Cancel(p.now, p.calls[subject])
	case "close":
		p.client.Close(p.now)
	case "stall":
		p.now += millis(must(strconv.ParseUint(subject, 10, 64)))
	case "wait", "idle":
		p.idling = words[0] == "idle"
		p.wait(p.now + millis(must(strconv.ParseUint(subject, 10, 64))))
		p.idling = false
	case "asleep":
		p.say("asleep %v", p.wakeAt == never)
	default:
		panic("no such event: " + words[0])
	}
}

func (p *player) wait(until Time) {
	for p.wakeAt <= until {
		p.now, p.wakeAt = max(p.now, p.wakeAt), never
		p.client.Tick(p.now)
		for ; len(p.pinged) > 0; p.pinged = p.pinged[1:] { // an answer may cause another ping
			p.client.Heard(p.now, p.pinged[0], Batch{Reach: p.pinged[0].reach})
		}
	}
	p.now = until
}

func (p *player) say(format string, args ...any) {
	fmt.Fprintf(&p.text, "> %d %s\n", p.now.Milliseconds(), fmt.Sprintf(format, args...))
}

func (p *player) Connect(s *Stream, limit time.Duration) {
	p.streams[s.Address] = s
	if limit != 16*time.Second {
		p.say("limit=%d", limit.Milliseconds())
	}
	switch {
	case s.StandbyFor != 0:
		p.say("connect %s standby_for=%d", s.Address, s.StandbyFor)
	case s.ConnectWithin != 0:
		p.say("connect %s within=%d", s.Address, s.ConnectWithin.Milliseconds())
	default:
		p.say("connect %s", s.Address)
	}
}

func (p *player) Send(s *Stream, tag uint64, call *Call) {
	p.attempts[call.Data.(string)] = attempt{s, tag}
	switch {
	case call.Pending:
		p.say("send %s %s status", call.Data, s.Address)
	case call.Numbered:
		p.say("send %s %s serial=%d", call.Data, s.Address, call.Serial)
	default:
		p.say("send %s %s", call.Data, s.Address)
	}
}

func (p *player) Done(call *Call) {
	code := strings.ToLower(strings.TrimPrefix(call.Problem.GetCode().String(), "CODE_"))
	switch {
	case call.Problem == nil:
		p.say("done %s ok", call.Data)
	case call.Unknown:
		p.say("done %s unknown=%s", call.Data, code)
	default:
		p.say("done %s refused=%s", call.Data, code)
	}
}

func (p *player) Lost(s *Stream, call *Call)                    { p.say("lost %s %s", call.Data, s.Address) }
func (p *player) ResendWithin(s *Stream, longest time.Duration) { s.Data = longest }

func (p *player) KeepAlive(s *Stream, times int) { p.say("keepalive %s times=%d", s.Address, times) }
func (p *player) Close(s *Stream)                { p.say("close %s", s.Address) }
func (p *player) Wake(at Time)                   { p.wakeAt = at }

func (p *player) Ping(s *Stream) {
	if p.idling {
		p.pinged = append(p.pinged, s)
	} else {
		p.say("ping %s", s.Address)
	}
}

func (p *player) Hello(s *Stream) {
	switch {
	case s.StandbyFor != 0:
		p.say("hello %s standby_for=%d", s.Address, s.StandbyFor)
	case s.StandbyAt != 0:
		p.say("hello %s listen standby_at=%d", s.Address, s.StandbyAt)
	default:
		p.say("hello %s listen", s.Address)
	}
}
