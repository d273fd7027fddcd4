/*
 * Rejoining: one shard's replicas run Raft while they reboot, and while their
 * disks are wiped or replaced by old copies.
 *
 * Each turn of the main loop is one event and the exchange that it starts.
 * Any message may be lost, or held back and delivered after any number of
 * later events. A replica's writes are durable before its message leaves.
 */
#include "common.pml"

promise(OneLeaderPerTerm);
promise(AppliedEntriesAgree);   /* durability: nothing replicated is ever replaced */
promise(NobodyIsShutOut);       /* running replicas do not ignore each other for ever */
promise(NobodyWaitsInVain);     /* no replica that may go on, and has heard all, waits for an entry that none has */

#ifndef N
#define N 3             /* replicas */
#endif
#ifdef LED              /* the last replica leads from the start, which leaves room for a larger N */
#define TERMS 1
#endif
#ifndef TERMS
#define TERMS 2         /* the highest term; at most 3 */
#endif
#ifndef ENTRIES
#define ENTRIES 1       /* the longest log; at most 3 */
#endif
#ifndef RESTARTS
#define RESTARTS 1      /* reboots, old disks and empty disks, in all */
#endif
#ifndef VICTIMS
#define VICTIMS N       /* how many of the replicas can restart */
#endif
#ifndef HOLDS
#define HOLDS true      /* which messages the network can hold back, one at a time */
#endif
#ifndef COPIES
#define COPIES true     /* whether replica 0 can come back on an old copy of its disk */
#endif
#ifndef VOUCHES
#define VOUCHES false   /* whether an operator vouches, truthfully, for disks */
#endif
#ifndef ASSUME
#define ASSUME A_MINORITY   /* which disks may be lost: see Faults */
#endif
#ifdef FEW_PATHS        /* of five, led: the leader reaches only the two victims, and each of those asks only three */
#define TALKS (r == 4 && peer < 2 || r == 0 && peer > 0 && peer < 4 || r == 1 && peer > 1)
#else
#define TALKS (r != peer)
#endif

#define MAJORITY (N / 2 + 1)

/* A log is its entries' terms, two bits each, first entry lowest. */
#define LENGTH(log) ((log > 0) + (log > 3) + (log > 15))
#define PREFIX(log, n) (log & (BIT(2 * (n)) - 1))
#define EXTENDS(log, start) (PREFIX(log, LENGTH(start)) == start)
#define TERM_AT(log, n) (log << 2 >> 2 * (n) & 3)
/* END orders logs by their last entry's (term, index). */
#define END(log) (4 * TERM_AT(log, LENGTH(log)) + LENGTH(log))

typedef Disk {
	byte term;
	byte vote;          /* the set voted for in term: one replica, or none */
	byte log;
	byte recoveryPoint; /* an END that the replica may once have acknowledged */
	byte number[N];     /* every replica's incarnation, its own included */
	byte nonce[N];      /* the attempt that each number came from */
	bool rejoining;
	bool lost;          /* known to have forgotten, and not yet at its recovery point */
	bool proof          /* it has heard of a sync that replica 0 made after its disk was copied */
}

typedef Memory {
	bool leader;
	byte votes;         /* a candidate's */
	byte match[N];      /* a leader's */
	byte commit;
	byte answered;      /* a rejoiner's: who accepted its number, */
	byte saidLost;
	byte saidSound;     /* which of them had caught up, and have not been heard to start again, */
	byte ownNumber[N];
	bool outdated;      /* for MUST_GO_ON alone: a replica has restarted since the first of these answers */
	bool sawProof;      /* whether any had that proof, */
	bool sawCopy;       /* whether replica 0 was rejoining with the copy's count of syncs, */
	/* and the most that they reported */
	byte bestTerm;
	byte bestEnd;
	byte bestNumber[N]
}

mtype = { Ask, Answer, Refusal, Campaign, Vote, Append, Ack, Heartbeat };

typedef Message {
	mtype kind;
	byte from, to;
	byte fromNumber, toNumber;
	byte term;
	byte value;         /* a log, an END, an index or a number, by kind */
	byte nonce;
	byte number[N];
#if N > 3
	byte nonces[N];
#endif
	bool lost;
	bool sound;
	bool proof, copy
}

Disk disk[N];
Memory memory[N];
chan oldCopy = [1] of { Disk };     /* of replica 0's disk: the replicas are alike */
chan held = [1] of { Message };
hidden Disk discarded;
byte restarts;

