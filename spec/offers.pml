/*
 * Offers and endorsements, which witness.pml includes with OFFERS.
 *
 * A leader offers the witnesses what it has synced itself, and each follower endorses there what it has synced.
 * A witness that has both takes the mark, without the leader. So all of these may be late: they may arrive after the leader
 * has died, lost its disk or been resumed. The network keeps the last offer and each replica's last endorsement for ever.
 */

byte offeredLog, offeredBy, offeredKnows;
byte endorsedLog[ACTORS], endorsedKnows[ACTORS];

#if defined(LATE_LEADER) && !defined(OFFER_UNSYNCED)
#define OWN_LOG PREFIX(R.log, R.acked[r])
#else
#define OWN_LOG R.log
#endif
#define MAY_OFFER (A.leads && LAST_TERM(OWN_LOG) == R.term && (offeredLog != OWN_LOG || offeredKnows != R.knows))

inline offer() {
	offeredLog = OWN_LOG; offeredBy = r; offeredKnows = R.knows
}

#define OFFERED_TERM LAST_TERM(offeredLog)
#define TAKES_APPEND (offeredLog != 0 && r != offeredBy && !R.unproven && R.term <= OFFERED_TERM && \
	(R.knows & ~offeredKnows & (BIT(r) | BIT(offeredBy))) == 0 && !FORKED(offeredLog, R.log))

/* Replica r takes the append that went with the offer. Its acknowledgement is lost. While it stands for other logs, it endorses nothing. */
inline endorse() {
	learn(r, offeredKnows & ~BIT(r));
	stepDown(r);
	when(R.term < OFFERED_TERM, R.term = OFFERED_TERM; R.vote = 0);
	when(!HOLDS(R.log, offeredLog), R.log = offeredLog);
	checkRecoveryPoint(r);
	when(A.side[0] == 0, endorsedLog[r] = offeredLog; endorsedKnows[r] = R.knows)
}

#ifdef ENDORSE_WITHOUT_SUMS
#define SAME_ENTRIES(x) (ONLY_TERMS(PREFIX(endorsedLog[x], LENGTH(n))) == ONLY_TERMS(n))
#else
#define SAME_ENTRIES(x) EXTENDS(endorsedLog[x], n)
#endif
#ifdef OLD_ENDORSEMENTS_COUNT
#define SAME_INCARNATION(x) true
#else
#define SAME_INCARNATION(x) (HAS(endorsedKnows[x], x) == HAS(offeredKnows, x) && (endorsedKnows[x] & ~offeredKnows) == 0)
#endif
#define ENDORSES(x) (x != offeredBy && LAST_TERM(endorsedLog[x]) == OFFERED_TERM && SAME_ENTRIES(x) && SAME_INCARNATION(x))
#ifdef TAKE_ANY_OFFER
#define ENDORSED true
#else
#define ENDORSED (1 + ENDORSES(0) + ENDORSES(1) + ENDORSES(2) >= MAJORITY)
#endif
#ifdef PROVE_BY_AN_OFFER
#define HEEDS_OFFERS true
#else
#define HEEDS_OFFERS (!P.unproven)
#endif
#define HEEDS_OFFER (offeredLog != 0 && HEEDS_OFFERS && P.term <= OFFERED_TERM && (P.knows & ~offeredKnows) == 0)

/* Witness p takes as much of the offer as is endorsed. Nobody hears of that yet. */
inline takeOffer() {
	for (i : 1 .. 2) {
		n = PREFIX(offeredLog, i);
		if
		:: TERM_AT(n, i) == OFFERED_TERM && ENDORSED && COVERS(n, P.log) ->
			for (j : 0 .. ACTORS - 1) {
				check(NoForgottenWordCounts, !ENDORSES(j) || HAS(endorsedKnows[j], j) || !HAS(offeredKnows, j))
			};
			P.knows = offeredKnows; P.term = OFFERED_TERM; P.vote = BIT(offeredBy);
			P.log = n; P.unproven = false; P.lost = false;
			for (j : 0 .. COPY) { P.stale[j] = 0 }
		:: else
		fi
	}
}

/* A leader counts a floor that it did not ask for. */
#define SHOWS_FLOOR (!P.unproven && LAST_TERM(P.log) == R.term && HOLDS(R.log, P.log) && P.acked[r] < LENGTH(P.log))

inline hearFloor() {
	learn(r, P.knows);
	P.acked[r] = LENGTH(P.log);
	settle()
}
