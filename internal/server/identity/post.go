package identity

import (
	"crypto/x509"
	"fmt"
	"slices"
)

// A Post is what a server's certificate says of it besides its number. It is in the subject's organisational
// units, and not in the URI, since to a client every server is the same.
type Post struct {
	// DoorOnly is set if the other servers are to believe only what a door says.
	DoorOnly bool
	// Moves is how often the server had been moved. Unlike the cluster file, a certificate goes to one machine alone.
	Moves uint32
}

const doorUnit, movesUnit = "door only", "moves %d"

func (p Post) units() (units []string) {
	if p.DoorOnly {
		units = append(units, doorUnit)
	}
	if p.Moves > 0 {
		units = append(units, fmt.Sprintf(movesUnit, p.Moves))
	}
	return units
}

// PostOf reads a server's certificate.
func PostOf(certificate *x509.Certificate) Post {
	units := certificate.Subject.OrganizationalUnit
	p := Post{DoorOnly: slices.Contains(units, doorUnit)}
	for _, unit := range units {
		_, _ = fmt.Sscanf(unit, movesUnit, &p.Moves) // it fails for the other units
	}
	return p
}

// Posting returns the same authority, issuing for a server with a post.
func (a Authority) Posting(p Post) *Authority {
	a.post = p
	return &a
}

// Post returns that of the server's own certificate.
func (k *Keeper) Post() Post { return k.Current().post }
