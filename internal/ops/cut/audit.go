package cut

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/amount"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/cutpart"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const (
	// maxExplained bounds the pairs of shards whose disagreement is looked into,
	// since each takes a few more passes over both.
	maxExplained = 4
	// maxBadCopies is how many of a shard's copies in one place may fail before the rest are left unread.
	maxBadCopies = 20
	// maxHoldsSent keeps a request to one coordinator within the door's limit.
	maxHoldsSent = 16 * cutpart.MaxHolds
	// maxCreditedSent does the same for the accounts that a shard is asked for. The rest go in further requests.
	maxCreditedSent = 32 << 10
)

type auditor struct {
	*Cut
	ctx    context.Context
	shards []shard
	// withSealed is whether the sums are of the sealed rows, and not of their tallies.
	withSealed bool

	mu     sync.Mutex
	report AuditReport
	// missed says that some replica did not have the cut.
	missed bool
}

// A shard is what has been learnt from one, a step at a time.
type shard struct {
	id      domain.ShardID
	speaker domain.MachineID // the replica that answers for it
	second  domain.MachineID // one that agrees with it and shares its work, or else the same
	summary *pb.CutSummary
	request *pb.SumCutRequest
	sums    *pb.CutSums
}

// Audit checks that replicas agree, that each balance is the sum of its postings, that
// shards agree on every outcome, and that there is exactly the money that operators are
// on record as having created. What it could not read, the report lists as unchecked.
//
// The rows stay on the servers. Each sums its own cutpart.Part, Audit compares the
// sums, and only where they differ does it ask for more. It reads only the live state,
// which has a shard.Tally of each segment.
func (c *Cut) Audit(ctx context.Context) *AuditReport { return c.audit(ctx, false) }

// AuditFully also has every replica read every segment that it keeps, and reads every copy in the archive,
// and so proves that no sealed row was changed.
func (c *Cut) AuditFully(ctx context.Context) *AuditReport { return c.audit(ctx, true) }

// audit takes a later cut if a replica has missed this one, as it does if it restarts, stands still or is sent a snapshot.
func (c *Cut) audit(ctx context.Context, full bool) *AuditReport {
	const retakes, takeWithin = 2, 10 * time.Second
	a := c.auditOnce(ctx, full)
	for range retakes {
		if !a.missed || c.retake == nil || len(a.report.Differences)+len(a.report.Archive) > 0 {
			break
		}
		taking, cancel := context.WithTimeout(ctx, takeWithin)
		later, err := c.retake(taking)
		cancel()
		if err != nil {
			break // the report says what is unchecked
		}
		later.Progress = c.Progress
		a = later.auditOnce(ctx, full)
		later.Close()
	}
	return &a.report
}

func (c *Cut) auditOnce(ctx context.Context, full bool) *auditor {
	a := &auditor{Cut: c, ctx: ctx, shards: make([]shard, c.Topology.Shards())}
	a.report = AuditReport{Cut: c.Number, Full: full, Shards: len(a.shards), Money: map[string]*Money{}, Differences: []string{}, Unchecked: []string{}}
	for i := range a.shards {
		a.shards[i].id = domain.ShardID(i)
	}
	if a.onEach(a.compareReplicas) && a.onEach(a.summary) && a.onEach(a.sum) {
		if full {
			a.onEach(a.checkSegments)
			a.lookCloser()
		}
		a.onEach(a.checkLosses)
		a.compareLinks()
		a.compareOutcomes()
		a.addUp()
	} else {
		a.report.Unchecked = append(a.report.Unchecked, "money and outcomes, which need every shard")
	}
	slices.Sort(a.report.Differences)
	slices.Sort(a.report.Unchecked)
	slices.Sort(a.report.Archive)
	return a
}

