/*
 * Progress through a boundary, as journal/epochs-design.md designs it. Shows that, once messages
 * arrive, the opening block becomes final, the new committee finalizes a successor, and each of its
 * honest nodes gets the old blocks.
 *
 * At first the network is stormy: anything may be lost, nodes give up on views, and the liar
 * completes certificates for whomever it likes. Then it is calm for good, and the liar is silent.
 * Every step adds something that is never taken back, so every run ends. The promises are asserted
 * where nothing more can happen, which is liveness under any fair schedule.
 */
#include "committee.pml"

#define STORMY_VIEWS 1
#define VIEWS 3

/* The old committee is nodes 0 to 2 and a liar. The new one has any number of them replaced. */
#define MACHINES 6
#define OLD 7
byte seated;            /* the honest nodes of the new committee */

#define has(set, member) (((set) & bit(member)) != 0)
#define count(nodes) (size(nodes) + size((nodes) >> 4))

bool calm;

/* The old epoch, in which every leader proposes the opening block. Sets of nodes or views are bits. */
byte notarizers[VIEWS + 1];
byte finalizers[VIEWS + 1];
byte nullifiers[VIEWS + 1];
byte notarizations[HONEST];     /* the certificates that each node holds */
byte nullifications[HONEST];
byte view[HONEST] = 1;

/* The new epoch. */
byte entered;           /* they hold the handover */
byte checked;           /* they have passed the start check */
byte fencedAgain;       /* none, unless a rule is broken */
byte voted;
byte history = OLD;     /* they hold all the old blocks. With a seat, they say that they are complete */
byte gone;

byte each;
bool repeated;          /* for the witness */
bool finalSuccessor = true;
bool historyKept = true;

/* With the liar silent and one honest node gone on, the old epoch can certify nothing more. */
#define oldEpochIsStuck (calm && (entered & OLD) != 0)
#define inOldEpoch(node) ((node) < HONEST && !has(entered, node) && !oldEpochIsStuck)
#define successorIsFinal (voted == seated)

#define gathers(voters) (size(voters) + (calm -> 0 : LIARS) >= QUORUM)
#define heldInOldEpoch(certificates, v) \
    (inOldEpoch(0) && has(certificates[0], v) || inOldEpoch(1) && has(certificates[1], v) \
     || inOldEpoch(2) && has(certificates[2], v))
#define mayLearn(me, certificates, voters, v) \
    (inOldEpoch(me) && !has(certificates[me], v) \
     && (gathers(voters[v]) || calm && heldInOldEpoch(certificates, v)))

inline learn(me, held, v) {
    printf("node %d gets a certificate of view %d\n", me, v);
    held = held | bit(v);
    view[me] = max(view[me], v + 1)
}

/* Every earlier view was nullified, or else notarized the opening block, which is proposed again. */
#define viewsBefore(v) (bit(v) - 2)
#ifdef BREAK_REPEAT
#define passed(me) nullifications[me]
#else
#define passed(me) (nullifications[me] | notarizations[me])
#endif
#define isIn(me, v) (inOldEpoch(me) && view[me] == v && (calm || v <= STORMY_VIEWS))
#define mayNotarize(me, v) \
    (isIn(me, v) && !has(notarizers[v], me) && (passed(me) & viewsBefore(v)) == viewsBefore(v))
#define mayNullify(me, v) (isIn(me, v) && !has(nullifiers[v] | finalizers[v], me))
#define mayFinalize(me, v) \
    (inOldEpoch(me) && has(notarizations[me], v) && !has(nullifiers[v] | finalizers[v], me))

inline cast(me, voters) {
    voters = voters | bit(me)
}

/* This changes nothing that can happen, and keeps the search small. */
inline forgetOldEpochIfStuck() {
    if
    :: oldEpochIsStuck ->
#ifdef WITNESS_REPEAT
        repeated = repeated || (finalizers[2] == OLD && size(nullifiers[1]) == 1
                                && size(finalizers[1]) == 2);
#endif
        for (each : 1 .. VIEWS) { notarizers[each] = 0; finalizers[each] = 0; nullifiers[each] = 0 }
        for (each : 0 .. HONEST - 1) { notarizations[each] = 0; nullifications[each] = 0; view[each] = 0 }
        each = 0
    :: else
    fi
}

