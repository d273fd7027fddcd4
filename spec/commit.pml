/*
 * Open commit: one coordinator clears two payments. Each moves 1 from an
 * account on the payer's shard to an account on the payee's shard.
 *
 * A shard is its replicated state, plus entries that its leader has logged
 * and may yet lose, plus what only that leader knows.
 *
 * Links have no queue. Whatever has ever been sent can arrive at any time, in
 * any order, again and again, or not for as long as anything else can happen.
 * That covers loss with resending, duplication, and deposed leaders' packets.
 *
 * -DSKIP_PREPARE: a credit to an account known to exist gets no prepare.
 */
#include "common.pml"

promise(OneOutcome);            /* atomicity: nobody learns or is told two outcomes */
promise(EveryVoterAgreed);      /* and nothing is held before its signer has */
promise(MoneyIsConserved);      /* each leg lands once, on a real account with the funds */
promise(CommittedMeansApplied); /* durability: on every involved shard */
promise(AllIsDecided);          /* termination, whatever the voters do */

#ifndef PAYMENTS
#define PAYMENTS 2
#endif
#ifndef VOTERS
#define VOTERS 1        /* voter 0 signs the debit */
#endif
#ifndef CRASHES
#define CRASHES 1       /* of any shard's leader */
#endif
#ifndef UNREPLICATED
#define UNREPLICATED 1  /* entries that the coordinator's leader can have in flight */
#endif

#define PAYER 0
#define PAYEE 1
#define SIGNER 0

mtype = { Prepare, Commit, CommitWithCredit, Abort, Prepared, Refused };

/* One direction of a link. Message k is number k + 1. */
typedef Link {
	mtype kind[2 * PAYMENTS];
	byte payment[2 * PAYMENTS];
	byte sent;          /* in the sender's replicated state */
	byte cursor         /* in the receiver's: how many it has applied */
}
Link down[2], up[2];    /* to and from each participant */

inline post(link, what) {
	link.kind[link.sent] = what;
	link.payment[link.sent] = p;
	link.sent++
}

/* The coordinator's replicated state. */
typedef Payment {
	bool open;
	bool unasked;       /* the credit gets no prepare */
	byte yes;           /* sets: of voters, */
	byte asked;         /* and of shards */
	byte prepared;
	mtype outcome;
	byte last[2]        /* the decision's number on each link */
}
Payment payment[PAYMENTS];
#define P payment[p]

/* Its leader's. */
mtype = { Propose, Yes, No, Arrival };
chan unreplicated = [UNREPLICATED] of { mtype, byte, byte };
byte acked[2];
bool knowsPayee;

/* The participants'. */
byte available;         /* the payer's balance, less its holds */
bool payeeExists;       /* in this currency */
byte holds[2];          /* sets of payments */
byte posted[2];
byte logged[2];         /* 1 + the index of an unreplicated message, or 0 */
byte everAcked[2];

/* What really happened. Only the checks read these. */
byte agreed[PAYMENTS];  /* voters that sent a yes to these terms */
mtype learnt[PAYMENTS];
byte told;              /* the payments whose outcome a terminal has heard */
byte crashes;

/* Scratch, zero between steps: an entry about payment p, and shard or voter x. */
mtype entry;
byte p, x;

inline learn(it) {
	check(OneOutcome, learnt[p] == 0 || learnt[p] == it);
	learnt[p] = it
}

/* ---- The coordinator ---- */

inline ask(shard) {
	P.asked = P.asked | BIT(shard);
	post(down[shard], Prepare)
}

/* The leader's choice travels in the entry, so that its successors agree with it. */
#ifdef CHOICE_NOT_LOGGED
#define UNASKED knowsPayee
#else
#define UNASKED P.unasked
#endif

inline decide(it) {
	P.outcome = it;
	learn(it);
	when(HAS(P.asked, PAYER), post(down[PAYER], it); P.last[PAYER] = down[PAYER].sent);
	if
	:: !UNASKED                -> post(down[PAYEE], it); P.last[PAYEE] = down[PAYEE].sent
	:: UNASKED && it == Commit -> post(down[PAYEE], CommitWithCredit); P.last[PAYEE] = down[PAYEE].sent
	:: else
	fi
}

