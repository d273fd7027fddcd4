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
		Sending:  func(a *client.Attempt) { a.Mark = w.SentTo(a.Server, self, a.Request) },
		Answered: func(a *client.Attempt) { w.Answered(a.Mark, a.Response) },
		Invited:  func(invitation *pb.Invitation, _ time.Time) { w.Invited(self, invitation) },
		Notified: func(outcome *pb.Payment, _ time.Time) { w.Notified(self, outcome) },
	}
}

// BytesObserver is Observer for a client whose speed is measured. Nothing is decoded for it, so requests are recorded without their tags.
func (w *Writer) BytesObserver(self *pb.Terminal) client.Observer {
	caller := TerminalOf(self)
	return client.Observer{
		OnlyBytes: true,
		Sending:   func(a *client.Attempt) { a.Mark = w.SentEncoded(a.Server, caller, a.RequestBytes) },
		Answered: func(a *client.Attempt) {
			if a.ResponseBytes == nil {
				w.Answered(a.Mark, nil)
			} else {
				w.AnsweredEncoded(a.Mark, a.ResponseBytes)
			}
		},
		InvitedBytes: func(invitation []byte, _ time.Time) { w.Encoded(KindInvitation, caller, invitation) },
		Notified:     w.Observer(self).Notified,
	}
}

// UntimedObserver is Observer for a client that may be frozen, so that a late answer is no fault of its door's.
func (w *Writer) UntimedObserver(self *pb.Terminal) client.Observer {
	observer := w.Observer(self)
	observer.Sending = func(a *client.Attempt) { a.Mark = w.Sent(self, a.Request) }
	return observer
}