// checkSegments has each replica check its own copy of each segment, and one of them each of the archive's.
func (a *auditor) checkSegments(s *shard) bool {
	replicas, bad := a.Topology.MachinesOf(s.id), map[string]int{}
	for number := uint64(1); number <= s.sums.Segments; number++ {
		a.progress(s.id, "checking segment %d of %d", number, s.sums.Segments)
		answered := make([]domain.MachineID, len(replicas))
		places := make([][]string, len(replicas))
		var group sync.WaitGroup
		for i, id := range replicas {
			group.Go(func() {
				check, err := a.Replica(id, s.id).CheckSegment(a.ctx, &pb.CheckSegmentRequest{Cut: a.Number, Segment: number})
				if a.answered(id, s.id, err) {
					answered[i] = id
					places[i] = check.Places
				}
				if check.GetFinding() != "" {
					a.differ("shard %d: server %d: %s", s.id, id, check.Finding)
				}
			})
		}
		group.Wait()
		// The audit cannot pass now, so one line is enough for a server that fails.
		replicas = slices.DeleteFunc(answered, func(id domain.MachineID) bool { return id == 0 })
		for _, place := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(places...)))) {
			if bad[place] == maxBadCopies {
				continue
			}
			if finding := a.checkCopy(s, replicas, number, place); finding != "" {
				bad[place]++
				if bad[place] == maxBadCopies {
					finding += "; its later copies were not read"
				}
				a.mu.Lock()
				a.report.Archive = append(a.report.Archive, fmt.Sprintf("shard %d: place %s: segment %d: %s", s.id, place, number, finding))
				a.mu.Unlock()
			}
		}
	}
	return true
}

// checkCopy returns what is wrong with a segment's copy in a place. The replicas take turns, and stand in for one that cannot read it.
func (a *auditor) checkCopy(s *shard, replicas []domain.MachineID, number uint64, place string) (finding string) {
	for i := range replicas {
		id := replicas[(number+uint64(i))%uint64(len(replicas))]
		check, err := a.Replica(id, s.id).CheckSegment(a.ctx, &pb.CheckSegmentRequest{Cut: a.Number, Segment: number, Place: place})
		if err == nil {
			return check.Finding
		}
		finding = fmt.Sprintf("no replica can read it; server %d: %v", id, plain(err))
	}
	return finding
}

// lookCloser sums the sealed rows themselves if the tallies do not add up, since a tally cannot say where.
func (a *auditor) lookCloser() {
	wrong := a.unmatchedLegs() != 0 || slices.ContainsFunc(a.shards, func(s shard) bool { return s.sums.FindingCount > 0 })
	if !wrong || !a.tallied() {
		return
	}
	byTallies := slices.Clone(a.shards)
	a.withSealed = true
	if !a.onEach(a.sum) {
		a.shards = byTallies
		a.withSealed = false
	}
}

// tallied reports whether the sums have taken some rows from tallies.
func (a *auditor) tallied() bool {
	return !a.withSealed && slices.ContainsFunc(a.shards, func(s shard) bool { return s.sums.Segments > 0 })
}

// unmatchedLegs is the fingerprint of all committed legs, less that of all their postings.
func (a *auditor) unmatchedLegs() (sum uint64) {
	for _, s := range a.shards {
		sum += s.sums.SealedLegs
		for other := range a.shards {
			sum += s.sums.LegsFor[other] - s.sums.PostingsFrom[other]
		}
	}
	return sum
}

// onEach takes a step on all shards at once, and reports whether all could take it.
func (a *auditor) onEach(step func(*shard) bool) bool {
	done := make([]bool, len(a.shards))
	var group sync.WaitGroup
	for i := range a.shards {
		group.Go(func() { done[i] = step(&a.shards[i]) })
	}
	group.Wait()
	return !slices.Contains(done, false)
}

func (a *auditor) differ(format string, args ...any) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.report.Differences = append(a.report.Differences, fmt.Sprintf(format, args...))
}

// answered reports whether a call succeeded, and notes it if not.
func (a *auditor) answered(server domain.MachineID, shard domain.ShardID, err error) bool {
	if err != nil {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.missed = a.missed || status.Code(err) == codes.NotFound
		a.report.Unchecked = append(a.report.Unchecked, fmt.Sprintf("server %d of shard %d: %v", server, shard, plain(err)))
	}
	return err == nil
}

