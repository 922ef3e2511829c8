/*
 * A recovery: four executors, of which one lies, under an ordering layer that forks at will and members who sign every plan
 * that passes the executors' checks, even two in one round. The liar echoes and reports whatever is needed, and may
 * claim to have adopted any plan that was signed. With LOSSES, disks are lost, and the fourth is honest until it begins to lie.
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

#ifndef LOSSES
#define LOSSES 0
#endif
#if LOSSES
#define NODES 4
#else
#define NODES 3
#endif

#define ROOT 0
#define A1 1
#define B1 2
#define A2 3
#define bit(b) (1 << (b))
#define withAncestors(b) (1 | bit(b) | ((b) == A2 -> bit(A1) : 0))
#define extends(high, low) ((withAncestors(high) & bit(low)) != 0)
#define baseOf(opening) (((opening) - 1) / 2)
#define at(r, x) (NODES * ((r) - 1) + (x))
#define promise(name, condition) name = (condition); assert(name)

byte tip[NODES], echoed[NODES], round[NODES], echoedAtStop[NODES], adoptedRound[NODES], adopted[NODES];

/* The opening blocks that members have signed in each round. */
byte planned[ROUNDS];

/* What each executor has signed in each round: a set of bases, its last adoption, and its echo. */
byte reported[NODES * ROUNDS], reportedRound[NODES * ROUNDS], reportedBlock[NODES * ROUNDS], signedEcho[NODES * ROUNDS];

byte handover;
bool nothingGivenUp = true, oneHandover = true, goalNotReached = true;

#define twoOf(sets) ((sets[0] & sets[1]) | (sets[0] & sets[2]) | (sets[1] & sets[2]))

#if LOSSES
/* Sets of executors, and for each one the peers that have passed it the stop, and the blocks that it knows to be confirmed. */
byte lost, passing, stoppedPeers[NODES], known[NODES];
byte losses;
bool lying, attestedKept = true;

#define ENOUGH 15
#define threeOf(sets) ((twoOf(sets) & (lying -> 255 : sets[3])) | (sets[0] & sets[1] & sets[2]))
#define confirmed threeOf(echoed)
#ifdef AT_ONCE
#define mayFail true
#else
#define mayFail (!lying && lost == 0)
#endif
#else
#define confirmed twoOf(echoed)
#endif

#ifdef BREAK_STOP
#define mayEcho true
#elif defined(CONNECTED)
#define mayEcho (round[e] == 0 && (passing & (lying -> 7 : 15)) == 0)    /* a stop that is passed on arrives first */
#else
#define mayEcho (round[e] == 0)
#endif

#ifdef BREAK_WHOLE
#define isWhole(b) true
#elif !LOSSES
#define isWhole(b) extends(b, echoedAtStop[e])
#elif defined(BREAK_ENOUGH_STOPPED)
#define isWhole(b) (extends(b, echoedAtStop[e]) && !(lost & bit(e)))
#else
#define isWhole(b) (extends(b, echoedAtStop[e]) && !(lost & bit(e)) && stoppedPeers[e] == ENOUGH)
#endif

#ifdef BREAK_REFUSAL
#define accepts(x) true
#else
#define accepts(x) (known[x] == 0 || (x == 3 && lying))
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

/* The same, if the liar claims to have adopted that block in round c. */
#define admits(r, x, c, o) (reportedRound[at(r, x)] < c || (reportedRound[at(r, x)] == c && reportedBlock[at(r, x)] == o))
#define allowClaim(r, x, c, o) (haveReported(r, x, other(x)) && admits(r, x, c, o) && admits(r, other(x), c, o))
#ifdef BREAK_PROVEN_CLAIM
#define wasSigned(c, o) true
#else
#define wasSigned(c, o) (planned[c - 1] & bit(o))
#endif
#define isClaimed(r, c, o) (c < r && wasSigned(c, o) && (allowClaim(r, 0, c, o) || allowClaim(r, 1, c, o) || allowClaim(r, 2, c, o)))

inline judge() {
#ifdef ONLY_ATTESTED
    skip
#else
    promise(nothingGivenUp, handover == 0 || (confirmed & ~withAncestors(baseOf(handover))) == 0)
#endif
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
#ifdef WITNESS_PASSED_OVER
        promise(goalNotReached, signedEcho[at(1, e)] == 0 || signedEcho[at(1, e)] == o || r == 1);
#endif
        handover = o
    :: else
    fi;
    judge()
}

