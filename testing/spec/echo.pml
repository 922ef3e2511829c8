/*
 * Four executors and one holder under an ordering layer that finalizes every block of a tree, and
 * shows any of them to anybody at any time. Shows that only one branch is attested, that the holder
 * keeps its piece, and that a recovery from the executors' logs gives up nothing attested.
 *
 *   ROOT -+- A1 -+- A2        A1 names the holder's batch, and every other block is dated after
 *         |      +- C2        that batch's expiry. No honest clock has reached the time of LATE.
 *         +- B1 --- B2
 *         +- LATE
 *
 * A liar has echoed and attested every block, and names any tip.
 */
#define ROOT 0
#define A1 1
#define B1 2
#define LATE 3
#define A2 4
#define C2 5
#define B2 6
#define heightOf(b) (b == ROOT -> 0 : (b <= LATE -> 1 : 2))
#define parentOf(b) (b == A2 || b == C2 -> A1 : (b == B2 -> B1 : ROOT))
#define extends(b, a) (a == b || a == ROOT || a == parentOf(b))
#define withAncestors(b) ((1 << b) | (1 << parentOf(b)) | 1)
#define has(set, b) (((set) >> b) & 1)

#ifndef LIARS
#define LIARS 1
#endif
#ifndef LOSSES
#define LOSSES 0
#endif
#ifndef CONFIRMING
#define CONFIRMING 3    /* n - f */
#endif
#ifndef REPORTING
#define REPORTING 3      /* n - f */
#endif
#ifndef VOUCHING
#define VOUCHING 2      /* f + 1 */
#endif
#define HONEST (4 - LIARS)

bool oneBranch = true;
bool pieceKept = true;
bool nothingGivenUp = true;
bool nothingFromTheFuture = true;
bool goalNotReached = true;

byte tip[4];            /* the end of each log */
byte synced[4];
byte echoed[4];         /* one bit for each block that it has ever echoed, with the ancestors */
bool lost[4];
byte attested;          /* one bit for each block that an honest executor has attested */
byte losses;

byte followed;
bool deleted;

#define echoes(b) (LIARS + has(echoed[0], b) + has(echoed[1], b) + has(echoed[2], b) + has(echoed[3], b))

/* One honest signature may be all that a seal needs. */
#define isSealed(b) has(attested, b)

#ifdef BREAK_ECHO
#define isConfirmed(b) true
#else
#define isConfirmed(b) (echoes(b) >= CONFIRMING)
#endif

#ifdef BREAK_TIME_CHECK
#define isTimely(b) true
#else
#define isTimely(b) (b != LATE || echoes(b) >= VOUCHING)
#endif

#ifdef BREAK_EXTEND
#define mayAppend(b) (b != ROOT)
#else
#define mayAppend(b) (b != ROOT && parentOf(b) == tip[e])
#endif

#if defined(BREAK_ECHO)
#define mayRestartAt(b) false   /* only an echo could lead a node to another branch */
#elif defined(BREAK_RESTART_CONFIRMED)
#define mayRestartAt(b) (heightOf(b) > heightOf(tip[e]) && b != LATE)
#elif defined(BREAK_RESTART_OFF_LOG)
#define mayRestartAt(b) isConfirmed(b)
#else
#define mayRestartAt(b) (!extends(tip[e], b) && isConfirmed(b))
#endif

#ifdef BREAK_SYNC_BEFORE_ECHO
#define toEcho tip[e]
#else
#define toEcho synced[e]
#endif

#if defined(BREAK_DELETE_BY_SEAL)
#define mayDelete(b) (b == followed)
#elif defined(BREAK_SEAL_ON_OWN_CHAIN)
#define mayDelete(b) (isSealed(b) && followed != ROOT)
#else
#define mayDelete(b) (isSealed(b) && extends(followed, b))
#endif

#ifdef BREAK_BASE_ONLY_INTACT
#define names(x, b) (x < HONEST && synced[x] == b)
#else
#define names(x, b) (x < HONEST && synced[x] == b && !lost[x])
#endif
#define maybeBase(b) (LIARS + names(0, b) + names(1, b) + names(2, b) + names(3, b) >= REPORTING)

#define promise(name, condition) name = (condition); assert(name)

inline attest(b) {
    printf("node %d attests block %d\n", e, b);
    attested = attested | withAncestors(b);
#ifndef ONLY_RECOVERY
    promise(oneBranch, attested == withAncestors(b) || attested == withAncestors(A2)
            || attested == withAncestors(C2) || attested == withAncestors(B2));
    promise(nothingFromTheFuture, b != LATE);
    promise(pieceKept, !(deleted && has(attested, A1)));
#endif
#ifdef WITNESS_LOSER_REJOINS
    promise(goalNotReached, !(b == A2 && has(echoed[e], B1)))
#endif
}

#define steps(b) \
    :: d_step { mayAppend(b) && isTimely(b) -> printf("node %d logs block %d\n", e, b); tip[e] = b } \
    :: d_step { mayRestartAt(b) -> printf("node %d restarts its log at block %d\n", e, b); tip[e] = b } \
    :: d_step { b != ROOT && extends(tip[e], b) && isConfirmed(b) -> attest(b) }

active [HONEST] proctype Executor() {
    byte e = _pid;
end:
    do
#if defined(ONE_CHAIN)
    steps(A1) steps(A2)
#elif defined(FEW_BLOCKS)
    steps(A1) steps(B1) steps(A2)
#else
    steps(A1) steps(B1) steps(LATE) steps(A2) steps(C2) steps(B2)
#endif
    :: d_step { synced[e] != tip[e] -> synced[e] = tip[e] }
    :: d_step { !has(echoed[e], toEcho) && toEcho != ROOT ->
        printf("node %d echoes block %d\n", e, toEcho); echoed[e] = echoed[e] | withAncestors(toEcho) }
    :: d_step { synced[e] != tip[e] -> printf("node %d loses power\n", e); tip[e] = synced[e] }
    :: d_step { losses < LOSSES && !lost[e] ->
        printf("node %d loses its disk\n", e); losses++; lost[e] = true; tip[e] = ROOT; synced[e] = ROOT }
    od
}

#define holderSteps(b) \
    :: d_step { b != LATE && parentOf(b) == followed -> printf("the holder follows block %d\n", b); followed = b } \
    :: d_step { !deleted && !extends(followed, A1) && b != A1 && mayDelete(b) -> \
        printf("the holder deletes its piece\n"); deleted = true; promise(pieceKept, !has(attested, A1)) }

#define recover(b) \
    :: d_step { maybeBase(b) -> printf("the recovery finds block %d\n", b); \
        promise(nothingGivenUp, (attested & ~withAncestors(b)) == 0) }

#ifndef ONLY_FORKS
active proctype Others() {
end:
    do
#ifndef ONLY_RECOVERY
    holderSteps(A1) holderSteps(B1) holderSteps(A2) holderSteps(B2)
#endif
    recover(ROOT) recover(A1) recover(B1) recover(A2) recover(C2) recover(B2)
    od
}
#endif
