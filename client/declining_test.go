package client

import "testing"

func TestANoKeepsItsCodeForARepeatAndIsCastWithoutAMalformedOne(t *testing.T) {
	for given, want := range map[string]string{"AC04": "AC04", "": "", "too long": "", "\xff": ""} {
		var states voteStates
		q := question{key: voteKey{span: 1}, choice: No}
		states.take(q.key, 0)
		q.code = codeOf(&q, &Ballot{Choice: No, DeclineCode: given})
		states.record(q)
		if got := states.codeOf(q.key); got != want {
			t.Errorf("%q is remembered as %q", given, got)
		}
		states.forget(q.key)
		if len(states.codes) > 0 {
			t.Errorf("%q is never forgotten", given)
		}
	}
	if code := codeOf(new(question), &Ballot{Choice: Yes, DeclineCode: "AC04"}); code != "" {
		t.Errorf("a yes has the code %q, for which it would be refused", code)
	}
}
