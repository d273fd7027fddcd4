/*
 * Forgetting: one id's life at its coordinating shard, while the floor rises,
 * settled payments are sealed, and the cluster is restored from backups. Ids do
 * not affect each other, so one is enough. Its time is any time at all.
 *
 * A call can be applied at any moment, again and again, which covers replays
 * and copies that arrive late. The id clock rises by any amount at any moment,
 * and so does the floor beneath it. clock.pml shows how fast they should.
 *
 * Old ids are looked up on a replica that may be any distance behind. It takes
 * a view of its applied state in one step, and reads segments in later steps.
 */
#include "common.pml"

promise(NoIdStartsTwice);
promise(AnswersAreFinal);           /* unless a restore goes back to before the answer */
promise(CommittedIsNeverExpired);   /* not even after a restore */
promise(LostPaymentsCanBeRepeated); /* until the operator lets the floor go */

#ifndef RESTORES
#define RESTORES 1
#endif
#ifndef BACKUPS
#define BACKUPS 1       /* kept at once */
#endif
#ifndef SEGMENTS
#define SEGMENTS 2      /* they are numbered from 1 */
#endif
#ifndef TIMES
#define TIMES 3         /* in each generation */
#endif

/* The generation is a time's high digits, so its times are above all earlier ones. */
#define FIRST_TIME(g) ((g) * TIMES)

mtype = { Open, Committed, Aborted, Expired, Lost };

/* What a shard's applied state says about the id. */
typedef Applied {
	byte floor;
	mtype row;          /* Open, an outcome once it is settled, or nothing */
	byte chain;         /* how many segments */
	byte sealedIn;      /* the segment that holds the id. A reader learns it by reading that one */
	mtype sealed;       /* the outcome there */
	byte ofItsTime;     /* the first segment sealed after the floor passed the id */
	bool inGap          /* the gap of some restore covers the id */
}

inline copy(to, from) {
	to.floor = from.floor; to.row = from.row; to.chain = from.chain; to.sealedIn = from.sealedIn;
	to.sealed = from.sealed; to.ofItsTime = from.ofItsTime; to.inGap = from.inGap
}

byte id;                /* its time */

/* The shard, at the end of its replicated log. */
Applied shard;
byte clock, generation;
bool floorWaits;
bool queued;            /* a leader has found the id within bounds, and not yet logged it */

Applied replica;
Applied view;             /* a reader's, on that replica */
byte next;              /* the segment that it will read next, or 0 if it is idle */
Applied blank;            /* never written */

typedef Backup {
	bool taken;
	Applied state;
	byte clock, generation;
	bool started;
	mtype told
}
Backup backup[BACKUPS];
#define B backup[b]

/* What really happened. Only the checks read these. */
bool started;           /* in the history that the running cluster continues */
mtype told;             /* likewise */
bool everCommitted;     /* in any cluster */
bool toRepeat;          /* the last restore lost its commit, and the operator is still waiting */

/* Scratch, zero between steps. */
byte b;

inline tell(answer) {
	check(AnswersAreFinal, told == 0 || told == answer);
	check(CommittedIsNeverExpired, answer != Expired || !everCommitted);
	told = answer
}

/* ---- The state machine. It never reads a segment. ---- */

#define IN_BOUNDS (shard.floor <= id && id <= clock)
#define SETTLED(state) (state.row == Committed || state.row == Aborted)

#ifdef CHECK_BEFORE_LOGGING
#define MAY_START queued
#else
#define MAY_START IN_BOUNDS
#endif

/* An id that is too far ahead is refused. That is not an outcome, so nothing is told. */
inline pay() {
	if
	:: MAY_START ->
		check(NoIdStartsTwice, !started);
		started = true;
		shard.row = Open
	:: else ->
		check(LostPaymentsCanBeRepeated, started || !toRepeat);
#ifdef EXPIRE_IN_APPLY
		when(id < shard.floor, tell(Expired));
#endif
#ifdef AHEAD_IS_FINAL
		when(id > clock, tell(Aborted));
#endif
	fi;
	queued = false
}

/* A cancel, a no or the deadline aborts an open payment. A cancel can also come before the proposal. */
#ifdef ABORT_BELOW_FLOOR
#define MAY_RECORD_ABORT (id <= clock)
#else
#define MAY_RECORD_ABORT IN_BOUNDS
#endif

inline seal() {
	shard.chain++;
	if
	:: when(SETTLED(shard) && shard.sealedIn == 0, shard.sealedIn = shard.chain; shard.sealed = shard.row)
	:: shard.ofItsTime != 0     /* one that settled late may wait for a later segment still */
	fi;
	when(id < shard.floor && shard.ofItsTime == 0, shard.ofItsTime = shard.chain)
}

/* Each replica deletes its own row when it likes, by its own applied state. */
#ifdef FORGET_ABOVE_FLOOR
#define MAY_DELETE(state) (state.row != 0 && state.sealedIn != 0)
#else
#define MAY_DELETE(state) (state.row != 0 && state.sealedIn != 0 && id < state.floor)
#endif

#ifdef FLOOR_FALLS
#define LOWEST_FLOOR 0
#else
#define LOWEST_FLOOR shard.floor
#endif

/* ---- A reader ---- */

