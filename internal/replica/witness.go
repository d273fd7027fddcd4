package replica

import (
	"fmt"

	"github.com/tollgate-clearing/tollgate/internal/rows"
)

// Testimony is how far a replica's disk had come when it last spoke.
type Testimony struct{ Nonce, Serial uint64 }

// A Witness remembers testimony outside the data folder, for as long as the
// machine stays up. A disk that has reached it has forgotten nothing, so a
// process that merely restarts carries on without waiting for anyone.
type Witness interface {
	Read() (Testimony, bool)
	Write(Testimony) error
}

func (r *Replica) testify() {
	if err := r.Witness.Write(Testimony{r.incarnation().Nonce, r.Store.Log.Serial}); err != nil {
		// Going on would leave testimony that an old disk could match.
		panic(rows.Failure{Err: fmt.Errorf("write the witness: %w", err)})
	}
}
