package backup

import "testing"

func TestABaseBeyondTheLogsIsFoundOnlyForItsLife(t *testing.T) {
	r := newRig(t, t.TempDir())
	r.both(1, 2, 3)
	r.base(0, 5)
	own, err := r.keepers[0].EndOfBases(t.Context(), r.life, r.at(3).Clock)
	r.check(err)
	other, err := r.keepers[0].EndOfBases(t.Context(), r.life+1, r.at(3).Clock)
	r.check(err)
	if own != r.at(5) || other.Entries != 0 {
		t.Errorf("its life ends at %v, and another at %v", own, other)
	}
}
