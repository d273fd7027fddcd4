package cli

import "testing"

// The client takes the zero time for an open end.
func TestADateThatIsGivenIsNeverTakenForNone(t *testing.T) {
	for _, text := range []string{"0001-01-01", "0001-01-01T00:00:00Z", "0001-01-01T01:00:00+01:00"} {
		if date, err := parseDate(text); err != nil || date.IsZero() || date.Year() != 1 {
			t.Errorf("%s is read as %v, %v", text, date, err)
		}
	}
}
