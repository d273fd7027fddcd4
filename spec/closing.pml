/*
 * Closing an account. Two other shards each coordinate payments that credit
 * it, without a prepare until they have heard of the closing.
 *
 * Links are queues here: commit.pml shows that they behave so.
 */
#include "common.pml"

promise(NoCreditOnceShown); /* by an abort or a confirmation, to a payment that is proposed later */
promise(ClosedStaysEmpty);
promise(ClosingEnds);

#ifndef PAYMENTS
#define PAYMENTS 4
#endif
#define COORDINATOR(p) ((p) % 2)

mtype = { Closing, Cleared, Prepare, Prepared, Refused, Commit, CommitWithCredit, Abort, Certain, Asked, Ready, Decided };
chan out[2] = [PAYMENTS + 1] of { mtype, byte };    /* from the account's shard */
chan back[2] = [PAYMENTS + 1] of { mtype, byte };

/* The coordinators'. */
mtype state[PAYMENTS];
bool heard[2], answered[2];

/* The account's. */
bool closing;
byte awaited, incoming, balance;
#define CLOSED (closing && awaited == 0 && incoming == 0 && balance == 0)

/* What really happened. Only the checks read these. */
bool shown;
byte late;

/* Scratch, zero between steps. */
mtype m;
byte p;

#define step(guard, action) atomic { guard -> action; m = 0; p = 0 }

inline ask(id) {
	state[id] = Asked;
	back[COORDINATOR(id)] ! Prepare(id)
}

inline decide(id, it) {
	check(NoCreditOnceShown, it == Abort || !HAS(late, id));
	when(it != Abort || state[id] != Certain, back[COORDINATOR(id)] ! it(id));
	state[id] = Decided
}

#ifdef ABORT_ON_HEARING
#define STOP_COUNTING(id) shown = true; decide(id, Abort)
#else
#define STOP_COUNTING(id) ask(id)
#endif

inline propose(id, certain) {
	when(shown, late = late | BIT(id));
	if
	:: certain -> state[id] = Certain
	:: else    -> ask(id)
	fi
}

/* Its voters say yes or no at any time. */
proctype payment(byte id) {
end:	do
	:: step(state[id] == 0, propose(id, false))
	:: step(state[id] == 0 && !heard[COORDINATOR(id)], propose(id, true))
	:: step(state[id] == Certain && heard[COORDINATOR(id)], STOP_COUNTING(id))
	:: step(state[id] == Certain, decide(id, CommitWithCredit))
	:: step(state[id] == Ready, decide(id, Commit))
	:: step(state[id] != 0 && state[id] != Decided, decide(id, Abort))
	od
}

#define COUNTS(id) ((id) < PAYMENTS && state[(id) % PAYMENTS] == Certain)
#ifdef ANSWER_AT_ONCE
#define MAY_ANSWER(shard) true
#else
#define MAY_ANSWER(shard) (!COUNTS(shard) && !COUNTS(shard + 2))
#endif

inline atCoordinator(shard) {
	out[shard] ? m, p;
	if
	:: m == Closing                       -> heard[shard] = true
	:: m == Prepared && state[p] == Asked -> state[p] = Ready
	:: m == Refused && state[p] == Asked  -> shown = true; decide(p, Abort)
	:: else
	fi
}

#ifdef REFUSE_AT_ONCE
#define REFUSES closing
#else
#define REFUSES (closing && awaited == 0)
#endif

inline atAccount(shard) {
	back[shard] ? m, p;
	check(ClosedStaysEmpty, !CLOSED || m == Prepare || m == Abort);
	if
	:: m == Prepare && REFUSES  -> out[shard] ! Refused(p)
	:: m == Prepare && !REFUSES -> incoming = incoming | BIT(p); out[shard] ! Prepared(p)
	:: m == Cleared             -> awaited--; when(awaited == 0, shown = true)
	:: else                     -> incoming = incoming & ~BIT(p); when(m != Abort, balance = 1)
	fi
}

proctype link(byte shard) {
end:	do
	:: step(len(out[shard]) > 0, atCoordinator(shard))
	:: step(heard[shard] && !answered[shard] && MAY_ANSWER(shard), answered[shard] = true; back[shard] ! Cleared(0))
	:: step(len(back[shard]) > 0, atAccount(shard))
	od
}

proctype owner() {
end:	do
	:: step(!closing, closing = true; awaited = 2; out[0] ! Closing(0); out[1] ! Closing(0))
	:: step(balance > 0, balance = 0)
	od
}

init {
	atomic {
		for (p : 0 .. PAYMENTS - 1) { run payment(p) };
		run link(0); run link(1); run owner();
		p = 0
	};
	timeout;
	check(ClosingEnds, CLOSED)
}
