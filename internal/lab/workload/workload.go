// Package workload turns a YAML description of traffic into a plan: who exists,
// who lies, and what each terminal does when.
//
// A plan is a pure function of the file. Processes that share nothing but the
// file and a start time therefore agree on every payment, vote and think time.
package workload

import (
	"bytes"
	"fmt"
	"os"
	"time"

	"go.yaml.in/yaml/v3"
)

// A Workload is a workload file. Every share is a fraction from 0 to 1.
type Workload struct {
	Seed uint64 `yaml:"seed"`
	// Warmup is traffic before the measured Duration. It is checked, not timed.
	Warmup   time.Duration `yaml:"warmup"`
	Duration time.Duration `yaml:"duration"`
	// Patience is how long a proposal or a read is retried. Zero is for ever.
	Patience time.Duration `yaml:"patience"`
	// GatewayPace is the least time between a gateway's batches. It is part of the wait.
	GatewayPace time.Duration `yaml:"gateway_pace"`
	// KeepAlive is the time between an idle connection's TCP keepalives. The default is the Go client's.
	KeepAlive time.Duration `yaml:"keepalive"`
	// Standby makes each terminal and gateway keep a second connection in reserve, as the Go client does. With it the loss of a site failed
	// no payment, and without it 4% of those of the next 10 s. It is off because it doubles the connections, which took 21 to 25 s to make
	// instead of 13 to 14. Turn it on to measure real terminals, as peak.yaml does, or the loss of servers. journal/standby.md has the runs.
	Standby bool `yaml:"standby"`
	// Previews has voters begin to think when they are shown a preview. That takes up to a round of the log off a payment with voters. It is off because
	// the targets are for default clients. Turn it on to see what a voter would gain. journal/early-invitations.md has the runs.
	Previews bool `yaml:"previews,omitempty"`
	// GRPC makes terminals and gateways use gRPC for their streams, and not frames. It gains nothing, and is off because frames are the
	// clients' default: a commit took the servers 891 to 967 µs instead of 756 to 790. Turn it on to size a cluster for
	// terminals that have only gRPC. journal/terminal-transport.md has the runs.
	GRPC bool `yaml:"grpc"`
	// Impolite is the share of terminals and gateways that ignore the window and every retry hint. It gains nothing, and is zero
	// because both clients are polite. Raise it to try overload at its worst: a storm then kept 0.50 to 0.57 of the
	// sustained rate, instead of 0.80 to 0.85. journal/admission.md has the runs.
	Impolite float64 `yaml:"impolite"`

	Size     Size     `yaml:"size"`
	Payments Payments `yaml:"payments"`
	Voters   Voters   `yaml:"voters"`
	Leases   Leases   `yaml:"leases"`
	Pools    Pools    `yaml:"pools"`
	Reads    Reads    `yaml:"reads"`
	Liars    Liars    `yaml:"liars"`
}

// Size says what exists. Accounts, terminals and gateways are dealt out evenly to the members.
type Size struct {
	// Shards and Replicas shape a fresh cluster. A given cluster keeps its own.
	Shards   int `yaml:"shards"`
	Replicas int `yaml:"replicas"`

	Members int `yaml:"members"`
	// Accounts counts them all: one for fees, the merchants', the businesses' and the personal rest.
	Accounts   int `yaml:"accounts"`
	Merchants  int `yaml:"merchants"`
	Businesses int `yaml:"businesses"`
	Terminals  int `yaml:"terminals"`
	Gateways   int `yaml:"gateways"`
	// FirstAccount is the lowest account number. Each run on a cluster needs accounts of its own.
	FirstAccount int `yaml:"first_account"`
}

// Arrivals is how the gaps between payments are chosen.
type Arrivals string

// The kinds of arrivals.
const (
	Poisson Arrivals = "poisson"
	Even    Arrivals = "even"
)

// Payments describes the main job.
type Payments struct {
	Rate     Rate     `yaml:"rate"`
	Arrivals Arrivals `yaml:"arrivals"`

	// ByGateway is the share of proposers and voters that are gateways.
	ByGateway float64 `yaml:"by_gateway"`
	// ByPayee is the share that the payee's member proposes, so that the payer votes.
	ByPayee float64 `yaml:"by_payee"`
	// FromBusiness is the share of payers that are businesses. The rest are personal, and uniform.
	FromBusiness float64 `yaml:"from_business"`
	TwoPayers    float64 `yaml:"two_payers"`
	WithFee      float64 `yaml:"with_fee"`
	// Unfunded is the share that ask for more than any account has.
	Unfunded float64 `yaml:"unfunded"`

	// The skews are Zipf exponents. Zero is uniform.
	BusinessSkew float64 `yaml:"business_skew"`
	MerchantSkew float64 `yaml:"merchant_skew"`
}

