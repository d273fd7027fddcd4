package exactname

import "testing"

func TestOnlyTheExactNameIsTaken(t *testing.T) {
	const format = "%c-%08d.rows"
	var table byte
	var number uint64
	if !Scan("j-00000012.rows", format, &table, &number) || table != 'j' || number != 12 {
		t.Errorf("the name itself was read as %c and %d", table, number)
	}
	if !Scan("j-123456789.rows", format, &table, &number) {
		t.Error("a number that has outgrown its padding was not taken")
	}
	for _, name := range []string{"j-00000012.rows.sha256", "j-00000012.rows~", "j-12.rows", "j- 0000012.rows", "j-00000012", ""} {
		if Scan(name, format, &table, &number) {
			t.Errorf("%q was taken", name)
		}
	}
}
