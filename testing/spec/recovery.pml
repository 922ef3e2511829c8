/*
 * A recovery: four executors, of which one lies, under an ordering layer that forks at will and members who sign every plan
 * that passes the executors' checks, even two in one round. The liar echoes and reports whatever is needed.
 *
 *   ROOT - A1 - A2      An opening block is its base and one of two lists of nonces.
 *        \ B1
 */
#ifndef ROUNDS
#define ROUNDS 1
#endif
#ifndef HONEST_REPORTS
#define HONEST_REPORTS 2    /* n - f, less the liar */
#endif

#define ROOT 0
#define A1 1
#define B1 2
#define A2 3
#define bit(b) (1 << (b))
#define withAncestors(b) (1 | bit(b) | ((b) == A2 -> bit(A1) : 0))
#define extends(high, low) ((withAncestors(high) & bit(low)) != 0)
#define baseOf(opening) (((opening) - 1) / 2)
#define at(r, x) (3 * ((r) - 1) + (x))
#define promise(name, condition) name = (condition); assert(name)

byte tip[3], echoed[3], round[3], echoedAtStop[3], adoptedRound[3], adopted[3];

/* What each executor has signed in each round: a set of bases, its last adoption, and its echo. */
byte reported[3 * ROUNDS], reportedRound[3 * ROUNDS], reportedBlock[3 * ROUNDS], signedEcho[3 * ROUNDS];

byte handover;
bool nothingGivenUp = true, oneHandover = true, goalNotReached = true;

#define confirmed ((echoed[0] & echoed[1]) | (echoed[0] & echoed[2]) | (echoed[1] & echoed[2]))

#ifdef BREAK_STOP
#define mayEcho true
#else
#define mayEcho (round[e] == 0)
#endif

#ifdef BREAK_WHOLE
#define isWhole(b) true
#else
#define isWhole(b) extends(b, echoedAtStop[e])
#endif

#ifdef BREAK_LATER_ROUND_WINS
#define isFree(r) (adoptedRound[e] < r)
#else
#define isFree(r) (round[e] <= r && adoptedRound[e] < r)
#endif

/* Whether the reports of x and y, with the liar's, allow the opening block in round r. */
#define haveReported(r, x, y) (reported[at(r, x)] && reported[at(r, y)])
#define nameBase(r, x, y, o) (reported[at(r, x)] & reported[at(r, y)] & bit(baseOf(o)))
#define isRepeat(r, x, y) (reportedRound[at(r, x)] || reportedRound[at(r, y)])
#ifdef BREAK_HIGHEST_ROUND
#define repeats(r, x, y, o) (reportedBlock[at(r, x)] == o || reportedBlock[at(r, y)] == o)
#else
#define yields(r, x, y, o) (reportedRound[at(r, x)] < reportedRound[at(r, y)] || reportedBlock[at(r, x)] == o)
#define repeats(r, x, y, o) (yields(r, x, y, o) && yields(r, y, x, o))
#endif
#ifdef BREAK_REPEAT
#define allow(r, x, y, o) nameBase(r, x, y, o)
#else
#define allow(r, x, y, o) (haveReported(r, x, y) && (isRepeat(r, x, y) -> repeats(r, x, y, o) : nameBase(r, x, y, o)))
#endif
#define other(x) (((x) + HONEST_REPORTS - 1) % 3)
#define isPlan(r, o) (allow(r, 0, other(0), o) || allow(r, 1, other(1), o) || allow(r, 2, other(2), o))

inline judge() {
    promise(nothingGivenUp, handover == 0 || (confirmed & ~withAncestors(baseOf(handover))) == 0)
}

inline stop(r) {
    echoedAtStop[e] = (round[e] == 0 -> tip[e] : echoedAtStop[e]);
    round[e] = (r > round[e] -> r : round[e])
}

inline adopt(r, o) {
    printf("node %d echoes opening block %d, above block %d, in round %d\n", e, o, baseOf(o), r);
    stop(r);
    adoptedRound[e] = r;
    adopted[e] = o;
    signedEcho[at(r, e)] = o;
    if
    :: signedEcho[at(r, (e + 1) % 3)] == o || signedEcho[at(r, (e + 2) % 3)] == o ->
        printf("the handover is of opening block %d\n", o);
        promise(oneHandover, handover == 0 || handover == o);
#ifdef WITNESS_REPEAT
        promise(goalNotReached, handover == 0 || r == 1);
#endif
        handover = o
    :: else
    fi;
    judge()
}

#define follows(b) :: d_step { tip[e] != b && extends(b, tip[e]) -> tip[e] = b }
#define reports(b) \
    :: d_step { round[e] > adoptedRound[e] && extends(tip[e], b) && isWhole(b) -> \
        printf("node %d reports block %d in round %d\n", e, b, round[e]); \
        reported[at(round[e], e)] = reported[at(round[e], e)] | bit(b); \
        reportedRound[at(round[e], e)] = adoptedRound[e]; reportedBlock[at(round[e], e)] = adopted[e] }
#define adopts(r, o) :: d_step { isFree(r) && isPlan(r, o) -> adopt(r, o) }
#define roundSteps(r) \
    :: d_step { round[e] < r -> printf("node %d stops in round %d\n", e, r); stop(r) } \
    adopts(r, 1) adopts(r, 2)

active [3] proctype Executor() {
    byte e = _pid;
end:
    do
    reports(ROOT) roundSteps(1)
#if ROUNDS == 1
    follows(A1) follows(B1) follows(A2) reports(A1) reports(B1) reports(A2) adopts(1, 3) adopts(1, 5) adopts(1, 7)
    :: d_step { mayEcho -> printf("node %d echoes block %d\n", e, tip[e]); echoed[e] = withAncestors(tip[e]); judge() }
#else
    roundSteps(2) roundSteps(ROUNDS)
#endif
    od
}