/* What really happened. Only the checks and the faults read these. */
byte elected;           /* the terms that have had a leader */
byte applied;           /* the longest log that anyone has applied */
byte forgot;            /* the replicas that lost data and have not caught up yet */
bool unnoticed;         /* replica 0 is one of them, and cannot tell */
byte witnesses;         /* the replicas that have heard from replica 0 since its disk was copied, at first or second hand */
bool rolledBack;        /* replica 0 went back to that copy with its memory, and has not found out */

/* Replica r is handling message m, or talking to peer. All zero between turns. */
byte r, peer, i, n;
Message m;
#define D disk[r]
#define M memory[r]
#define EACH(i) for (i : 0 .. N - 1)

inline dropMessage() {
	m.kind = 0; m.from = 0; m.to = 0; m.fromNumber = 0; m.toNumber = 0;
	m.term = 0; m.value = 0; m.nonce = 0; m.lost = false; m.sound = false; m.proof = false; m.copy = false;
#if N > 3
	EACH(i) { m.nonces[i] = 0 };
#endif
	EACH(i) { m.number[i] = 0 }
}

#define send(what, payload) n = payload; address(what)

inline address(what) {
	dropMessage();
	m.kind = what; m.from = r; m.to = peer; m.value = n;
	m.fromNumber = D.number[r];
	when(what != Ask, m.toNumber = D.number[peer]; m.term = D.term);
#if N > 3 && !defined(ASK_A_MAJORITY_ONLY)
	when(what != Ask, EACH(i) { m.number[i] = D.number[i]; m.nonces[i] = D.nonce[i] })
#endif
}

inline forgetAnswers() {
	M.answered = 0; M.saidLost = 0; M.saidSound = 0; M.outdated = false; M.sawProof = false; M.sawCopy = false; M.bestTerm = 0; M.bestEnd = 0;
	EACH(i) { M.bestNumber[i] = 0; M.ownNumber[i] = 0 }
}

/* ---- Raft ---- */

inline apply(index) {
	n = PREFIX(D.log, index);
	check(AppliedEntriesAgree, LENGTH(n) == index && (EXTENDS(applied, n) || EXTENDS(n, applied)));
	applied = MAX(applied, n)
}

inline stepDown() {
	M.leader = false; M.votes = 0; M.commit = 0;
	EACH(i) { M.match[i] = 0 }
}

inline propose() {
	when(LENGTH(D.log) < ENTRIES, D.log = D.log | D.term << 2 * LENGTH(D.log))
}

inline checkRecoveryPoint() {
	if
	:: END(D.log) >= D.recoveryPoint ->
		D.recoveryPoint = 0; D.lost = false;
		forgetAnswers();
		forgot = forgot & ~(BIT(r) & ~rolledBack);
		when(r == 0 && !rolledBack, unnoticed = false)
	:: else
	fi
}

inline onCampaign() {
	if
	:: (D.vote == 0 || D.vote == BIT(peer)) && m.value >= MAX(END(D.log), D.recoveryPoint) ->
		D.vote = BIT(peer);
		send(Vote, 0)
	:: else -> dropMessage()
	fi
}

inline onVote() {
	when(M.votes != 0, M.votes = M.votes | BIT(peer));
	if
	:: SIZE(M.votes) >= MAJORITY ->
		check(OneLeaderPerTerm, !HAS(elected, D.term));
		elected = elected | BIT(D.term);
		M.votes = 0; M.leader = true;
		propose()
	:: else
	fi;
	dropMessage()
}

/* An append carries the leader's whole log, which stands for Raft's probing. */
inline onAppend() {
	stepDown();
	when(!EXTENDS(D.log, m.value), D.log = m.value);
	checkRecoveryPoint();
	send(Ack, LENGTH(m.value))
}

inline onAck() {
	if
	:: M.leader && m.value > M.match[peer] ->
		M.match[peer] = m.value;
		n = 1;
		EACH(i) { n = n + (M.match[i] >= m.value) };
		when(n >= MAJORITY && m.value > M.commit && TERM_AT(D.log, m.value) == D.term,
			M.commit = m.value; apply(M.commit))
	:: else
	fi;
	dropMessage()
}

/* As in the Raft library, a heartbeat's commit index is taken on trust. */
inline onHeartbeat() {
	stepDown();
	apply(m.value);
	dropMessage()
}

/* ---- Rejoining ---- */

/* A replica that waits at a recovery point goes on asking, since the log that had it may be lost. */
#define ASKS (D.rejoining || D.recoveryPoint != 0)

inline startRejoining(above) {
	stepDown();
	forgetAnswers();
	D.rejoining = true;
	when(r == 0, rolledBack = false);
	D.number[r] = above + 1;
	D.nonce[r] = restarts       /* stands for a random number */
}

