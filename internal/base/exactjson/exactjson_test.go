package exactjson

import "testing"

func TestOnlyIntegersThatWouldBeRoundedAreQuoted(t *testing.T) {
	const unchanged = `[0,-1,9007199254740991,-9007199254740991,0.12345678901234567,1e+21,true,"9007199254740993","a\\","\" 9007199254740993"]`
	for text, want := range map[string]string{
		unchanged: unchanged,
		`{"a\\":9007199254740992,"b":[-9007199254740993]}`: `{"a\\":"9007199254740992","b":["-9007199254740993"]}`,
		"36893488147419103232\n":                           "\"36893488147419103232\"\n",
	} {
		if got := string(Quote([]byte(text))); got != want {
			t.Errorf("%s became %s", text, got)
		}
	}
}
