package leader

import "testing"

// With quick rounds, this leader would need 3.5 s.
func TestAFullRoomExpiresInTimeThoughRoundsAreSlow(t *testing.T) { expireWithSlowRounds(t, 500_000) }