// compareReplicas compares every row, and picks a speaker from the largest group that agrees.
func (a *auditor) compareReplicas(s *shard) bool {
	a.progress(s.id, "comparing replicas")
	var lists []*list
	var group sync.WaitGroup
	for _, id := range a.Topology.MachinesOf(s.id) {
		l := &list{server: id, shard: s.id, name: fmt.Sprint("server ", id), request: &pb.ChecksumCutRequest{Cut: a.Number, List: pb.CutList_CUT_LIST_ROWS}}
		lists = append(lists, l)
		group.Go(func() { a.rangeChecksums(l, nil) })
	}
	group.Wait()
	lists = slices.DeleteFunc(lists, func(l *list) bool { return l.whole == nil })
	if len(lists) == 0 {
		return false
	}
	agreeing := func(l *list) (n int) {
		for _, other := range lists {
			if l.same(other) {
				n++
			}
		}
		return n
	}
	speaker := slices.MaxFunc(lists, func(l, m *list) int { return agreeing(l) - agreeing(m) })
	for _, l := range lists {
		if l.same(speaker) {
			s.second = l.server
		} else {
			a.differ("shard %d: replicas differ: %s", s.id, a.explain(l, speaker))
		}
	}
	s.speaker = speaker.server

	a.mu.Lock()
	defer a.mu.Unlock()
	a.report.Replicas += len(lists)
	return true
}

func (a *auditor) summary(s *shard) bool {
	var err error
	s.summary, err = a.Replica(s.speaker, s.id).SummariseCut(a.ctx, &pb.SummariseCutRequest{Cut: a.Number})
	if err == nil && len(s.summary.Links) != len(a.shards) {
		err = errors.New("a shard split while the cut was being taken: audit again")
	}
	return a.answered(s.speaker, s.id, err)
}

func (a *auditor) sum(s *shard) bool {
	a.progress(s.id, "adding up")
	s.request = &pb.SumCutRequest{Cut: a.Number, WithSealed: a.withSealed}
	for i := range a.shards {
		summary := a.shards[i].summary
		s.request.Delivered = append(s.request.Delivered, summary.Links[s.id].Applied)
		for _, hold := range summary.Holds {
			var id domain.PaymentID
			if codec.Decode(hold.Payment, &id) == nil && a.Topology.ShardOfAccount(id.Anchor) == s.id && len(s.request.Holds) < maxHoldsSent {
				s.request.Holds = append(s.request.Holds, hold)
			}
		}
	}
	ask := func(server domain.MachineID, request *pb.SumCutRequest) *pb.CutSums {
		sums, err := a.Replica(server, s.id).SumCut(a.ctx, request)
		a.answered(server, s.id, err)
		return sums
	}
	var payments *pb.CutSums
	var group sync.WaitGroup
	group.Go(func() { payments = ask(s.second, s.request) })
	s.sums = ask(s.speaker, &pb.SumCutRequest{Cut: a.Number, Delivered: s.request.Delivered, WithSealed: a.withSealed, Ledger: true})
	group.Wait()
	if s.sums == nil || payments == nil {
		return false
	}
	payments.FindingCount += s.sums.FindingCount // the only field that both have, other than lists
	proto.Merge(s.sums, payments)
	return true
}

// checkLosses sees that a shard knows of no loss, and has every account that payments count on. With compareLinks, that is what a backup checks.
func (a *auditor) checkLosses(s *shard) bool {
	if s.summary.Forgotten {
		a.differ("shard %d has lost confirmed data", s.id)
	}
	var credited []*pb.CreditedAccount
	for i := range a.shards {
		for _, c := range a.shards[i].summary.Credited {
			if a.Topology.ShardOfAccount(domain.AccountID(c.Account)) == s.id {
				credited = append(credited, c)
			}
		}
	}
	for some := range slices.Chunk(credited, maxCreditedSent) {
		lost, err := a.Replica(s.speaker, s.id).SumCut(a.ctx, &pb.SumCutRequest{Cut: a.Number, Delivered: s.request.Delivered, Credited: some})
		if !a.answered(s.speaker, s.id, err) {
			return false
		}
		s.sums.Findings = append(s.sums.Findings, lost.Findings...)
		s.sums.FindingCount += lost.FindingCount
	}
	return true
}

