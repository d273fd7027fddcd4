/*
 * The birth of a shard from a running copy of its parent (internal/node/birth/README.md).
 *
 * Each Raft group is one log: an applied prefix, and a tail that an election may cut. Every call is about
 * a bucket that moves. A third shard has one message for that bucket, which it sends until it is acknowledged.
 */
#include "common.pml"

promise(NothingIsLost);   /* whoever answers for the bucket has every payment that was confirmed */
promise(OneOwner);        /* the parent applies nothing for it once the child serves */
promise(ReachesTheChild); /* a change for all shards, and a message that has been acknowledged */

#ifndef ENTRIES
#define ENTRIES 4
#endif

#define PAY 0
#define REVOKE 1
#define MESSAGE 2
#define SPLIT 3

byte op[ENTRIES], after[ENTRIES], logged, applied; /* the parent's log */
byte parentHas, childHas;                          /* sets of operations */
bit paused, split;

byte copied, childApplied; /* the child's log, as a prefix of the parent's */
byte reported;             /* the most that it has said. Any less may still arrive */
bit toldToClear, cleared, born;
byte toldAt;

bit word, confirmed;
byte among;                /* the count of shards for which a door has begun a Revoke, or 0 */
bit childRevoked;

bit cloned, acked, childAcked; /* the third shard's links */

byte i;
#define step(guard, action) atomic { guard -> action; i = 0 }
#define TOOK_EFFECT(n) (op[n] == SPLIT && after[n] == (n))
#define ROOM (logged < ENTRIES && !paused)

#ifdef NO_AFTER
#define SPLITS true
#else
#define SPLITS TOOK_EFFECT(applied)
#endif

#ifdef REPORT_LOGGED
#define PROGRESS copied
#else
#define PROGRESS childApplied
#endif

#ifdef TAKE_ANY_KEY
#define OWNS true
#else
#define OWNS (!split)
#endif

#ifdef NO_COUNT
#define COUNT_IS_GOOD true
#else
#define COUNT_IS_GOOD (among == 2 || !split)
#endif

#ifdef RESEED_AT_WILL
#define HAS_LEFT_IT_BEHIND true
#else
#define HAS_LEFT_IT_BEHIND (!split && applied > copied)
#endif

#ifdef HEAR_LATER_SPLITS
#define HEARS_PARENT true
#else
#define HEARS_PARENT (cloned || !split)
#endif

inline log(what) { op[logged] = what; logged++ }

inline apply() {
	if
	:: op[applied] == SPLIT -> paused = 0; split = split || SPLITS; word = word || split
	:: else -> parentHas = parentHas | BIT(op[applied]);
		when(op[applied] == PAY, check(OneOwner, !born); confirmed = 1)
	fi;
	applied++
}

inline copy() { childHas = childHas | BIT(op[childApplied]); childApplied++ }

inline proposeSplit() {
	select(i : 0 .. reported); after[logged] = i; log(SPLIT); paused = 1;
#ifdef BORN_EARLY
	word = 1
#endif
}

inline elect() {
	select(i : applied .. logged); logged = i;
	do :: applied < logged -> apply() :: else -> break od;
	paused = 0
}

inline seed() {
	copied = applied; cleared = 0;
	do :: childApplied < copied -> copy() :: else -> break od
}

active proctype world() {
end:	do
	/* Doors that have yet to hear of the split, and those that have. */
	:: step(ROOM && OWNS, log(PAY))
	:: step(!paused && OWNS, check(NothingIsLost, !confirmed || HAS(parentHas, PAY)))
	:: step(born, check(NothingIsLost, !confirmed || HAS(childHas, PAY)))
	:: step(born && !confirmed, childHas = childHas | BIT(PAY); confirmed = 1)

	/* A change for every shard. */
	:: step(among == 0, among = 1)
	:: step(among == 0 && word, among = 2)
	:: step(among != 0 && ROOM && COUNT_IS_GOOD, log(REVOKE))
	:: step(among == 2 && born, childRevoked = 1)
	:: step(born && HAS(parentHas, REVOKE) && (among == 1 || childRevoked), check(ReachesTheChild, childRevoked || HAS(childHas, REVOKE)))

	/* The third shard. */
	:: step(ROOM && !acked, log(MESSAGE))
	:: step(HAS(parentHas, MESSAGE) && HEARS_PARENT, acked = 1)
	:: step(word && !cloned, cloned = 1; childAcked = acked)
	:: step(born && childAcked, check(ReachesTheChild, HAS(childHas, MESSAGE)))

	/* The parent. */
	:: step(applied < logged, apply())
	:: step(ROOM && !split, proposeSplit())
	:: step(true, elect())

	/* The child, which is sent nothing once the parent has split. */
	:: step(!born && !cleared && copied < applied && !split, copied++)
	:: step(!born && childApplied < copied, copy())
	:: step(!born, copied = childApplied)
	:: step(!cleared, reported = MAX(reported, PROGRESS))
	:: step(!born && !cleared && HAS_LEFT_IT_BEHIND, toldToClear = 1; toldAt = copied)
	:: step(!born && toldToClear && toldAt == copied, toldToClear = 0; cleared = 1; childHas = 0; copied = 0; childApplied = 0)
	:: step(cleared && !split, seed())
	:: step(split, check(NothingIsLost, !cleared))
	:: step(word && !cleared && childApplied == copied, born = 1)
	od
}
