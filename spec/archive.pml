/*
 * Keeping a segment: settled rows are sealed, written by each of three replicas,
 * copied to an archive of two places, and dropped. Meanwhile replicas crash,
 * lose their disks and catch up by copying. Segments do not affect each other,
 * so one is enough.
 *
 * Any upload or copy may arrive damaged, and its sender may not notice. Any
 * replica may upload at any time, as a deposed leader might, and so may the
 * cluster that a restore replaced. The archive may be out of reach for ever.
 *
 * Two assumptions: a disk is lost only while the other replicas say that they
 * are ready, and only one of the archive's places ever loses what it holds.
 */
#include "common.pml"

promise(NoSegmentIsLost);

#define N 3
#ifndef NAMES
#define NAMES 2         /* how many uploads each place can take */
#endif

/* How far the log has come. */
#define SETTLED 0
#define SEALED 1
#define ARCHIVED 2
byte log;

mtype = { Unsynced, Good, Bad };    /* Bad: its rows do not have the hash in the chain */

typedef Replica {
	bool ready;
	byte applied;
	bool rows;
	mtype file;
	bool listed;        /* it is catching up, and has asked which segments to copy, */
	bool wanted         /* and this was one */
}
Replica replica[N];
#define R replica[r]
#define DONOR replica[donor]

/* The archive. Object o is in place o / NAMES. */
#define OBJECTS (2 * NAMES)
#define PLACE(p) (BIT(NAMES) - 1 << (p) * NAMES)
byte used;              /* sets of objects: names that have been written, */
byte good;              /* those that hold the segment, */
byte readBack;          /* those that a leader has read and checked, */
byte named;             /* and those that the log names */
bool placeLost;

/* Scratch, zero between steps. */
byte r, donor, o;

/* ---- A replica's own copy ---- */

#ifdef DELETE_BEFORE_SYNC
#define MAY_DELETE_ROWS (R.file == Good || R.file == Unsynced)
#else
#define MAY_DELETE_ROWS (R.file == Good)
#endif

#ifdef DROP_ONCE_UPLOADED
#define MAY_DROP ((used & PLACE(0)) && (used & PLACE(1)))
#else
#define MAY_DROP (R.applied == ARCHIVED)
#endif

#define OTHERS_READY (replica[(r + 1) % N].ready && replica[(r + 2) % N].ready)

inline wipe() {
	R.ready = false; R.applied = 0; R.rows = false; R.file = 0; R.listed = false; R.wanted = false
}

/* ---- Catching up, from an empty disk or from far behind ---- */

/* The donor's live state lacks the rows, and does not say that the archive has them. */
#define NEEDED (!DONOR.rows && DONOR.applied == SEALED)

inline copySegment() {
	if
	:: R.file = Unsynced
	:: R.file = Bad
	fi
}

/* The state that is installed decides which segments are needed, not one seen earlier. */
#if defined(COPY_STATE_ONLY)
#define MAY_INSTALL true
#elif defined(LIST_ONCE)
#define MAY_INSTALL (R.listed && (!R.wanted || R.file == Good))
#elif defined(COPY_UNCHECKED)
#define MAY_INSTALL (!NEEDED || R.file == Good || R.file == Bad)
#else
#define MAY_INSTALL (!NEEDED || R.file == Good)
#endif

inline install() {
	R.ready = true; R.applied = DONOR.applied; R.rows = DONOR.rows; R.listed = false; R.wanted = false
}

/* ---- The archive ---- */

inline put(intact) {
	used = used | BIT(o);
	good = good & ~BIT(o) | intact << o
}

/*
 * Each upload takes a name that has never been used. The rows' hash is not such
 * a name: every replica writes its own file of the same rows.
 */
#if defined(NAME_BY_NUMBER)
#define OUR_NAME (o % NAMES == 0 && !HAS(readBack | named, o))
#define THEIR_NAME (o % NAMES == 0)
#elif defined(NAME_BY_HASH)
#define OUR_NAME (o % NAMES == 0)
#define THEIR_NAME (o % NAMES != 0)
#else
#define OUR_NAME (!HAS(used, o))
#define THEIR_NAME (!HAS(used, o))
#endif

#ifdef NO_READ_BACK
#define READS_BACK HAS(used, o)
#else
#define READS_BACK HAS(good, o)
#endif

#ifdef ONE_PLACE
#define ENOUGH (SIZE(readBack) >= 2)
#else
#define ENOUGH ((readBack & PLACE(0)) && (readBack & PLACE(1)))
#endif

/* ---- Who does what ---- */

#define HOLDS(r) (replica[r].rows || replica[r].file == Good || replica[r].file == Unsynced)

inline replicaStep() {
	if
	:: R.ready && R.applied < log                       -> R.applied++
	:: R.rows && R.applied >= SEALED && R.file == 0     -> R.file = Unsynced
	:: R.file == Unsynced                               -> R.file = Good
	:: R.file == Unsynced                               -> R.file = 0   /* a crash */
	:: R.file == Bad                                    -> R.file = 0   /* to copy it again */
	:: R.rows && R.applied >= SEALED && MAY_DELETE_ROWS -> R.rows = false
	:: R.file != 0 && MAY_DROP                          -> R.file = 0
	:: OTHERS_READY                                     -> wipe()
	:: else
	fi
}

/* The donor may be another one at each step. */
inline catchUpStep() {
	if
	:: DONOR.file == Good && R.file == 0 -> copySegment()
#ifdef LIST_ONCE
	:: !R.listed -> R.listed = true; R.wanted = DONOR.applied == SEALED
#endif
	:: (!R.ready || R.applied < DONOR.applied) && MAY_INSTALL -> install()
	:: else
	fi
}

inline archiveStep() {
	if
	:: (replica[0].file == Good || replica[1].file == Good || replica[2].file == Good) && OUR_NAME ->
		if :: put(true) :: put(false) fi
	:: THEIR_NAME                  -> put(false)    /* the replaced cluster's, with other rows */
	:: log == SEALED && READS_BACK -> readBack = readBack | BIT(o)
	:: !placeLost                  -> placeLost = true; good = good & ~PLACE(o / NAMES)
	:: else
	fi
}

active proctype shard() {
	atomic { for (r : 0 .. N - 1) { R.ready = true; R.rows = true }; r = 0 };
	do
	:: atomic {
		if
		:: log == SETTLED          -> log = SEALED
		:: log == SEALED && ENOUGH -> log = ARCHIVED; named = readBack; readBack = 0
		:: select (r : 0 .. N - 1); replicaStep()
		:: select (r : 0 .. N - 1); select (donor : 0 .. N - 1);
			if :: r != donor && DONOR.ready -> catchUpStep() :: else fi
		:: select (o : 0 .. OBJECTS - 1); archiveStep()
		fi;
		check(NoSegmentIsLost, HOLDS(0) || HOLDS(1) || HOLDS(2) || (named & good));
		r = 0; donor = 0; o = 0
	}
	od
}
