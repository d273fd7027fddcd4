/*
 * Leases, pins and recall: terminals queue for a lock on the fence's shard,
 * and make payments under it that another shard coordinates.
 *
 * A payment writes on the coordinator's shard, and perhaps on a third, the
 * ledger shard. Links are plain queues here; commit.pml shows why they can be.
 * A lease can end at any moment, so no clock is needed. With ACCEPTING, it has
 * just an age, and a leader may ask at any moment to drop it as unaccepted.
 */
#include "common.pml"

promise(NoWriteAfterNewerGrant);    /* exclusion, on every shard */
promise(OnlyTheHolderWrites);       /* with the token of a lease that has not ended */
promise(LastsAsLongAsTold);         /* unless it is released or runs out */
promise(FirstComeFirstServed);
promise(EveryWaiterIsGranted);

#ifndef TERMINALS
#define TERMINALS 3     /* each asks for the lock once; they are numbered from 1 */
#endif
#ifndef PAYMENTS
#define PAYMENTS 2
#endif

mtype = { Prepare, Prepared, Refused, Commit, Abort, Settled, Recall };
chan toFence = [3 * PAYMENTS] of { mtype, byte };
chan fromFence = [2 * PAYMENTS] of { mtype, byte };
chan toLedger = [2 * PAYMENTS] of { mtype, byte };
chan fromLedger = [PAYMENTS] of { mtype, byte };

#define FENCE 0
#define LEDGER 1

/* The coordinator's shard. */
typedef Payment {
	byte signer, token;
	byte involved;      /* sets of shards, the coordinator's apart */
	byte asked;         /* a credit to a known account is involved but not asked */
	byte prepared;
	byte acked;         /* whose acknowledgement of the commit has been logged */
	mtype outcome
}
Payment payment[PAYMENTS];
byte proposed;
#define P payment[p]

/* The fence's shard. */
byte token;             /* of the latest grant */
byte holder;            /* 0 once its lease has ended */
byte pins;              /* the set of payments prepared under that token */
chan waiters = [TERMINALS] of { byte };

/* The life of the holder's lease, counted from its grant. */
#define FIRM 1          /* the end of its first 6 s */
#define DUE 2           /* its expiry */
bit unaccepted;
byte age;               /* 0 or FIRM */
byte told;              /* the latest end that anyone was promised; only the checks read it */

byte applied[2];        /* the commits that each shard has applied */
byte arrived, granted;  /* how many terminals; only the checks read granted */

/* Scratch, zero between steps: a message about payment p. */
mtype message;
byte p, x;

inline write() {
	check(NoWriteAfterNewerGrant, P.token == token)
}

/* ---- The fence's shard ---- */

#ifdef NO_PINS
#define FREE (holder == 0)
#else
#define FREE (holder == 0 && pins == 0)
#endif

inline grantIfFree() {
	if
	:: FREE && len(waiters) > 0 ->
		waiters ? holder;
		token++; granted++;
#ifdef ACCEPTING
		unaccepted = true;
#endif
		check(FirstComeFirstServed, holder == granted)
	:: else
	fi
}

inline acquire() {
	arrived++;
#ifdef NEWEST_FIRST
	when(len(waiters) > 0, waiters ? x);
#endif
	waiters ! arrived;
	when(x != 0, waiters ! x);
	grantIfFree()
}

/* By expiry or by release. */
inline endLease() {
	holder = 0;
	unaccepted = false; age = 0; told = 0;
#ifndef NO_RECALL
	for (p : 0 .. PAYMENTS - 1) { when(HAS(pins, p), fromFence ! Recall(p)) };
#endif
	grantIfFree()
}

/* An answer to the holder, or to anyone who inspects, watches or checks a token. */
#if defined(TELL_WHOLE_LEASE)
#define PROMISED DUE
#else
#define PROMISED (unaccepted -> FIRM : DUE)
#endif

/* The shard's own test. The leader's reason to ask may be out of date, or an earlier leader may have told of the lease. */
#if defined(DROP_AT_ONCE)
#define MAY_DROP unaccepted
#elif defined(DROP_ACCEPTED)
#define MAY_DROP (age == FIRM)
#else
#define MAY_DROP (unaccepted && age == FIRM)
#endif

inline drop() {
	check(LastsAsLongAsTold, told <= age);
	endLease()
}

#ifdef HIGHEST_TOKEN_SEEN
#define ADMITS (P.token >= token)
#else
#define ADMITS (P.token == token && P.signer == holder)
#endif

inline unpin() {
	pins = pins & ~BIT(p);
	grantIfFree()
}

