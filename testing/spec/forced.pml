/*
 * The base of a forced recovery: four executors, of which one lies, under an ordering layer that forks at will. The liar echoes any
 * block to any single peer, and reports whatever is needed. One honest executor may not answer the planner.
 *
 *   ROOT - A1 - A2
 *        \ B1 - B2
 */
#define ROOT 0
#define A1 1
#define B1 2
#define A2 3
#define B2 4
#define NOBODY 3
#define bit(b) (1 << (b))
#define height(b) (((b) + 1) / 2)
#define withAncestors(b) (1 | bit(b) | ((b) > B1 -> bit((b) - 2) : 0))
#define extends(high, low) ((withAncestors(high) & bit(low)) != 0)
#define promise(name, condition) name = (condition); assert(name)

byte tip[3], echoed[3], attested[3];
bool stopped[3];

/* An executor's answers show its log, and the highest block that it has confirmed. It names no block below that. */
bool hasAnswered[3];
byte shownTip[3], claimed[3];

bool isPlanned;
byte base, silent = NOBODY;
bool attestedIsKept = true, goalNotReached = true;

#define names(x, b) (hasAnswered[x] && extends(shownTip[x], b) && height(b) >= height(claimed[x]))
#define namers(b) (names(0, b) + names(1, b) + names(2, b))

/* One honest executor and the liar are f + 1. */
#if defined(BREAK_VOUCHED)
#define isVouched(c, b) true
#else
#define vouches(x, c, b) (names(x, b) && (extends(shownTip[x], c) || height(claimed[x]) > height(c)))
#define isVouched(c, b) (vouches(0, c, b) || vouches(1, c, b) || vouches(2, c, b))
#endif
#define suits(y, b) (!hasAnswered[y] || (height(claimed[y]) <= height(b) && isVouched(claimed[y], b)))

#ifdef BREAK_SUITS_ALL
#define isBase(b) (namers(b) >= 2)
#else
#define isBase(b) (namers(b) >= 1 && suits(0, b) && suits(1, b) && suits(2, b))
#endif

#ifdef BREAK_STOP
#define countsEchoes true
#else
#define countsEchoes (!stopped[e])
#endif

#define keeps(x) (silent == (x) || extends(base, attested[x]))

inline judge() {
    promise(attestedIsKept, !isPlanned || (keeps(0) && keeps(1) && keeps(2)))
}

inline plan(b) {
    printf("the forced plan goes on from block %d\n", b);
    isPlanned = true;
    base = b;
    silent = (!hasAnswered[0] -> 0 : (!hasAnswered[1] -> 1 : (!hasAnswered[2] -> 2 : NOBODY)));
#ifdef WITNESS_SPLIT
    promise(goalNotReached, b == ROOT || attested[0] != b || attested[1] == b || silent != NOBODY || extends(tip[2], b) || tip[2] == ROOT);
#endif
    judge()
}

#define steps(b) \
    :: d_step { tip[e] != b && extends(b, tip[e]) -> tip[e] = b } \
    :: d_step { countsEchoes && extends(echoed[e], b) && extends(b, attested[e]) \
            && (extends(echoed[(e + 1) % 3], b) || extends(echoed[(e + 2) % 3], b)) -> \
        printf("node %d attests block %d\n", e, b); attested[e] = b; judge() }

active [3] proctype Executor() {
    byte e = _pid;
end:
    do
    steps(A1) steps(B1) steps(A2) steps(B2)
    :: d_step { !stopped[e] -> printf("node %d echoes block %d\n", e, tip[e]); echoed[e] = tip[e] }
    :: d_step { !stopped[e] -> printf("node %d stops\n", e); stopped[e] = true }
    :: d_step { stopped[e] && !isPlanned ->
        printf("node %d has block %d, and has confirmed block %d\n", e, tip[e], attested[e]);
        hasAnswered[e] = true; shownTip[e] = tip[e]; claimed[e] = attested[e] }
    od
}

#define plans(b) :: d_step { hasAnswered[0] + hasAnswered[1] + hasAnswered[2] >= 2 && isBase(b) -> plan(b) }

active proctype Planner() {
end:
    if
    plans(ROOT) plans(A1) plans(B1) plans(A2) plans(B2)
    fi
}