/* From here on the peer's earlier incarnations are not heard. */
inline acceptNumber(attempt) {
	D.number[peer] = m.fromNumber;
	D.nonce[peer] = attempt;
#ifndef KEEP_MATCH
	M.match[peer] = 0;
#endif
	when(N > 3, M.votes = M.votes & ~BIT(peer))
}

/* Of more than three, one may not have been asked. It hears of the new number from whoever helps it to a majority. */
inline learnNumbers() {
	EACH(i) {
		when(i != r && m.number[i] > D.number[i],
			D.number[i] = m.number[i]; D.nonce[i] = m.nonces[i]; M.match[i] = 0; M.votes = M.votes & ~BIT(i))
	}
}

/* Rejoining replicas answer too: after a power cut there is nobody else. */
inline onAsk() {
	when(m.fromNumber > D.number[peer], acceptNumber(m.nonce));
	m.toNumber = m.fromNumber; m.fromNumber = 0; m.from = r; m.to = peer;
	/* An asker that has rejoined is content with the number, which may have come without its nonce. */
	if
	:: m.toNumber == D.number[peer] && (m.nonce == D.nonce[peer] || !disk[peer].rejoining && m.nonce == disk[peer].nonce[peer]) ->
		m.kind = Answer; m.term = D.term; m.value = END(D.log); m.lost = D.lost;
		m.sound = N > 3 && !ASKS;
#ifdef NEVER_LOWER
		m.value = MAX(m.value, D.recoveryPoint);
#endif
#ifdef COUNT_SYNCS
		m.proof = D.proof; m.copy = r == 0 && D.rejoining && unnoticed;
#endif
#ifdef LOST_ONLY_WHILE_REJOINING
		m.lost = D.lost && D.rejoining;
#endif
		EACH(i) { m.number[i] = D.number[i] };
#ifdef ANSWER_WITH_OLD_NUMBER
		m.number[r] = m.number[r] - D.rejoining
#endif
	:: else ->
		m.kind = Refusal; m.value = D.number[peer]
	fi
}

#define FOR_THIS_ATTEMPT (ASKS && m.toNumber == D.number[r] && m.nonce == D.nonce[r])

#ifdef ASK_ONE_THAT_AGREES
#define HEARD_ENOUGH (SIZE(M.answered) == N - 1 || !D.lost && !disk[peer].rejoining && \
	disk[peer].term == D.term && disk[peer].vote == D.vote && disk[peer].log == D.log)
#else
#define HEARD_ENOUGH (SIZE(M.answered) == N - 1 || SIZE(M.saidSound) >= MAJORITY)
#endif

#ifdef IGNORE_LOST
#define MAJORITY_LOST false
#elif defined(LOST_ONLY_BY_ITS_OWN_WORD)
#define MAJORITY_LOST (SIZE(M.saidLost) + D.lost >= MAJORITY)
#else
#define SHOWN_UP (M.sawCopy && (M.sawProof || D.proof))
#define MAJORITY_LOST (SIZE(M.saidLost | SHOWN_UP) + D.lost >= MAJORITY)
#endif

inline finishRejoining() {
	D.term = MAX(D.term, M.bestTerm);
	D.vote = BIT(r);
#ifndef NO_RECOVERY_POINT
	when(M.bestEnd > END(D.log), D.recoveryPoint = MAX(D.recoveryPoint, M.bestEnd));
#endif
	EACH(i) {
		when(i != r && M.bestNumber[i] > D.number[i], D.number[i] = M.bestNumber[i]; D.nonce[i] = 0)
	};
	D.rejoining = false
}

/* A later rejoin that asks only a majority must meet one that knows this number. */
#if N > 3 && !defined(VOUCH_UNHEARD)
#define CURRENT(i) (HAS(M.answered, i) && M.ownNumber[i] == M.bestNumber[i])
#define KNOWN_WELL_ENOUGH (CURRENT(0) + CURRENT(1) + CURRENT(2) + CURRENT(3) + CURRENT(4) >= N / 2)
#else
#define KNOWN_WELL_ENOUGH true
#endif

/* The operator's word stands in for the sync marker, and for nothing else. */
inline vouch() {
	D.vote = BIT(r);
	D.rejoining = false;
	forgetAnswers()
}

