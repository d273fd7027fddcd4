/*
 * A promise has a name, so that a failing run says which one it broke.
 * -DONLY=name checks that promise alone.
 */
#define promise(name) hidden short name = __LINE__
#ifdef ONLY
#define check(name, holds) assert(name != ONLY || (holds))
#else
#define check(name, holds) assert(!name || (holds))
#endif

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))

/* A set of small numbers is a bit mask. */
#define BIT(x) (1 << (x))
#define HAS(set, x) ((set) >> (x) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))

/* when(condition, statements) is an if without an else. */
#define when(condition, statements) if :: (condition) -> statements :: else fi
