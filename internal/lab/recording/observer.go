package recording

import (
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// Observer returns the hooks that make a client record all that it sends and
// receives. Self is the terminal that the client's certificate names.
func (w *Writer) Observer(self *pb.Terminal) client.Observer {
	return client.Observer{
		Sending:  func(a *client.Attempt) { a.Mark = w.Sent(self, a.Request) },
		Answered: func(a *client.Attempt) { w.Answered(a.Mark, a.Response) },
		Invited:  func(invitation *pb.Invitation, _ time.Time) { w.Invited(self, invitation) },
		Notified: func(outcome *pb.Payment, _ time.Time) { w.Notified(self, outcome) },
	}
}