// Voters describes the parties other than the proposer.
type Voters struct {
	// Shares[n] is the share of payments with n voters. Signers always vote, and count among them.
	Shares []float64 `yaml:"shares"`
	Think  Lognormal `yaml:"think"`
	// Decline is the share of honest votes that are no.
	Decline float64       `yaml:"decline"`
	Timeout time.Duration `yaml:"timeout"`
}

// A Lognormal is a distribution of times, cut off at Max.
type Lognormal struct {
	Median time.Duration `yaml:"median"`
	Sigma  float64       `yaml:"sigma"`
	Max    time.Duration `yaml:"max"`
}

// Leases describes payments made under a lease on the first payer, and the terms of every lease.
type Leases struct {
	Payments  float64       `yaml:"payments"`
	TTL       time.Duration `yaml:"ttl"`
	WaitLimit time.Duration `yaml:"wait_limit"`
}

// Pools describes named pools, which terminals of the owning member lease, hold and release.
type Pools struct {
	Rate  Rate      `yaml:"rate"`
	Count int       `yaml:"count"`
	Slots int       `yaml:"slots"`
	Hold  Lognormal `yaml:"hold"`
	// Write is the share of holders that write the pool's value under their token.
	Write float64 `yaml:"write"`
}

// Reads are of recent payments and of payers' accounts.
type Reads struct {
	Status  Rate `yaml:"status"`
	Balance Rate `yaml:"balance"`
}

// Liars says what share of terminals and of gateways misbehave. Each tells one of the Lies.
type Liars struct {
	Terminals float64 `yaml:"terminals"`
	Gateways  float64 `yaml:"gateways"`
	Lies      []Lie   `yaml:"lies"`
}

// Default returns what a file that sets nothing but rates means.
func Default() *Workload {
	return &Workload{
		Seed:      1,
		Warmup:    2 * time.Second,
		Duration:  10 * time.Second,
		KeepAlive: 5 * time.Second,
		Size:      Size{Shards: 2, Replicas: 3, Members: 4, Accounts: 10_000, Merchants: 100, Businesses: 100, Terminals: 100, FirstAccount: 1},
		Payments:  Payments{Arrivals: Poisson},
		Voters:    Voters{Shares: []float64{1}, Timeout: 10 * time.Second},
		Leases:    Leases{TTL: 5 * time.Second, WaitLimit: 2 * time.Second},
		Pools:     Pools{Count: 1, Slots: 1},
		Liars:     Liars{Lies: []Lie{Vanish, Stall, Replay, Contradict}},
	}
}

// Connections returns how many the terminals and gateways keep open.
func (w *Workload) Connections() int {
	if w.Standby {
		return 2 * w.Size.Parties()
	}
	return w.Size.Parties()
}

// Load reads and validates a workload file.
func Load(path string) (*Workload, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read workload: %w", err)
	}
	w, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", path, err)
	}
	return w, nil
}

// Parse reads and validates the text of a workload file.
func Parse(text []byte) (*Workload, error) {
	w := Default()
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err := decoder.Decode(w); err != nil {
		return nil, fmt.Errorf("%w\nworkloads/README.md lists the settings", err)
	}
	if err := w.Validate(); err != nil {
		return nil, err
	}
	return w, nil
}

// Text returns a file that Parse reads back as w.
func (w *Workload) Text() ([]byte, error) { return yaml.Marshal(w) }

// SetRate makes perSecond the highest rate of payments. Every other rate changes
// in proportion, so that the mix stays the same.
func (w *Workload) SetRate(perSecond float64) {
	peak := w.Payments.Rate.Peak()
	if peak == 0 {
		w.Payments.Rate = Steady(perSecond)
		return
	}
	for _, r := range []*Rate{&w.Payments.Rate, &w.Pools.Rate, &w.Reads.Status, &w.Reads.Balance} {
		*r = r.times(perSecond / peak)
	}
}

// SetAccounts changes the number of accounts. The merchants and businesses
// shrink in proportion if there would be few personal accounts left.
func (w *Workload) SetAccounts(accounts int) {
	s := &w.Size
	if s.Merchants+s.Businesses > accounts/2 {
		s.Merchants = max(1, s.Merchants*accounts/s.Accounts)
		s.Businesses = max(1, s.Businesses*accounts/s.Accounts)
	}
	s.Accounts = accounts
}
