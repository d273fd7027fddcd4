package netpoll

import "time"

// What has lain unread for LongWait goes ahead of the shares, for up to half of the reading time. Otherwise: the poller is
// a little behind; one owner's gateway has much to say; all the delay falls on that owner, whose calls lie unread for seconds.
const LongWait = 500 * time.Millisecond

// A Share is the reading time of the connections that have one owner. While more wait than a pass
// can read, the owner that has had least goes first. So an owner gains nothing by having many,
// except in the time that is kept for connections which have waited long: at most half.
// Its zero value is ready, and only the poller looks inside.
type Share struct {
	used    time.Duration
	longest time.Duration // scratch space, which is zero between uses
}