inline endRead() {
	copy(view, blank);
	next = 0
}

inline beginRead() {
	copy(view, replica);
	next = 1;
#if defined(OVERLOOK_OPEN)
	when(view.row == Open, view.row = 0);
#elif defined(OVERLOOK_UNSEALED)
	when(SETTLED(view), view.row = 0);
#elif defined(FLOOR_FROM_ELSEWHERE)
	view.floor = shard.floor;
#elif defined(UNREPLICATED_FLOOR)
	when(!floorWaits, view.floor = clock);      /* a deposed leader's last entry */
#elif defined(ASK_ANY_SHARD)
	copy(view, blank); view.floor = replica.floor;
#endif
}

#ifdef SEARCH_BY_TIME
#define SEARCHED (view.ofItsTime == 0 || next <= view.ofItsTime)
#else
#define SEARCHED true
#endif

/* A segment may be out of reach: not written yet, damaged, or in an archive that is down. */
inline readSegment() {
	if
	:: SEARCHED && next == view.sealedIn -> tell(view.sealed); endRead()
	:: !SEARCHED || next != view.sealedIn -> next++
#ifdef SKIP_UNREADABLE
	:: next++
#else
	:: endRead()        /* "unknown" */
#endif
	fi
}

/* An open payment, or an absent id that is not below the floor, is for the leader to answer. */
inline conclude() {
#ifdef ROWS_READ_LATER
	view.row = replica.row;
#endif
	if
	:: SETTLED(view)                                   -> tell(view.row)
	:: view.row == 0 && id < view.floor && !view.inGap -> tell(Expired)
	:: view.row == 0 && id < view.floor && view.inGap  -> tell(Lost)
	:: else
	fi;
	endRead()
}

/* ---- Backups ---- */

inline takeBackup() {
	B.taken = true;
	copy(B.state, shard);
	B.clock = clock; B.generation = generation; B.started = started; B.told = told
}

/* Only to keep the search small. */
inline discardBackups() {
	for (b : 0 .. BACKUPS - 1) {
		B.taken = false;
		copy(B.state, blank);
		B.clock = 0; B.generation = 0; B.started = false; B.told = 0
	}
}

#if defined(NO_GAP)
#define IN_NEW_GAP false
#elif defined(GAP_FROM_BACKUP_TIME)
#define IN_NEW_GAP (B.clock <= id && id < clock)
#elif defined(GAP_ENDS_BY_THE_WALL)
#define IN_NEW_GAP (B.state.floor <= id && id <= clock + 1)
#else
#define IN_NEW_GAP (B.state.floor <= id && id < clock)
#endif

/* Like the generation, earlier gaps come from the cluster that ran last. A backup cannot know of them all. */
#ifdef GAPS_FROM_BACKUP
#define IN_OLD_GAP B.state.inGap
#else
#define IN_OLD_GAP shard.inGap
#endif

/* The old cluster has been stopped, and answers nobody. */
inline restore() {
	toRepeat = B.generation == generation && (shard.row == Committed || shard.sealed == Committed);
	started = B.started;
	when(told != B.told, told = 0);

	generation++;
#ifdef GAP_ENDS_BY_THE_WALL
	select (clock : B.clock .. FIRST_TIME(generation));
#else
	clock = FIRST_TIME(generation);
#endif
	copy(replica, B.state);
	replica.inGap = IN_OLD_GAP || IN_NEW_GAP;
	copy(shard, replica);
	floorWaits = true;
	queued = false;
	endRead();
	when(generation == RESTORES, discardBackups())
}

#ifdef FLOOR_DOES_NOT_WAIT
#define FLOOR_MOVES true
#else
#define FLOOR_MOVES (!floorWaits)
#endif

/* ---- Who does what ---- */

#define step(guard, action) atomic { guard -> action; b = 0 }

active proctype cluster() {
	atomic { select (id : 0 .. FIRST_TIME(RESTORES + 1) - 1) };
end:	do
	:: step(clock + 1 < FIRST_TIME(generation + 1), clock++)
	:: step(FLOOR_MOVES, select (b : LOWEST_FLOOR .. clock); shard.floor = b)
#ifdef CHECK_BEFORE_LOGGING
	:: step(IN_BOUNDS, queued = true)
#endif
	:: step(shard.row == 0, pay())
	:: step(shard.row == Open || shard.row == 0 && MAY_RECORD_ABORT, shard.row = Aborted)
	:: step(shard.row == Open, shard.row = Committed; everCommitted = true)
	:: step(SETTLED(shard), tell(shard.row))
	:: step(shard.chain < SEGMENTS, seal())
	:: step(MAY_DELETE(shard), shard.row = 0)

	:: atomic { copy(replica, shard) }
	:: step(MAY_DELETE(replica), replica.row = 0)
	:: step(next == 0, beginRead())
	:: step(next != 0 && view.row == 0 && next <= view.chain, readSegment())
	:: step(next != 0 && (view.row != 0 || next > view.chain), conclude())

	:: step(generation < RESTORES, select (b : 0 .. BACKUPS - 1); takeBackup())
	:: step(generation < RESTORES, select (b : 0 .. BACKUPS - 1); if :: B.taken -> restore() :: else fi)
	:: step(floorWaits, floorWaits = false; toRepeat = false)
	od
}