inline onAnswer() {
	if
	:: FOR_THIS_ATTEMPT ->
		M.answered = M.answered | BIT(peer);
		M.saidLost = M.saidLost & ~BIT(peer) | m.lost << peer;
		M.sawProof = M.sawProof || m.proof;
		when(peer == 0, M.sawCopy = m.copy);
		when(r == 0 && D.rejoining && unnoticed && m.proof, D.lost = true);
		M.bestTerm = MAX(M.bestTerm, m.term);
		M.bestEnd = MAX(M.bestEnd, m.value);
		EACH(i) { M.bestNumber[i] = MAX(M.bestNumber[i], m.number[i]) };
#if N > 3
		M.saidSound = M.saidSound & ~BIT(peer) | m.sound << peer;
		M.ownNumber[peer] = m.number[peer];
#ifndef COUNT_OUTDATED_ANSWERS
		EACH(i) { when(M.ownNumber[i] < M.bestNumber[i], M.saidSound = M.saidSound & ~BIT(i)) };
#endif
#endif
		if
		:: HEARD_ENOUGH && !MAJORITY_LOST ->
			if
			:: D.rejoining -> finishRejoining()
#ifdef NEVER_LOWER
			:: else
#else
			:: else        -> D.recoveryPoint = MIN(D.recoveryPoint, M.bestEnd)
#endif
			fi;
#ifdef MUST_GO_ON       /* it needs HOLDS=false */
			n = 0;
			EACH(i) { n = MAX(n, END(disk[i].log)) };
			check(NobodyWaitsInVain, D.recoveryPoint <= n || M.outdated);
#endif
			forgetAnswers();
			checkRecoveryPoint()
		:: else
		fi
	:: else
	fi;
	dropMessage()
}

inline onRefusal() {
	when(D.rejoining && FOR_THIS_ATTEMPT, startRejoining(m.value));
	dropMessage()
}

/*
 * A peer can know a higher number for a replica than the replica does: an ask
 * from a dead attempt arrives after a later attempt finished with less.
 */
inline onRaftMessage() {
#ifdef ROLL_BACK_MEMORY
	/* Messages count their sender's syncs, and those that it has seen of the receiver. */
	when(rolledBack && r == 0 && HAS(witnesses, peer), D.lost = true; unnoticed = false; startRejoining(D.number[r]));
	when(rolledBack && peer == 0 && HAS(witnesses, r), m.term = 0);
	when(!rolledBack && peer == 0 && len(oldCopy) > 0, witnesses = witnesses | BIT(r));
#endif
#ifdef COUNT_SYNCS
	/* Messages have the counts of syncs that their sender has heard of. It needs HOLDS=false, since this reads the sender's state. */
	if
	:: r != 0 && !D.rejoining && len(oldCopy) > 0 && forgot == 0 && (peer == 0 || HAS(witnesses, peer)) ->
		witnesses = witnesses | BIT(r);
#ifdef FIRST_HAND_ONLY
		D.proof = D.proof || peer == 0
#else
		D.proof = true
#endif
	:: else
	fi;
#endif
#if N > 3
	when(!D.rejoining, learnNumbers());
#endif
	when((VOUCHES || N > 3) && !D.rejoining && m.fromNumber > D.number[peer], acceptNumber(0));
#ifndef STAY_OUTNUMBERED
	when(!D.rejoining && m.toNumber > D.number[r], startRejoining(m.toNumber));
#endif
	check(NobodyIsShutOut, D.rejoining || m.toNumber <= D.number[r] && m.fromNumber <= D.number[peer]);
	if
#ifdef HEAR_OLD_INCARNATIONS
	:: D.rejoining || m.term < D.term ->
#else
	:: D.rejoining || m.term < D.term || m.toNumber != D.number[r] || m.fromNumber != D.number[peer] ->
#endif
		dropMessage()
	:: else ->
		when(m.term > D.term, stepDown(); D.term = m.term; D.vote = 0);
		if
		:: m.kind == Campaign  -> onCampaign()
		:: m.kind == Vote      -> onVote()
		:: m.kind == Append    -> onAppend()
		:: m.kind == Ack       -> onAck()
		:: m.kind == Heartbeat -> onHeartbeat()
		fi
	fi
}

inline receive() {
	r = m.to; peer = m.from;
	if
	:: m.kind == Ask     -> onAsk()
	:: m.kind == Answer  -> onAnswer()
	:: m.kind == Refusal -> onRefusal()
	:: else              -> onRaftMessage()
	fi
}

/* ---- Faults ---- */

inline wipe() {
	D.term = 0; D.vote = 0; D.log = 0; D.recoveryPoint = 0; D.proof = false;
	witnesses = witnesses & ~BIT(r);
	EACH(i) { D.number[i] = 0; D.nonce[i] = 0 }
}

