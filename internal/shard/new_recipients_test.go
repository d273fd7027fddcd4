package shard_test

import (
	"fmt"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// heldInEach plays some commands under each version that can raise a hold, and the rest after the upgrade.
func heldInEach(t *testing.T, before []string, after ...string) {
	for _, v := range []version.Number{version.Third, version.This.Newest} {
		t.Run("held in version "+v.String(), func(t *testing.T) {
			s := storyOfVersion(t, v)
			s.play("open b2 owner=1", "open c2 c3 c4 owner=3")
			s.play(before...)
			s.Version = version.This.Newest
			s.play(after...)
		})
	}
}

func TestARaiseOwesTheFeeForANewRecipient(t *testing.T) {
	heldInEach(t, []string{"require 0.1 1 fee=c1:5:0", "pay 1.1 first legs=(a1:-7,b2:2,c1:5) within=1h", "pay 1.1 fee legs=(a1:-6,b2:1,c1:5) draws=first => committed"},
		"pay 1.1 free legs=(a1:-102,b2:2,b1:100) within=1h draws=first => requirement_unmet",
		"pay 1.1 fair legs=(a1:-107,b2:2,b1:100,c1:5) within=1h draws=first",
		// That fee is unpaid, so the next raise has it too.
		"pay 1.1 sly legs=(a1:-103,b2:2,b1:101) within=1h draws=fair => requirement_unmet",
		"pay 1.1 more legs=(a1:-108,b2:2,b1:101,c1:5) within=1h draws=fair",
		"pay 1.1 paid legs=(a1:-107,b2:1,b1:101,c1:5) draws=more => committed",
		// The hold has nothing left for b1, so to pay it again is a new payment.
		"pay 1.1 rent legs=(a1:-102,b2:2,b1:100) within=1h draws=more => requirement_unmet",
		"pay 1.1 own legs=(a1:-50,b2:50) within=1h draws=more", "status 1.1 own => authorised", "account 0.1 c1 => balance=10")
}

func TestANewRecipientDoesNotRepeatTheShareOfWhatWasHeld(t *testing.T) {
	heldInEach(t, []string{"require 0.1 1 fee=c1:5:1000", "pay 1.1 room legs=(a1:-200,b2:175,c1:25) within=1h", "pay 1.1 night legs=(a1:-50,b2:25,c1:25) draws=room => committed"},
		"pay 1.1 short legs=(a1:-200,b2:150,b1:41,c1:9) within=1h draws=room => requirement_unmet",
		// What was paid for the payee's money does not cover a stranger's.
		"pay 1.1 swap legs=(a1:-100,b2:5,b1:90,c1:5) within=1h draws=room => requirement_unmet",
		"pay 1.1 tip legs=(a1:-200,b2:150,b1:40,c1:10) within=1h draws=room", "status 1.1 tip => authorised")
}

func TestARaiseForANewRecipientMayBearAWholeFee(t *testing.T) {
	heldInEach(t, []string{"require 0.1 1 fee=c1:5:1000", "pay 1.1 room legs=(a1:-200,b2:175,c1:25) within=1h", "pay 1.1 night legs=(a1:-50,b2:25,c1:25) draws=room => committed"},
		"pay 1.1 tip legs=(a1:-200,b2:135,b1:40,c1:25) within=1h draws=room",
		"pay 1.1 bar legs=(a1:-201,b2:136,b1:40,c1:25) within=1h draws=tip", "status 1.1 bar => authorised")
}

func TestARaiseThatIsReplacedBeforeAnyCaptureSpendsNoFee(t *testing.T) {
	heldInEach(t, []string{"require 0.1 1 fee=c1:30:1000", "pay 1.1 room legs=(a1:-500,b2:420,c1:80) within=1h", "pay 1.1 night legs=(a1:-100,b2:20,c1:80) draws=room => committed"},
		"pay 1.1 tip legs=(a1:-500,b2:450,b1:10,c1:40) within=1h draws=room",
		"pay 1.1 short legs=(a1:-500,b2:451,b1:10,c1:39) within=1h draws=tip => requirement_unmet",
		"pay 1.1 other legs=(a1:-500,b2:450,c2:10,c1:40) within=1h draws=tip",
		"pay 1.1 none legs=(a1:-500,b2:490,c1:10) within=1h draws=other", "status 1.1 none => authorised")
}

func TestEveryRaiseCountsAFeeThatHasMoved(t *testing.T) {
	heldInEach(t, []string{"require 0.1 1 fee=c1:30:1000", "pay 1.1 h1 legs=(a1:-100,b2:60,c1:40) within=1h", "pay 1.1 c1 legs=(a1:-50,b2:10,c1:40) draws=h1 => committed",
		"require 0.1 1 fee=c2:30:1000 replaces=1", "pay 1.1 h2 legs=(a1:-150,b2:140,c2:10) within=1h draws=h1", "pay 1.1 c2 legs=(a1:-50,b2:40,c2:10) draws=h2 => committed"},
		"pay 1.1 h3 legs=(a1:-200,b2:190,c2:10) within=1h draws=h2", "pay 1.1 c3 legs=(a1:-50,b2:40,c2:10) draws=h3 => committed",
		"require 0.1 1 fee=c3:30:1000 replaces=2", "pay 1.1 short legs=(a1:-250,b2:241,c3:9) within=1h draws=h3 => requirement_unmet",
		"pay 1.1 h4 legs=(a1:-250,b2:240,c3:10) within=1h draws=h3", "status 1.1 h4 => authorised")
}

// A credit counts only if its account was the fee's when the hold was judged.
func TestACreditToAFormerFeesAccountIsNoFee(t *testing.T) {
	storyOfVersion(t, version.This.Newest).play("open b2 owner=1", "open c2 owner=3", "require 0.1 1 fee=c1:0:1000", "require 0.1 1 fee=c2:0:1000 replaces=1",
		"pay 1.1 h1 legs=(a1:-100,b2:10,c1:80,c2:10) within=1h", "pay 1.1 c1 legs=(a1:-91,b2:1,c1:80,c2:10) draws=h1 => committed",
		"pay 1.1 h2 legs=(a1:-500,b2:500) within=1h draws=h1 => requirement_unmet")
}

// Nearly all of the fee went to its former account, and 24 others are paid after that one.
func TestAPaidFeeIsRememberedHoweverManyAccountsArePaid(t *testing.T) {
	s := storyOfVersion(t, version.This.Newest)
	s.play("open b2 owner=1", "open c2 owner=3", "require 0.1 1 fee=c1:0:100", "pay 1.1 h0 legs=(a1:-600,b2:594,c1:6) within=1h", "pay 1.1 c0 legs=(a1:-7,b2:1,c1:6) draws=h0 => committed",
		"require 0.1 1 fee=c2:0:100 replaces=1")
	for n := 1; n <= 3; n++ {
		others := "c2:1"
		for i := range 8 {
			seller := fmt.Sprint("c", 10*n+i)
			s.play("open " + seller + " owner=3")
			others += "," + seller + ":1"
		}
		s.play(fmt.Sprintf("pay 1.1 h%d legs=(a1:-509,b2:500,%s) within=1h draws=h%d", n, others, n-1),
			fmt.Sprintf("pay 1.1 c%d legs=(a1:-10,b2:1,%s) draws=h%[1]d => committed", n, others))
	}
	s.play("pay 1.1 last legs=(a1:-550,b2:550) within=1h draws=h3", "status 1.1 last => authorised")
}

func TestWhatARaiseRedirectsCountsUnderALoweredLimit(t *testing.T) {
	for _, meanwhile := range []string{"advance 1s", "advance 24h"} {
		t.Run(meanwhile, func(t *testing.T) {
			heldInEach(t, []string{"confine 1.1 1.2 accounts=a1 daily=500", "pay 1.2 hold legs=(a1:-500,b2:499,c1:1) within=72h", "confine 1.1 1.2 accounts=a1 daily=10 replaces=1", meanwhile},
				"pay 1.2 stranger legs=(a1:-500,b2:1,b1:499) within=1h draws=hold now => over_limit",
				"pay 1.2 named legs=(a1:-500,b2:1,c1:499) within=1h draws=hold now => over_limit",
				"pay 1.2 longer legs=(a1:-500,b2:499,c1:1) within=99h draws=hold now", "capture 1.2 longer => committed")
		})
	}
}

func TestARaiseMayRedirectWhatFitsALoweredLimit(t *testing.T) {
	heldInEach(t, []string{"confine 1.1 1.2 accounts=a1 daily=500", "pay 1.2 h0 legs=(a1:-300,b2:300) within=72h", "confine 1.1 1.2 accounts=a1 daily=400 replaces=1"},
		// It has counted today already, and its void gives back no more and no less.
		"pay 1.2 h1 legs=(a1:-300,b2:100,b1:200) within=72h draws=h0", "status 1.2 h1 => authorised",
		"pay 1.2 over legs=(a1:-101,b1:101) => over_limit", "cancel 1.2 h1", "pay 1.2 beyond legs=(a1:-401,b1:401) => over_limit",
		"pay 1.2 h2 legs=(a1:-400,b2:400) within=72h", "confine 1.1 1.2 accounts=a1 daily=10 replaces=2", "advance 24h",
		"pay 1.2 h3 legs=(a1:-400,b2:390,b1:10) within=72h draws=h2 now", "status 1.2 h3 => authorised",
		"pay 1.2 h4 legs=(a1:-400,b2:389,b1:11) within=72h draws=h3 now => over_limit")
}

// The raise was judged while its hold still had money for b1.
func TestARaiseAbortsIfACapturePaysItsRecipientMeanwhile(t *testing.T) {
	heldInEach(t, []string{"pay 1.1 hold legs=(a1:-500,b2:300,b1:200) within=1h"},
		"pay 1.1 raise legs=(a1:-250,b2:51,b1:199) within=1h draws=hold voters=3.1", "pay 1.1 part legs=(a1:-201,b2:1,b1:200) draws=hold => committed",
		"vote 3.1 raise yes => not_held")
}
