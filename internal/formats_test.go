package internal

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"hash/crc32"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/shipper"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
	"github.com/tollgate-clearing/tollgate/internal/shard/lease"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
)

var rewrite = flag.Bool("rewrite", false, "write testdata/formats instead of checking it")

// unions has the members of each union, in the order of their tags.
var unions = map[reflect.Type][]reflect.Type{
	reflect.TypeFor[call.Request]():   members(call.Requests),
	reflect.TypeFor[call.Answer]():    members(call.Answers),
	reflect.TypeFor[commit.Message](): members(commit.Messages),
	reflect.TypeFor[peer.Message]():   members(peer.Messages),
}

// roots lead, by their fields, to every type that has a Fields method and is in no union.
var roots = []any{node.Replica{}, peer.Letter{}, shipper.Piece{}, store.IndexFormats, store.Stretch{}, history.Manifest{}, peer.Offer{}, peer.Header{}, lease.OwnerRow{}, lease.ValueRow{}, shard.ActNumber(0), shard.ForgottenVersion(0), ledger.FirstDelegates{}, ledger.ControlRow{}, ledger.SettledPeriod{}, ledger.SpanIndex{}, ledger.Purchase{}, ledger.PaidOrder{}, ledger.OrderRow{}, ledger.SpendingRow{}, ledger.References{}, domain.Purpose{}, commit.EndedDraw{}, commit.ListedOrder{}}

// A Fields method both writes and reads, so one with two fields swapped still reads what it
// wrote, and misreads only what other builds wrote. TestFormats pins the bytes instead.
// For each row, entry and packet type, testdata/formats-N has the fields in the order that version N
// writes them, and the encoding of a value that is made from their names.
// A released version's file is never written again. Version 1's lacks the packets, which are no longer spoken,
// and the log's own records, which the folders in lab/released pin.
func TestFormats(t *testing.T) {
	for v := version.First; v <= version.This.Newest; v++ {
		path := fmt.Sprint("testdata/formats-", v)
		lines := formats(t, v)
		if *rewrite && v > version.Released {
			must(t, os.WriteFile(path, []byte(strings.Join(lines, "")), 0o644))
		}
		golden, err := os.ReadFile(path)
		must(t, err)
		recorded := slices.Collect(strings.Lines(string(golden)))
		gone, added := without(recorded, lines), without(lines, recorded)
		remedy := "if that is meant, run: go test ./internal -run Formats -rewrite"
		if v <= version.Released {
			remedy = "it is released, so put the change behind a later version (CONTRIBUTING.md)"
			added = slices.DeleteFunc(added, func(line string) bool { // types may have been added since
				name, _, _ := strings.Cut(line, "{")
				return !strings.Contains(strings.Join(gone, ""), name+"{")
			})
		}
		if len(gone)+len(added) > 0 {
			t.Errorf("version %v has changed; %s\nwas:\n%sis:\n%s", v, remedy, strings.Join(gone, ""), strings.Join(added, ""))
		}
	}
}

// formats has a line for each member of a union, and for each type that has a Fields method.
func formats(t *testing.T, at version.Number) []string {
	found, wanted, lines := map[string]reflect.Type{}, typesWithFields(t), []string{}
	for _, root := range roots {
		collect(reflect.TypeOf(root), found)
	}
	for union, members := range unions {
		for tag, member := range members {
			collect(member, found)
			wanted[member.String()] = true
			lines = append(lines, fmt.Sprintf("%v tag %2d is %v\n", union, tag, member))
		}
	}
	slices.Sort(lines)
	for _, name := range slices.Sorted(maps.Keys(wanted)) {
		if found[name] == nil {
			t.Fatalf("%s has a Fields method, and this test cannot reach it: add it to roots", name)
		}
		lines = append(lines, describe(found[name], at)+"\n")
	}
	return lines
}

// describe finds where each field is written by changing it, and seeing which byte is the first to differ.
func describe(of reflect.Type, at version.Number) string {
	usual, offsets := &sample{at: at}, map[string]int{}
	encoding := usual.encode(of)
	for _, field := range usual.fields {
		changed := (&sample{at: at, change: field}).encode(of)
		if !bytes.Equal(changed, encoding) {
			offsets[field] = commonPrefix(changed, encoding)
		}
	}
	fields := slices.SortedFunc(maps.Keys(offsets), func(a, b string) int { return cmp.Or(offsets[a]-offsets[b], cmp.Compare(a, b)) })
	return fmt.Sprintf("%v{%s} %x", of, strings.Join(fields, " "), encoding)
}

