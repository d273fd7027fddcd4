package wire

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// JSONRules say what one kind of request must not have, though protobuf's JSON allows it. That refuses an unknown key by itself.
type JSONRules struct {
	amounts map[string]bool // by their JSON names
	// onlyReads is set if the request changes nothing, so that a null in it can do no harm.
	onlyReads bool
}

// reading matches the requests that change nothing. A new one is taken to change something, unless its name says otherwise.
var reading = regexp.MustCompile(`^((Get|List)\w*|Status|Statement|Feed|Inspect|Watch|Survey|Describe|Top)Request$`)

// RulesFor finds a request's amounts. Those are its signed 64-bit fields at any depth, apart from times, so a new one cannot be forgotten.
func RulesFor(request protoreflect.MessageDescriptor) JSONRules {
	rules := JSONRules{amounts: map[string]bool{}, onlyReads: reading.MatchString(string(request.Name()))}
	rules.addAmounts(request)
	return rules
}

func (rules JSONRules) addAmounts(message protoreflect.MessageDescriptor) {
	for i := range message.Fields().Len() {
		f := message.Fields().Get(i)
		signed := f.Kind() == protoreflect.Int64Kind || f.Kind() == protoreflect.Sint64Kind
		if signed && !strings.HasSuffix(f.TextName(), "_us") {
			rules.amounts[f.TextName()] = true
			rules.amounts[f.JSONName()] = true
		} else if f.Message() != nil {
			rules.addAmounts(f.Message())
		}
	}
}

// Check refuses a request, in valid JSON, with an amount that has a point or an exponent, or with any null if it changes something.
// Protobuf's JSON reads 25.00 as 25, which would pay 25 cents to someone who was meant to get 25 euros.
// It reads null as left out, which would pay a refund or a hold outright, or lift a limit. And a program writes null for what it failed to find.
func (rules JSONRules) Check(body []byte) *domain.Problem {
	tokens := json.NewDecoder(bytes.NewReader(body))
	tokens.UseNumber()
	var name string
	for token, err := tokens.Token(); err == nil; token, err = tokens.Token() {
		if token == nil && !rules.onlyReads {
			code := domain.Malformed
			if rules.amounts[name] {
				code = domain.BadAmount
			}
			return domain.Refuse(code, "%s is null, which may stand for NaN or for a value that was not found: give the value, or leave the field out", name)
		}
		if rules.amounts[name] {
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
