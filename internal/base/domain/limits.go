package domain

import (
	"math"
	"time"
)

// Bounds that are part of the API.
const (
	MaxLegs       = 16
	MaxVoters     = 8 // besides signers and holders
	MaxFences     = 4
	MaxMemo       = 140
	MaxDetails    = 2048
	MaxReference  = 64
	MaxName       = 128
	MaxValue      = 4096
	MaxDelegates  = 16
	MaxSharedWith = 256
	MaxInviters   = 256
	MaxSlots      = 10_000
	MaxPage       = 200
	MaxFeedPage   = 4000 // if that is asked for

	MaxCaptureWithin = 30 * 24 * time.Hour
	MaxOnceWithin    = 30 * 24 * time.Hour

	DefaultVoteTimeout = 10 * time.Second
	DefaultLease       = 10 * time.Second
	// NoMaxHold is the maximum hold that stands for no limit. It is the longest that the API can express.
	NoMaxHold = math.MaxUint32 * time.Millisecond
	// NoWaitLimit is the same for a wait in a queue.
	NoWaitLimit = NoMaxHold
)

// Limits are the bounds that a cluster chooses.
type Limits struct {
	Shard    ShardLimits  `yaml:"shard"`
	Terminal CallerLimits `yaml:"terminal"`
	Gateway  CallerLimits `yaml:"gateway"`
	// Budget is each member's, and Total is for all members together.
	Budget Budget      `yaml:"budget"`
	Total  TotalBudget `yaml:"total"`
}

// A Budget is what a member may use of each shard in a second, through all doors together.
// Work is counted in small payments; docs/admission.md has the cost of each call.
type Budget struct {
	Payments int `yaml:"payments"`
	// OtherWork is for reads, acquisitions, writes of values and invitations sent again.
	OtherWork int `yaml:"other_work"`
	// KeptBytes is what may be left on disk by calls that commit nothing: for the
	// member, and for each of its terminals and gateways.
	KeptBytes         int `yaml:"kept_bytes"`
	TerminalKeptBytes int `yaml:"terminal_kept_bytes"`
	GatewayKeptBytes  int `yaml:"gateway_kept_bytes"`
}

// A TotalBudget is shared equally by the members that would together exceed it.
type TotalBudget struct {
	OtherWork int `yaml:"other_work"`
	KeptBytes int `yaml:"kept_bytes"`
}

// ShardLimits bound a shard's replicated state. They take effect through the
// log, so that replicas whose files differ still agree.
type ShardLimits struct {
	MaxVoteTimeout time.Duration `yaml:"max_vote_timeout"`
	MaxLease       time.Duration `yaml:"max_lease"`
	// MaxHold is how long renewals can keep a lease while others wait, unless its resource is declared with another.
	MaxHold time.Duration `yaml:"max_hold"`

	// These are shared out between members: each may hold as many as remain free, and always its equal part of a quarter.
	// At its coordinator, a payment counts towards OpenPayments or Authorisations once for each other shard that it involves, and at least once.
	OpenPayments        int `yaml:"open_payments"`
	Authorisations      int `yaml:"authorisations"` // which are not among the open payments
	InvitationsPerVoter int `yaml:"invitations_per_voter"`
	Claims              int `yaml:"claims"` // leases and waiters together
	WaitersPerResource  int `yaml:"waiters_per_resource"`
	Confinements        int `yaml:"confinements"` // terminals that are confined, and not revoked

	ClaimsPerTerminal int `yaml:"claims_per_terminal"`
	ClaimsPerGateway  int `yaml:"claims_per_gateway"`
	// StoredPerMember bounds the pools and values that a member keeps on disk.
	StoredPerMember int `yaml:"stored_per_member"`

	// Window is how long an id can start a payment, and how long a settled payment stays in the live state.
	Window time.Duration `yaml:"window"`
	// SegmentRows is how many payments and postings are enough for a segment of history.
	SegmentRows int `yaml:"segment_rows"`
}

// CallerLimits bound what one identity may ask of one door.
type CallerLimits struct {
	RequestsPerSecond int `yaml:"requests_per_second"`
	InFlight          int `yaml:"in_flight"`
	Connections       int `yaml:"connections"`
}

// DefaultLimits returns the limits of a cluster file that sets none.
func DefaultLimits() Limits {
	return Limits{
		Shard: ShardLimits{
			MaxVoteTimeout:      5 * time.Minute,
			MaxLease:            time.Minute,
			MaxHold:             time.Minute,
			OpenPayments:        700_000,
			Authorisations:      500_000,
			InvitationsPerVoter: 20_000,
			Claims:              400_000,
			WaitersPerResource:  40_000,
			Confinements:        400_000,
			ClaimsPerTerminal:   64,
			ClaimsPerGateway:    20_000,
			StoredPerMember:     100_000,
			Window:              time.Hour,
			SegmentRows:         1_000_000,
		},
		Terminal: CallerLimits{RequestsPerSecond: 4_000, InFlight: 512, Connections: 8},
		Gateway:  CallerLimits{RequestsPerSecond: 200_000, InFlight: 32_768, Connections: 64},
		Budget:   Budget{Payments: 200_000, OtherWork: 20_000, KeptBytes: 1_000_000, TerminalKeptBytes: 3_200, GatewayKeptBytes: 800_000},
		Total:    TotalBudget{OtherWork: 50_000, KeptBytes: 4_000_000},
	}
}
