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

// expandID lets a JSON request give its payment's id as the command line and the clients
// print it, by rewriting that string as a PaymentId. Any other body is returned as it is.
func expandID(body []byte) ([]byte, error) {
	var fields map[string]json.RawMessage
	var printed string
	if json.Unmarshal(body, &fields) != nil || json.Unmarshal(fields["id"], &printed) != nil || printed == "" {
		return body, nil
	}
	if countFields(body) != len(fields) { // the map has kept only the last, so protojson would not see it
		return nil, errors.New("a field is given twice")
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
	fields["id"], err = json.Marshal(map[string]any{"proposer": proposer, "anchor": parts[3], "time": parts[4], "key": key})
	if err != nil {
		return nil, err
	}
	return json.Marshal(fields)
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