func (a *auditor) compareLinks() {
	for _, from := range a.shards {
		for _, to := range a.shards {
			sent, applied := from.summary.Links[to.id], to.summary.Links[from.id].Applied
			if applied < sent.Acknowledged || applied > sent.Queued {
				a.differ("shard %d has applied %d messages from shard %d, which has sent %d and seen %d acknowledged",
					to.id, applied, from.id, sent.Queued, sent.Acknowledged)
			} else if sums := from.sums.SentSums; len(sums) != len(a.shards) || sums[to.id] != to.summary.Links[from.id].AppliedSum {
				a.differ("the %d messages that shard %d has applied from shard %d are not those that it has sent", applied, to.id, from.id)
			}
		}
	}
}

// unmatchedByFounders is unmatchedLegs for each pair of founders, with their descendants. No smaller
// groups need agree, since a segment that was begun before a split counts wholly on the parent.
func (a *auditor) unmatchedByFounders() map[[2]domain.ShardID]uint64 {
	unmatched := map[[2]domain.ShardID]uint64{}
	for _, from := range a.shards {
		for _, to := range a.shards {
			unmatched[a.founders(from.id, to.id)] += from.sums.LegsFor[to.id] - to.sums.PostingsFrom[from.id]
		}
	}
	return unmatched
}

func (a *auditor) founders(from, to domain.ShardID) [2]domain.ShardID {
	first := a.Topology.Sharding()
	first.Count = first.Founded
	return [2]domain.ShardID{first.Forebear(from), first.Forebear(to)}
}

// compareOutcomes sees that what each coordinator has committed is exactly what each shard has posted.
func (a *auditor) compareOutcomes() {
	if a.tallied() {
		if a.unmatchedLegs() != 0 {
			a.differ("the shards' postings are not what was committed")
		}
		return
	}
	explained, unmatched := 0, a.unmatchedByFounders()
	for _, from := range a.shards {
		for _, to := range a.shards {
			if from.sums.LegsFor[to.id] == to.sums.PostingsFrom[from.id] || unmatched[a.founders(from.id, to.id)] == 0 {
				continue
			}
			why := "mend the other differences, and audit again to see how"
			explained++
			if explained <= maxExplained {
				why = a.explain(
					&list{server: from.speaker, shard: from.id, name: "the coordinator", request: &pb.ChecksumCutRequest{
						Cut: a.Number, List: pb.CutList_CUT_LIST_LEGS, Shard: uint32(to.id), Delivered: from.request.Delivered, WithSealed: a.withSealed}},
					&list{server: to.speaker, shard: to.id, name: "the ledger", request: &pb.ChecksumCutRequest{
						Cut: a.Number, List: pb.CutList_CUT_LIST_POSTINGS, Shard: uint32(from.id), WithSealed: a.withSealed}})
			}
			a.differ("shard %d's postings are not what shard %d committed: %s", to.id, from.id, why)
		}
	}
}

func (a *auditor) addUp() {
	r := &a.report
	for _, s := range a.shards {
		for _, finding := range s.sums.Findings {
			a.differ("shard %d: %s", s.id, finding)
		}
		if more := s.sums.FindingCount - uint64(len(s.sums.Findings)); more > 0 {
			a.differ("shard %d: %d further things are wrong", s.id, more)
		}
		if s.sums.Segments > 0 {
			r.Chains = append(r.Chains, Chain{s.id, s.sums.Segments, fmt.Sprintf("%x", s.sums.Chain)})
		}
		r.Accounts += s.sums.Accounts
		r.Postings += s.sums.Postings
		r.Payments += s.sums.Payments
		r.Committed += s.sums.Committed
		for _, m := range s.sums.Money {
			if r.Money[m.Currency] == nil {
				r.Money[m.Currency] = newMoney()
			}
			r.Money[m.Currency].add(m)
		}
	}
	for currency, m := range r.Money {
		if now := new(big.Int).Add(m.Balances, m.OnItsWay); now.Cmp(m.Opening) != 0 {
			a.differ("%s is not conserved: accounts were opened with %s, and there is now %s",
				currency, amount.Format(m.Opening, currency), amount.Format(now, currency))
		}
	}
}
