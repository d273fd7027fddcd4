package door

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// spoil returns a body for each field of a message at any depth, in which that field has a value.
func spoil(message protoreflect.MessageDescriptor, value string) (bodies []string) {
	bodies = append(bodies, `{"misspelt":`+value+`}`)
	for i := range message.Fields().Len() {
		f := message.Fields().Get(i)
		bodies = append(bodies, fmt.Sprintf(`{%q:%s}`, f.TextName(), value), fmt.Sprintf(`{%q:%s}`, f.JSONName(), value))
		if f.Message() == nil {
			continue
		}
		for _, inner := range spoil(f.Message(), value) {
			if f.IsList() {
				inner = "[" + inner + "]"
			}
			bodies = append(bodies, fmt.Sprintf(`{%q:%s}`, f.JSONName(), inner))
		}
	}
	return bodies
}

func TestNoCallThatChangesAnythingTakesANullOrAnUnknownKey(t *testing.T) {
	const reads = " Status GetReceipt GetRefunds GetOrder ListHolds GetInviters GetConfinement GetRequirement GetAccount ListAccounts " +
		"Statement Feed GetSettlement Inspect Watch Get Survey ListActs GetBudgets Describe Top "
	for _, service := range services {
		for m := range methodsOf(service) {
			if m.IsStreamingClient() {
				continue
			}
			for _, body := range spoil(m.Input(), "null") {
				refused := readJSON([]byte(body), m.input.New().Interface()) != nil || m.rules.Check([]byte(body)) != nil
				if want := strings.Contains(body, "misspelt") || !strings.Contains(reads, " "+string(m.Name())+" "); refused != want {
					t.Errorf("%s %s: refused is %v", m.Name(), body, refused)
				}
			}
		}
	}
}