/* Members sign a plan as soon as the reports allow it. */
#define sign(r, o) planned[r - 1] = planned[r - 1] | (isPlan(r, o) || isClaimed(r, 1, o) || isClaimed(r, 2, o) -> bit(o) : 0)
inline signAll() {
#if LOSSES
    skip
#elif ROUNDS == 1
    sign(1, 1); sign(1, 2); sign(1, 3); sign(1, 5); sign(1, 7)
#else
    sign(1, 1); sign(1, 2); sign(2, 1); sign(2, 2); sign(ROUNDS, 1); sign(ROUNDS, 2)
#endif
}

#define follows(b) :: d_step { tip[e] != b && extends(b, tip[e]) -> tip[e] = b }
#define reports(b) \
    :: d_step { round[e] > adoptedRound[e] && extends(tip[e], b) && isWhole(b) -> \
        printf("node %d reports block %d in round %d\n", e, b, round[e]); \
        reported[at(round[e], e)] = reported[at(round[e], e)] | bit(b); \
        reportedRound[at(round[e], e)] = adoptedRound[e]; reportedBlock[at(round[e], e)] = adopted[e]; signAll() }
#define adopts(r, o) :: d_step { isFree(r) && (planned[r - 1] & bit(o)) -> adopt(r, o) }
#define roundSteps(r) \
    :: d_step { round[e] < r -> printf("node %d stops in round %d\n", e, r); stop(r) } \
    adopts(r, 1) adopts(r, 2)

#if LOSSES
/* One round, on the chain ROOT - A1, with a plan above ROOT. It is enacted in one step. */
#define hears(x) \
    :: d_step { x != e && ((passing & bit(x)) || (x == 3 && lying)) && !(stoppedPeers[e] & bit(x)) -> \
        printf("node %d is passed the stop by node %d\n", e, x); \
        stop(1); passing = passing | bit(e); stoppedPeers[e] = (stoppedPeers[e] -> ENOUGH : bit(x)) }

/* A peer has seen the link to the old process end by the time that the new log is intact. */
#ifdef BREAK_WORD_ENDS
#define dropWord(x) skip
#else
#define dropWord(x) stoppedPeers[x] = (stoppedPeers[x] & bit(e) -> 0 : stoppedPeers[x])
#endif
#define echoes(x) (round[x] == 0 || (x == 3 && lying))

active [NODES] proctype Executor() provided (handover == 0 && (_pid < 3 || !lying)) {
    byte e = _pid;
end:
    do
    reports(ROOT) hears(0) hears(1) hears(2) hears(3)
    :: d_step { round[e] == 0 -> printf("node %d stops\n", e); stop(1); passing = passing | bit(e) }
    :: d_step { mayEcho -> printf("node %d echoes block %d\n", e, A1); tip[e] = A1; echoed[e] = bit(A1); judge() }
#ifdef ONLY_ATTESTED
    :: d_step { tip[e] == A1 && confirmed -> printf("node %d attests block %d\n", e, A1); known[e] = confirmed }
#endif
    :: d_step { e == 3 && mayFail -> printf("node 3 begins to lie\n"); lying = true; stoppedPeers[e] = 0; judge() }
    :: d_step { losses < LOSSES && mayFail ->
        printf("node %d loses its disk\n", e);
        losses++; lost = lost | bit(e); passing = passing & ~bit(e);
        tip[e] = ROOT; round[e] = 0; echoedAtStop[e] = ROOT; stoppedPeers[e] = 0; known[e] = 0 }
    :: d_step { (lost & bit(e)) && mayEcho && echoes(0) + echoes(1) + echoes(2) + echoes(3) >= 3 && (tip[e] == A1 || !confirmed) ->
        printf("node %d is intact again\n", e); lost = lost & ~bit(e); echoed[e] = echoed[e] & bit(tip[e]);
        dropWord(0); dropWord(1); dropWord(2); dropWord(3) }
#ifdef BREAK_STORED_STOP
    :: d_step { passing & bit(e) -> printf("node %d restarts\n", e); passing = passing & ~bit(e); stoppedPeers[e] = 0 }
#endif
    :: d_step { threeOf(reported) && accepts(0) + accepts(1) + accepts(2) + accepts(3) >= 3 ->
        printf("the handover gives up block %d\n", A1);
        handover = 1;
        promise(attestedKept, twoOf(known) == 0);
#ifdef WITNESS_HANDOVER
        promise(goalNotReached, losses == 0 || !lying);
#endif
        judge() }
    od
}
#else
active [NODES] proctype Executor() {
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
#endif