/*
 * The coordinator writes its own legs in the entry that decides. So if no
 * other shard is involved, this commit is the last write.
 */
#if defined(UNPIN_ON_COMMIT)
#define FENCE_IS_LAST true
#elif defined(COUNT_ONLY_ASKED)
#define FENCE_IS_LAST (P.asked == BIT(FENCE))
#else
#define FENCE_IS_LAST (P.involved == BIT(FENCE))
#endif

inline applyAtFence() {
	toFence ? message(p);
	if
	:: message == Prepare && ADMITS ->
		check(OnlyTheHolderWrites, P.signer == holder && P.token == granted);
		pins = pins | BIT(p);
		fromFence ! Prepared(p)
	:: message == Prepare && !ADMITS -> fromFence ! Refused(p)
	:: message == Commit ->
		write();
		applied[FENCE] = applied[FENCE] | BIT(p);
		when(FENCE_IS_LAST, unpin())
	:: message == Abort || message == Settled -> unpin()
	fi
}

/* ---- The ledger shard ---- */

inline applyAtLedger() {
	toLedger ? message(p);
	if
	:: message == Prepare -> fromLedger ! Prepared(p)
	:: message == Prepare -> fromLedger ! Refused(p)
	:: message == Commit  -> write(); applied[LEDGER] = applied[LEDGER] | BIT(p)
	:: message == Abort
	fi
}

/* ---- The coordinator's shard ---- */

/* The signer is the latest holder or the next one. Its token is stale, right or guessed. */
inline propose() {
	p = proposed; proposed++;
	select (x : token .. token + 1); P.signer = x;
	select (x : token - 1 .. token + 1); P.token = x;
	if
	:: P.involved = BIT(FENCE);               P.asked = P.involved
	:: P.involved = BIT(FENCE) | BIT(LEDGER); P.asked = P.involved
	:: P.involved = BIT(FENCE) | BIT(LEDGER); P.asked = BIT(FENCE)
	fi;
	toFence ! Prepare(p);
	when(HAS(P.asked, LEDGER), toLedger ! Prepare(p))
}

inline decide(it) {
	P.outcome = it;
	when(it == Commit, write());
	toFence ! it(p);
	when(HAS((it == Commit -> P.involved : P.asked), LEDGER), toLedger ! it(p))
}

inline hear(link, shard) {
	link ? message(p);
	if
	:: P.outcome == 0 && message == Prepared -> P.prepared = P.prepared | BIT(shard)
	:: P.outcome == 0 && message != Prepared -> decide(Abort)
	:: else
	fi
}

inline logAck(shard) {
	P.acked = P.acked | BIT(shard);
	when(P.acked == P.involved && !FENCE_IS_LAST, toFence ! Settled(p))
}

/* ---- Who does what ---- */

#define step(guard, action) atomic { guard -> action; message = 0; p = 0; x = 0 }

active proctype shards() {
end:	do
	:: step(arrived < TERMINALS, acquire())
	:: step(holder != 0, endLease())
#ifdef ACCEPTING
	:: step(holder != 0 && age == 0, age = FIRM)
	:: step(holder != 0 && told < PROMISED, told = PROMISED)
	:: step(unaccepted, unaccepted = false)
	:: step(holder != 0 && MAY_DROP, drop())
#endif
	:: step(len(toFence) > 0, applyAtFence())
	:: step(len(toLedger) > 0, applyAtLedger())
	:: step(token > 0 && proposed < PAYMENTS, propose())
	:: step(len(fromFence) > 0, hear(fromFence, FENCE))
	:: step(len(fromLedger) > 0, hear(fromLedger, LEDGER))
	od
}

/*
 * A payment's voters may agree once it is prepared, or stay silent. There is no
 * deadline here: only a recall frees the lock from a silent voter.
 */
#define READY(p) (p < proposed && payment[p].outcome == 0 && payment[p].prepared == payment[p].asked)
#define UNLOGGED(p, shard) (HAS(applied[shard], p) && !HAS(payment[p].acked, shard))

proctype finish(byte id) {
end:	if
	:: step(READY(id), p = id; decide(Commit))
	:: READY(id)
	fi;
endAcks: do
	:: step(UNLOGGED(id, FENCE), p = id; logAck(FENCE))
	:: step(UNLOGGED(id, LEDGER), p = id; logAck(LEDGER))
	od
}

init {
	atomic { for (p : 0 .. PAYMENTS - 1) { run finish(p) }; p = 0 };

	/* Every step above makes progress, so every run comes to rest. */
	timeout;
	check(EveryWaiterIsGranted, granted == TERMINALS && pins == 0)
}