inline commitIfReady() {
	if
	:: P.outcome == 0 && P.yes == BIT(VOTERS) - 1 && P.prepared == P.asked ->
		check(EveryVoterAgreed, agreed[p] == BIT(VOTERS) - 1);
		decide(Commit)
	:: else
	fi
}

#ifdef LATE_NO_COUNTS
#define UNDECIDED (P.outcome != Abort)
#else
#define UNDECIDED (P.outcome == 0)
#endif

inline onAnswer() {
	p = up[x].payment[up[x].cursor];
	if
	:: up[x].kind[up[x].cursor] == Prepared ->
		P.prepared = P.prepared | BIT(x);
#ifdef SKIP_PREPARE
		when(x == PAYEE, knowsPayee = true);
#endif
		commitIfReady()
	:: else -> when(P.outcome == 0, decide(Abort))
	fi;
	up[x].cursor++
}

/* An Arrival has a message's number in place of a payment. */
inline applyNext() {
	unreplicated ? entry, p, x;
	if
	:: entry == Propose && !P.open ->
		P.open = true; P.unasked = x;
		when(!P.unasked, ask(PAYEE))
	:: entry == Yes && P.outcome == 0 && !HAS(P.yes, x) ->
		P.yes = P.yes | BIT(x);
		when(x == SIGNER, ask(PAYER));
		commitIfReady()
	:: entry == No && UNDECIDED              -> decide(Abort)
	:: entry == Arrival && p == up[x].cursor -> onAnswer()
	:: else
	fi
}

/* The leader says "committed" from acknowledgements that it has not logged. */
#define ACKED(p, shard) (acked[shard] >= payment[p].last[shard])
#if defined(TELL_AT_DECISION)
#define DELIVERED(p) true
#elif defined(FORGET_UNASKED_SHARD)
#define DELIVERED(p) (ACKED(p, PAYER) && (payment[p].unasked || ACKED(p, PAYEE)))
#else
#define DELIVERED(p) (ACKED(p, PAYER) && ACKED(p, PAYEE))
#endif

inline tell() {
	learn(P.outcome);
	check(CommittedMeansApplied, P.outcome == Abort || HAS(posted[PAYER] & posted[PAYEE], p));
	told = told | BIT(p)
}

/*
 * A new leader lacks the entries that were not replicated. It knows of no
 * acknowledgement; reading one from the log is like hearing it again.
 */
inline replaceCoordinatorLeader() {
	do
	:: len(unreplicated) > 0 -> unreplicated ? _, _, _
	:: else -> break
	od;
	acked[PAYER] = 0; acked[PAYEE] = 0;
	knowsPayee = false
}

#ifdef GUESS_EXISTENCE
#define MAY_SKIP true
#else
#define MAY_SKIP knowsPayee
#endif

/* ---- The participants ---- */

inline prepare() {
	if
	:: x == PAYER && available > 0 || x == PAYEE && payeeExists ->
		check(EveryVoterAgreed, x == PAYEE || HAS(agreed[p], SIGNER));
		when(x == PAYER, available--);
		holds[x] = holds[x] | BIT(p);
		post(up[x], Prepared)
	:: else -> post(up[x], Refused)
	fi
}

inline release() {
	learn(Abort);
	when(x == PAYER && HAS(holds[x], p), available++);
	holds[x] = holds[x] & ~BIT(p)
}

inline land(allowed) {
	learn(Commit);
	check(MoneyIsConserved, allowed && !HAS(posted[x], p));
	holds[x] = holds[x] & ~BIT(p);
	posted[x] = posted[x] | BIT(p)
}

