package door

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
)

var printedID = regexp.MustCompile(`^(\d{1,10})\.(\d{1,10}):(\d{1,20}):(\d{1,20}):([[:xdigit:]]{32})$`)

// expandID lets a JSON request give the ids of payments as the command line and the clients
// print them, by rewriting each such string as a PaymentId. Any other body is returned as it is.
func expandID(body []byte) ([]byte, error) { return expandFields(body, "id", "terms") }

func expandFields(object []byte, names ...string) ([]byte, error) {
	var fields map[string]json.RawMessage
	if json.Unmarshal(object, &fields) != nil {
		return object, nil
	}
	changed := false
	for _, name := range names {
		expand := expandPrinted
		if name == "terms" {
			expand = func(terms []byte) ([]byte, error) { return expandFields(terms, "refunds", "drawsOn", "draws_on") }
		}
		value, err := expand(fields[name])
		if err != nil {
			return nil, err
		}
		if !bytes.Equal(value, fields[name]) {
			fields[name] = value
			changed = true
		}
	}
	if !changed {
		return object, nil
	}
	if countFields(object) != len(fields) { // the map has kept only the last, so protojson would not see it
		return nil, errors.New("a field is given twice")
	}
	return json.Marshal(fields)
}

func expandPrinted(value []byte) ([]byte, error) {
	var printed string
	if json.Unmarshal(value, &printed) != nil || printed == "" {
		return value, nil
	}
	parts := printedID.FindStringSubmatch(printed)
	if parts == nil {
		return nil, fmt.Errorf("the id %.80q is not PROPOSER:ANCHOR:TIME:KEY", printed)
	}
	key, err := hex.DecodeString(parts[5])
	if err != nil {
		return nil, err
	}
	// The numbers stay strings, which protobuf's JSON allows, and it checks their range.
	proposer := map[string]string{"member": parts[1], "number": parts[2]}
	return json.Marshal(map[string]any{"proposer": proposer, "anchor": parts[3], "time": parts[4], "key": key})
}

// countFields counts the fields of a valid JSON object, repeats included.
func countFields(object []byte) (n int) {
	d := json.NewDecoder(bytes.NewReader(object))
	var value json.RawMessage
	_, err := d.Token() // the brace
	for ; err == nil && d.More(); n++ {
		if _, err = d.Token(); err == nil { // the name
			err = d.Decode(&value)
		}
	}
	return n
}
