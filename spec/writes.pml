/*
 * Writes beside Raft: a replica acts on what is in its memory, its disk follows at any later moment,
 * and a crash takes it back to the disk. Replica 0 leads the first term, and has made one entry.
 * Any replica may campaign for the second, twice if a crash has made it forget the first time.
 *
 * A message that has been sent may arrive at any time, more than once, or never.
 */
#include "common.pml"

promise(ConfirmedEntryIsKept);  /* durability: the second term's leader has the entry, if that is ever confirmed */
promise(OneLeaderPerTerm);      /* not even one replica twice, since it would make other entries */

#ifndef CRASHES
#define CRASHES 2
#endif

#define N 3
#define MAJORITY 2
#define NAME(candidate, attempt) (2 * (candidate) + (attempt))

typedef Kept {
	bool hasEntry, secondTerm;
	byte vote               /* the set voted for in the second term: one replica, or none */
}

Kept memory[N], disk[N];
bool leads = true;          /* replica 0, in the first term */
byte campaigning;           /* the replicas that are, in their latest attempts */
byte attempts[N];
byte held[N];               /* the campaigns that have its vote in memory */

/* The messages that have been sent. */
byte acknowledged;          /* by these replicas */
byte asked, claimedEntry;   /* by these campaigns */
byte voted[N];              /* for these campaigns */

/* What really happened. */
byte crashes;
bool confirmed, elected, electedWithoutEntry;

byte r, c, i, n;            /* all zero between turns */
#define M memory[r]
#define turn(condition, statements) d_step { (condition) -> statements; skip }

inline copy(from, to) { to.hasEntry = from.hasEntry; to.secondTerm = from.secondTerm; to.vote = from.vote }

inline acknowledge() { acknowledged = acknowledged | M.hasEntry << r }

inline sync() {
	copy(M, disk[r]);
	acknowledge();
	voted[r] = voted[r] | held[r]; held[r] = 0
}

inline crash() {
	crashes++;
	copy(disk[r], M);
	held[r] = 0; campaigning = campaigning & ~BIT(r); leads = leads && r != 0
}

inline append() {
	M.hasEntry = true;
#ifdef ACK_BEFORE_SYNC
	acknowledge()
#endif
}

inline enterSecondTerm() { M.secondTerm = true; leads = leads && r != 0 }

/* The request leaves at once. */
inline campaign() {
	enterSecondTerm();
	c = NAME(r, attempts[r]);
	attempts[r]++;
	M.vote = BIT(r); held[r] = held[r] | BIT(c); campaigning = campaigning | BIT(r);
	asked = asked | BIT(c); claimedEntry = claimedEntry | M.hasEntry << c
}

inline consider() {
	enterSecondTerm();
	when((M.vote == 0 || M.vote == BIT(c / 2)) && HAS(claimedEntry, c) >= M.hasEntry, M.vote = BIT(c / 2); held[r] = held[r] | BIT(c));
#ifdef VOTE_BEFORE_SYNC
	voted[r] = voted[r] | held[r] & BIT(c)
#endif
}

#define LATEST BIT(NAME(r, attempts[r] - 1))
#ifdef ANY_CAMPAIGN
#define COUNTED (3 << 2 * r)
#else
#define COUNTED LATEST
#endif
#ifdef WIN_WITHOUT_OWN_VOTE
#define OWN_VOTE_IS_SYNCED true
#else
#define OWN_VOTE_IS_SYNCED ((voted[r] & LATEST) != 0)
#endif

inline countVotes() {
	for (i : 0 .. N - 1) { n = n + ((voted[i] & COUNTED) != 0) };
	if
	:: n >= MAJORITY && OWN_VOTE_IS_SYNCED ->
		check(OneLeaderPerTerm, !elected);
		elected = true; electedWithoutEntry = !M.hasEntry; campaigning = campaigning & ~BIT(r)
	:: else
	fi
}

#ifdef COUNT_OWN_MEMORY
#define COPIES (acknowledged | 1)
#else
#define COPIES acknowledged
#endif

active proctype shard() {
	memory[0].hasEntry = true;
	do
	:: atomic {
		select (r : 0 .. N - 1);
		select (c : 0 .. 2 * N - 1);
		if
		:: turn(true, sync())
		:: turn(crashes < CRASHES, crash())
		:: turn(r != 0 && !M.secondTerm, append())
		:: turn(leads && SIZE(COPIES) >= MAJORITY, confirmed = true)
		:: turn(!M.secondTerm && attempts[r] < 2, campaign())
		:: turn(HAS(campaigning, r), countVotes())
		:: turn(HAS(asked, c) && c / 2 != r, consider())
		fi;
		check(ConfirmedEntryIsKept, !(confirmed && electedWithoutEntry));
		r = 0; c = 0; i = 0; n = 0
	}
	od
}
