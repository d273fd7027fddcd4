/*
 * The time in an id: where a door gets it, and which times a shard accepts.
 *
 * Each shard has an id clock in its replicated state. The clock never falls,
 * and moves at least as far as lease time does. The floor is what it read one
 * window of lease time ago. A shard accepts the ids from its floor to its clock.
 *
 * A door hands out the highest id clock that it has heard from any shard, and
 * sends that with each call. So a client need not know which shard is its id's.
 *
 * A wall stamp is any value at any tick. That covers a median that jumps ahead
 * and comes back, and a week with the power off, when lease time stands still.
 */
#include "common.pml"

promise(NewIdsAreAccepted);     /* for a window, whatever the wall clocks do */
promise(EveryIdIsUsable);       /* an id from a door is never too far ahead to start or cancel */
promise(LiveStateIsBounded);    /* the floor passes every accepted id in a window and a tick */

#ifndef WINDOW
#define WINDOW 2        /* in ticks of lease time */
#endif
#ifndef TICKS
#define TICKS 6         /* of both shards, in all */
#endif
#ifndef MONTH
#define MONTH 6         /* the highest wall stamp */
#endif

#define HOME 0          /* the shard that coordinates the id */
#define OTHER 1

byte clock[2];
byte past[WINDOW];      /* HOME's clock at each of its last ticks, oldest first */
byte floor;             /* HOME's */
byte doorTime;

/* One id, which a terminal took from the door or made up. */
mtype = { FromDoor, MadeUp };
mtype origin;
byte id;

/* What really happened. Only the checks read these. Ages are in HOME's ticks. */
byte ticks;
byte newsAge;           /* since the door heard HOME */
byte idAge;             /* since the door heard HOME, before it handed out the id */
bool accepted;
byte rowAge;            /* since HOME accepted the id */

/* Scratch, zero between steps. */
byte stamp, i;

#define OLDER(age) MIN(age + 1, WINDOW + 1)

#if defined(FOLLOW_THE_WALL)
#define NEXT(s) stamp
#elif defined(WAIT_FOR_THE_WALL)
#define NEXT(s) MAX(clock[s], stamp)
#else
#define NEXT(s) MAX(clock[s] + 1, stamp)
#endif

/* A clock that can fall gets every help: a door that knows the floor, and some leeway above both. */
#ifdef FOLLOW_THE_WALL
#define HANDED_OUT MAX(clock[HOME], floor)
#define CEILING (HANDED_OUT + 1)
#else
#define HANDED_OUT doorTime
#define CEILING clock[HOME]
#endif

#ifdef NO_CEILING
#define ACCEPTS (floor <= id)
#else
#define ACCEPTS (floor <= id && id <= CEILING)
#endif

/* The lowest reading in the window is the oldest, unless a variant lets the clock fall. */
inline raiseFloor() {
#ifdef SUBTRACT_THE_WINDOW
	floor = MAX(floor, clock[HOME] - WINDOW)
#else
	stamp = clock[HOME];
	for (i : 0 .. WINDOW - 1) { stamp = MIN(stamp, past[i]) };
	floor = MAX(floor, stamp)
#endif
}

inline tick(s) {
	ticks++;
	select (stamp : 0 .. MONTH);
	if
	:: s == HOME ->
		clock[HOME] = NEXT(HOME);
		raiseFloor();
		for (i : 1 .. WINDOW - 1) { past[i - 1] = past[i] };
		past[WINDOW - 1] = clock[HOME];
		newsAge = OLDER(newsAge);
		when(origin == FromDoor, idAge = OLDER(idAge));
		when(accepted, rowAge = OLDER(rowAge));
		check(LiveStateIsBounded, rowAge <= WINDOW || id < floor)
	:: else -> clock[OTHER] = NEXT(OTHER)
	fi
}

/* The entry that holds a call also holds its door's time. */
inline raiseClock(s) {
#if defined(SEPARATE_CLOCKS) || defined(FOLLOW_THE_WALL)
	skip
#else
	clock[s] = MAX(clock[s], doorTime)
#endif
}

/* Pay and Cancel are alike here. */
inline call() {
	raiseClock(HOME);
	if
	:: ACCEPTS -> accepted = true
	:: else ->
		check(NewIdsAreAccepted, origin == MadeUp || idAge > WINDOW);
		check(EveryIdIsUsable, origin == MadeUp || id < floor)
	fi
}

#define step(guard, action) atomic { guard -> action; stamp = 0; i = 0 }

active proctype cluster() {
end:	do
	:: step(ticks < TICKS, tick(HOME))
	:: step(ticks < TICKS, tick(OTHER))
	:: step(newsAge > 0 || doorTime < clock[HOME], doorTime = MAX(doorTime, clock[HOME]); newsAge = 0)
	:: step(doorTime < clock[OTHER], doorTime = clock[OTHER])
	:: step(clock[HOME] < doorTime, raiseClock(HOME))
	:: step(clock[OTHER] < doorTime, raiseClock(OTHER))
	:: step(origin == 0, origin = FromDoor; id = HANDED_OUT; idAge = newsAge)
	:: step(origin == 0, origin = MadeUp; select (id : 0 .. MONTH + TICKS))
	:: step(origin != 0 && !accepted, call())
	od
}
