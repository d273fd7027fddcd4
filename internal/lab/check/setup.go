package check

import (
	"cmp"
	"slices"
	"sort"
	"sync"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// setup is what must be known of accounts before any payment is judged. It is
// filled while events are filed, and only read afterwards.
type setup struct {
	mu        sync.Mutex
	runs      []*pb.AccountRun
	delegates map[uint64][]uint32 // every member that may have been made one
	leased    map[uint64]bool     // every account that may have been leased

	controls     map[uint64][]change[*pb.SetControlsRequest]
	confinements map[terminal][]change[*pb.Restrictions]

	origins map[paymentID]*origin // which are filled in as payments are judged
}

func newSetup() setup {
	return setup{delegates: map[uint64][]uint32{}, leased: map[uint64]bool{}, origins: map[paymentID]*origin{},
		controls: map[uint64][]change[*pb.SetControlsRequest]{}, confinements: map[terminal][]change[*pb.Restrictions]{}}
}

func (s *setup) note(e *event) {
	set, leased := e.Request.GetSetDelegates(), e.Request.GetAcquire().GetResource().GetAccount()
	if e.Opened == nil && set == nil && leased == 0 || e.refused() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case e.Opened != nil:
		s.runs = append(s.runs, e.Opened)
	case set != nil:
		s.delegates[set.Account] = append(s.delegates[set.Account], set.Delegates...)
	default:
		s.leased[leased] = true
	}
}

func (s *setup) sort() {
	slices.SortFunc(s.runs, func(a, b *pb.AccountRun) int { return cmp.Compare(a.First, b.First) })
}

// opening returns how an account was opened, or nil if that is not on record.
func (s *setup) opening(account uint64) *pb.AccountRun {
	i := sort.Search(len(s.runs), func(i int) bool { return s.runs[i].First > account }) - 1
	if i < 0 || account-s.runs[i].First >= uint64(s.runs[i].Count) {
		return nil
	}
	return s.runs[i]
}

// stranger reports whether a member certainly never had a right to an account.
func (s *setup) stranger(member uint32, account uint64) bool {
	run := s.opening(account)
	return run != nil && member != run.Owner &&
		!slices.Contains(run.Delegates, member) && !slices.Contains(s.delegates[account], member)
}

// sample returns about n of the opened accounts, evenly spread.
func (s *setup) sample(n uint64) (accounts []uint64) {
	var total, next uint64
	for _, run := range s.runs {
		total += uint64(run.Count)
	}
	for _, run := range s.runs {
		for ; next < uint64(run.Count); next += total/n + 1 {
			accounts = append(accounts, run.First+next)
		}
		next -= uint64(run.Count)
	}
	return accounts
}