/* Any message ever sent may arrive. Only the next one is taken. */
inline receive() {
#if defined(APPLY_TWICE)
	p = down[x].cursor;
	when(p > 0 && up[x].sent < PAYMENTS, select (p : p - 1 .. down[x].cursor));
#elif defined(APPLY_OUT_OF_ORDER)
	select (p : down[x].cursor .. down[x].sent - 1);
#else
	p = down[x].cursor;
#endif
	logged[x] = p + 1;
#ifdef ACK_BEFORE_REPLICATION
	everAcked[x] = logged[x]
#endif
}

inline applyAtParticipant() {
	down[x].cursor = MAX(down[x].cursor, logged[x]);
	p = down[x].payment[logged[x] - 1];
	entry = down[x].kind[logged[x] - 1];
	if
	:: entry == Prepare          -> prepare()
	:: entry == Abort            -> release()
	:: entry == Commit           -> land(HAS(holds[x], p))
	:: entry == CommitWithCredit -> land(payeeExists)
	fi;
	logged[x] = 0;
	everAcked[x] = down[x].cursor
}

/* ---- Who does what ---- */

#define step(guard, action) atomic { guard -> action; entry = 0; p = 0; x = 0 }
#define CAN_LOG(kind, a, b) (len(unreplicated) < UNREPLICATED && !(unreplicated ?? [kind, eval(a), eval(b)]))
#define LOG(kind, a, b) unreplicated ! kind, a, b
#define OPEN(p) (payment[p].open && payment[p].outcome == 0)

/* The proposer retries until it has an answer. The deadline logs a no for it. */
proctype proposer(byte id) {
end:	do
	:: step(!payment[id].open && (id == 0 || payment[0].open) && CAN_LOG(Propose, id, MAY_SKIP), LOG(Propose, id, MAY_SKIP))
	:: step(OPEN(id) && CAN_LOG(No, id, 0), LOG(No, id, 0))
	:: step(!HAS(told, id) && (payment[id].outcome == Abort || payment[id].outcome == Commit && DELIVERED(id)),
		p = id; tell())
	od
}

/*
 * A voter says yes at any time, or too late. Its no is the same entry as the
 * deadline's, so that too comes at any time: before its yes, after it, or
 * behind the entry that decides.
 */
proctype voter(byte id, who) {
end:	do
	:: step(OPEN(id) && !HAS(payment[id].yes, who) && CAN_LOG(Yes, id, who),
		agreed[id] = agreed[id] | BIT(who); LOG(Yes, id, who))
	od
}

proctype coordinator() {
end:	do
	:: step(len(unreplicated) > 0, applyNext())
	:: step(crashes < CRASHES, crashes++; replaceCoordinatorLeader())
	od
}

proctype participant(byte shard) {
end:	do
	:: step(logged[shard] == 0 && down[shard].cursor < down[shard].sent,
		x = shard; receive())
	:: step(logged[shard] != 0, x = shard; applyAtParticipant())
	:: step(logged[shard] != 0 && crashes < CRASHES, crashes++; logged[shard] = 0)
	:: step(up[shard].cursor < up[shard].sent && CAN_LOG(Arrival, up[shard].cursor, shard),
		LOG(Arrival, up[shard].cursor, shard))
	:: step(acked[shard] < everAcked[shard], select (x : acked[shard] + 1 .. everAcked[shard]); acked[shard] = x)
	:: step(shard == PAYEE && !payeeExists, payeeExists = true)
#ifdef ABORT_ON_OWN_TIMER
	:: step(HAS(holds[shard], 0), x = shard; release())
#endif
	od
}

init {
	byte funds;
	atomic {
		select (funds : 1 .. PAYMENTS);
		available = funds;
		for (p : 0 .. PAYMENTS - 1) {
			run proposer(p);
			for (x : 0 .. VOTERS - 1) { run voter(p, x) }
		};
		run coordinator(); run participant(PAYER); run participant(PAYEE);
		p = 0; x = 0
	};

	/* Every step above makes progress, so every run comes to rest. */
	timeout;
	check(AllIsDecided, told == BIT(PAYMENTS) - 1 && holds[PAYER] == 0 && holds[PAYEE] == 0);
	check(MoneyIsConserved, posted[PAYER] == posted[PAYEE] && available + SIZE(posted[PAYER]) == funds)
}