// A sample fills in a value. What a field gets depends only on its name, so moving its declaration changes nothing.
type sample struct {
	at     version.Number
	change string   // the field that gets another value, if any
	fields []string // those filled in, but not the insides of one that has its own Fields method
}

func (s *sample) encode(of reflect.Type) []byte {
	v := reflect.New(of)
	s.fill(v.Elem(), "", "", 0)
	c := codec.Coder{Version: s.at}
	v.Interface().(codec.Value).Fields(&c)
	return c.Buffer()
}

// fill sets v, which is at path. If v is inside a field with its own Fields method, field is that one's path.
func (s *sample) fill(v reflect.Value, path, field string, pointers int) {
	const maxPointers = 2 // live state has cycles
	if field == "" && path != "" && (reflect.PointerTo(v.Type()).Implements(reflect.TypeFor[codec.Value]()) || isLeaf(v)) {
		field = path
		s.fields = append(s.fields, field)
	}
	n, changed := 1+crc32.ChecksumIEEE([]byte(path))%60, field != "" && field == s.change
	if changed {
		n++
	}
	switch kind := v.Kind(); {
	case v.Type() == reflect.TypeFor[version.Number]() && !changed: // an entry's version chooses the encoding of the rest
		v.SetUint(uint64(s.at))
	case kind == reflect.Bool:
		v.SetBool(!changed)
	case v.CanInt():
		v.SetInt(int64(n))
	case v.CanUint():
		v.SetUint(uint64(n))
	case kind == reflect.String:
		v.SetString(fmt.Sprint(n))
	case kind == reflect.Slice, kind == reflect.Array:
		if kind == reflect.Slice {
			v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		}
		for i := range min(v.Len(), 32) {
			s.fill(v.Index(i), fmt.Sprintf("%s[%d]", path, i), field, pointers)
		}
	case kind == reflect.Pointer && pointers < maxPointers:
		v.Set(reflect.New(v.Type().Elem()))
		s.fill(v.Elem(), path, field, pointers+1)
	case unions[v.Type()] != nil:
		member := reflect.New(unions[v.Type()][0])
		s.fill(member.Elem(), path, field, pointers)
		v.Set(member)
	case kind == reflect.Struct && isOurs(v.Type()):
		for f, value := range v.Fields() {
			settable := reflect.NewAt(f.Type, value.Addr().UnsafePointer()).Elem() // even if it is not exported
			s.fill(settable, strings.TrimPrefix(path+"."+f.Name, "."), field, pointers)
		}
	}
}

func isLeaf(v reflect.Value) bool {
	return !slices.Contains([]reflect.Kind{reflect.Struct, reflect.Pointer, reflect.Slice}, v.Kind())
}

func isOurs(t reflect.Type) bool { return strings.Contains(t.PkgPath(), "tollgate/internal/") }

func members[I codec.Value](union *codec.Union[I]) (types []reflect.Type) {
	for _, member := range union.Members() {
		types = append(types, reflect.TypeOf(member).Elem())
	}
	return types
}

// collect finds the types that a type is made of, by name.
func collect(t reflect.Type, found map[string]reflect.Type) {
	if found[t.String()] != nil {
		return
	}
	found[t.String()] = t
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		collect(t.Elem(), found)
	case reflect.Struct:
		for f := range t.Fields() {
			collect(f.Type, found)
		}
	}
}

// typesWithFields reads the source, so that a new type cannot be left out.
func typesWithFields(t *testing.T) map[string]bool {
	names, method := map[string]bool{}, regexp.MustCompile(`(?m)^func \(\w* ?\*(\w+)\) Fields\(\w* ?\*codec\.Coder\)`)
	shallow, _ := filepath.Glob("*/*.go")
	deep, _ := filepath.Glob("*/*/*.go")
	for _, path := range slices.Concat(shallow, deep) {
		source, err := os.ReadFile(path)
		must(t, err)
		for _, match := range method.FindAllSubmatch(source, -1) {
			if !strings.HasSuffix(path, "_test.go") {
				names[filepath.Base(filepath.Dir(path))+"."+string(match[1])] = true
			}
		}
	}
	return names
}

func commonPrefix(a, b []byte) (n int) {
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}

func without(lines, others []string) []string {
	return slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return slices.Contains(others, line) })
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