/* A node that enters forgets the old epoch, and signs nothing more in it. */
inline enter(me) {
    entered = entered | bit(me);
    if
    :: me < HONEST -> notarizations[me] = 0; nullifications[me] = 0; view[me] = 0
    :: else
    fi;
    forgetOldEpochIfStuck();
#ifdef BREAK_READY_NODES_ENTER_FREELY
    /* Node 2 lost a disk long ago. */
    fencedAgain = entered & bit(2)
#endif
}

/* Whoever holds the handover gives it to any node that is still in the old epoch. */
#ifdef BREAK_PASS_HANDOVER_ON
#define mayBeHandedOver(me) false
#else
#define mayBeHandedOver(me) (calm && (entered & ~gone) != 0)
#endif

/* Only nodes in the new epoch answer. A lost disk needs one answer more than an ordinary start. */
#ifdef BREAK_STARTING_NODES_ANSWER
#define answering checked
#else
#define answering entered
#endif
#define mayPassCheck(me) \
    (calm && has(entered & seated & ~checked, me) \
     && count(answering & seated & ~bit(me)) >= (has(fencedAgain, me) -> QUORUM : QUORUM - 1))

/* The liar may say at any time that it is complete. */
#if defined(BREAK_LEAVER_WAITS)
#define released true
#elif defined(BREAK_LEAVER_WAITS_FOR_COMPLETION)
#define released successorIsFinal
#else
#define released (count(entered & history & seated) + LIARS >= QUORUM)
#endif

#define oldEpochSteps(v) \
    :: d_step { mayNotarize(me, v) -> \
                printf("node %d notarizes in view %d\n", me, v); cast(me, notarizers[v]) } \
    :: d_step { mayFinalize(me, v) -> \
                printf("node %d finalizes in view %d\n", me, v); cast(me, finalizers[v]) } \
    :: atomic { (!calm || timeout) && mayNullify(me, v) -> \
                printf("node %d nullifies view %d\n", me, v); cast(me, nullifiers[v]) } \
    :: d_step { mayLearn(me, notarizations, notarizers, v) -> learn(me, notarizations[me], v) } \
    :: d_step { mayLearn(me, nullifications, nullifiers, v) -> learn(me, nullifications[me], v) } \
    :: d_step { inOldEpoch(me) && gathers(finalizers[v]) -> \
                printf("node %d makes the handover in view %d\n", me, v); enter(me) }

proctype Node(byte me) {
end:
    do
    oldEpochSteps(1)
    oldEpochSteps(2)
    oldEpochSteps(3)
    :: d_step { !has(entered, me) && mayBeHandedOver(me) ->
                printf("node %d is given the handover\n", me); enter(me) }
    :: d_step { mayPassCheck(me) ->
                printf("node %d passes the start check\n", me); checked = checked | bit(me) }
    :: d_step { has(checked & ~voted, me) ->
                printf("node %d votes in the new epoch\n", me); voted = voted | bit(me) }
    :: d_step { calm && has(entered & ~history, me) && (history & ~gone) != 0 ->
                printf("node %d fetches the old blocks\n", me); history = history | bit(me) }
    :: d_step { has(entered & ~seated & ~gone, me) && released ->
                printf("node %d leaves\n", me); gone = gone | bit(me) }
    od
}

/* In a calm network a deadline passes only when nothing else can happen. */
#define mayGiveUp(node) (inOldEpoch(node) && view[node] <= VIEWS && mayNullify(node, view[node]))

init {
    byte node;
    atomic {
        select (node : 0 .. HONEST);
        printf("epoch 1 will replace %d honest nodes\n", node);
        seated = OLD << node;
        for (node : 0 .. MACHINES - 1) {
            if
            :: has(OLD | seated, node) -> run Node(node)
            :: else
            fi
        }
    }
    d_step { printf("the network becomes calm\n"); calm = true; forgetOldEpochIfStuck() }
    timeout && !mayGiveUp(0) && !mayGiveUp(1) && !mayGiveUp(2);
    promise(finalSuccessor, successorIsFinal);
    promise(historyKept, (history & seated) == seated);
#ifdef WITNESS_REPEAT
    /* The first view was neither finalized nor nullified, and a committee of newcomers took over all the same. */
    promise(goalNotReached, !(repeated && gone == OLD))
#endif
}