/*
 * Losses that their replicas know of are unlimited. ASSUME says when replica r may lose data while
 * one, itself or another, has forgotten without knowing it and has not caught up. It is one of these.
 */
/* Only a minority has forgotten and not caught up. */
#define A_MINORITY (SIZE(forgot | BIT(r)) < MAJORITY)
/* That, or a replica that heard of the forgotten syncs before any loss keeps its disk. It needs COUNT_SYNCS. */
#define A_MINORITY_OR_A_WITNESS (A_MINORITY || (witnesses & ~BIT(r)) != 0)
/* That, or the one that does not know has rejoined, and so has a recovery point. */
#define A_MINORITY_UNTIL_REJOINED (A_MINORITY || r != 0 && !disk[0].rejoining)
#define NOTHING true

#ifdef ROLL_BACK_MEMORY
#define ALL_HAVE_HEARD (SIZE(witnesses) == N - 1)
/* The machine goes back with its sync marker, so the replica does not rejoin. ROLL_BACK_MEMORY says when it may. */
inline restart() {
	restarts++;
	if
	:: r == 0 && len(oldCopy) > 0 && ROLL_BACK_MEMORY ->
		oldCopy ? D;
		stepDown();
		rolledBack = true; unnoticed = true; forgot = BIT(r)
	:: else
	fi
}
#else
inline restart() {
	restarts++;
	if
	:: true                                         /* a reboot, with the true disk */
	:: !unnoticed || ASSUME ->
		if
		:: wipe()
		:: r == 0 && nempty(oldCopy) -> oldCopy ? <D>   /* the sync marker shows it up */
		fi;
		D.lost = true; forgot = forgot | BIT(r)
	:: r == 0 && len(oldCopy) > 0 && ASSUME ->
		oldCopy ? <D>;                              /* with a reboot, so no sync marker */
		unnoticed = true; forgot = forgot | BIT(r)
	fi;
#ifdef MUST_GO_ON
	EACH(i) { memory[i].outdated = memory[i].answered != 0 };
#endif
	when(restarts == RESTARTS && len(oldCopy) > 0, oldCopy ? discarded);
#ifdef TRUST_THE_DISK
	stepDown(); D.lost = false
#else
	startRejoining(D.number[r])
#endif
}
#endif

/* With no second term to replace an entry, it is enough that no majority would vote for a log that lacks it. */
inline checkNoMajorityLacks() {
	n = 0;
	EACH(i) { n = n + (!disk[i].rejoining && MAX(END(disk[i].log), disk[i].recoveryPoint) < END(applied)) };
	check(AppliedEntriesAgree, n < MAJORITY)
}

active proctype shard() {
#ifdef LED
	d_step { EACH(i) { disk[i].term = 1; disk[i].vote = BIT(N - 1) }; memory[N - 1].leader = true; elected = BIT(1); i = 0 };
#endif
	do
	:: atomic {
		select (r : 0 .. N - 1);
		select (peer : 0 .. N - 1);
		if
		:: r == peer && !D.rejoining && D.term < TERMS && END(D.log) >= D.recoveryPoint ->
			stepDown(); D.term++; D.vote = BIT(r); M.votes = BIT(r)
		:: r == peer && M.leader            -> propose()
		:: TALKS && M.votes != 0            -> send(Campaign, END(D.log))
		:: TALKS && M.leader                -> send(Append, D.log)
		:: TALKS && M.leader                -> send(Heartbeat, MIN(M.match[peer], M.commit))
		:: TALKS && ASKS                    -> send(Ask, 0); m.nonce = D.nonce[r]
		:: r == peer && VOUCHES && D.rejoining && !HAS(forgot, r) && KNOWN_WELL_ENOUGH -> vouch()
		:: r == peer && r < VICTIMS && restarts < RESTARTS -> restart()
		:: r + peer == 0 && COPIES && restarts < RESTARTS && len(oldCopy) == 0 -> oldCopy ! D
		:: r + peer == 0 && len(held) > 0   -> held ? m
		:: else
		fi;
		do
		:: m.kind == 0                            -> break
		:: m.kind != 0                            -> d_step { receive(); i = 0 }
		:: m.kind != 0                            -> d_step { dropMessage(); i = 0 }
		:: m.kind != 0 && len(held) == 0 && HOLDS -> d_step { held ! m; dropMessage(); i = 0 }
		od;
#ifdef LED
		checkNoMajorityLacks();
#endif
		r = 0; peer = 0; i = 0; n = 0
	}
	od
}
