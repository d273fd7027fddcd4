package wire

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// JSONAmounts has the JSON names of the amounts in one kind of request.
type JSONAmounts map[string]bool

// AmountsIn finds a request's amounts. Those are its signed 64-bit fields at any depth, apart from times, so a new one cannot be forgotten.
func AmountsIn(request protoreflect.MessageDescriptor) JSONAmounts {
	names := JSONAmounts{}
	names.add(request)
	return names
}

func (names JSONAmounts) add(message protoreflect.MessageDescriptor) {
	for i := range message.Fields().Len() {
		f := message.Fields().Get(i)
		signed := f.Kind() == protoreflect.Int64Kind || f.Kind() == protoreflect.Sint64Kind
		if signed && !strings.HasSuffix(f.TextName(), "_us") {
			names[f.TextName()] = true
			names[f.JSONName()] = true
		} else if f.Message() != nil {
			names.add(f.Message())
		}
	}
}

// bindingTimes change what a payment does. Without them it is paid outright, or pays its order again.
var bindingTimes = []string{"capture_within_ms", "captureWithinMs", "once_within_ms", "onceWithinMs"}

// Check refuses a request, in valid JSON, with an amount that has a point or an exponent, or with null for an amount or a binding time.
// Protobuf's JSON reads 25.00 as 25, which would pay 25 cents to someone who was meant to get 25 euros.
// It reads null as left out, which would capture a whole hold or lift a limit, and JavaScript writes NaN as null.
func (names JSONAmounts) Check(body []byte) *domain.Problem {
	tokens := json.NewDecoder(bytes.NewReader(body))
	tokens.UseNumber()
	var name string
	for token, err := tokens.Token(); err == nil; token, err = tokens.Token() {
		if token == nil && slices.Contains(bindingTimes, name) {
			return domain.Refuse(domain.Malformed, "%s is null, which may stand for NaN: write a whole number, or leave the field out", name)
		}
		if names[name] {
			if token == nil {
				return domain.Refuse(domain.BadAmount, "%s is null, which may stand for NaN: write a whole number, or leave the field out", name)
			}
			// A memo may say "amount" too, but a name follows that, and a name begins with a letter.
			if text := fmt.Sprint(token); strings.IndexAny(text, "-0123456789") == 0 && strings.ContainsAny(text, ".eE") {
				return domain.Refuse(domain.BadAmount, "%s is %.40s: write a whole number with no point or exponent, "+
					"and count money in its smallest unit, so that 25.00 EUR is 2500 and 0.25 EUR is 25", name, text)
			}
		}
		name, _ = token.(string)
	}
	return nil
}
