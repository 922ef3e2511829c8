/*
 * Storage through two boundaries, as journal/epochs-design.md designs it. There are four seats: three
 * acknowledgements certify a batch, and any two seats' pieces rebuild it. Each boundary may give any
 * seats to newcomers, or all of them. Shows that an ordered batch can always be rebuilt from honest
 * nodes that a reader would ask.
 *
 * One batch is watched, which may be cut in any epoch. A liar signs everything and keeps nothing.
 * An honest node may lose its disk at any time, and is faulty until it is whole again. A committee
 * has at most one faulty node until its leavers may retire. After that, anything may happen to it.
 */
#include "committee.pml"

#ifndef BOUNDARIES
#define BOUNDARIES 2
#endif
#ifndef RELEASE_QUORUM
#define RELEASE_QUORUM QUORUM
#endif
#define PIECES_NEEDED 2

/* Node 4e + s is the one that took seat s in epoch e. Sets of nodes are bits. */
#define MACHINES (NODES * (BOUNDARIES + 1))
#define has(set, member) (((set) & bit(member)) != 0)
#define seatsOf(nodes) (((nodes) | (nodes) >> 4 | (nodes) >> 8) & 15)
#define count(nodes) size(seatsOf(nodes))

short committee[3];
short liars;
short lost;
short gone;
short holding;          /* the honest nodes that have their seat's piece on disk */
short unsynced;         /* those that have it in memory only: none, unless a rule is broken */
short acknowledged;
short complete[3];      /* the honest nodes that have said so in each epoch */
short ready;            /* those that have signed that they are ready for the next */

byte epoch;
byte losses;
byte cutIn;
bool ordered;

bool enoughPieces = true;

#define signers(nodes, inEpoch) count(((nodes) | liars) & committee[inEpoch])
#define isComplete(inEpoch, needed) \
    ((inEpoch) <= epoch && signers(complete[inEpoch], inEpoch) >= needed)

/* Readers ask the present committee and the one before it. */
#define asked (committee[epoch] | committee[max(epoch, 1) - 1])
#define canBeRebuilt (count(holding & asked) >= PIECES_NEEDED)

#define isRetired(inEpoch) \
    ((inEpoch) < 1 && (isComplete(1, QUORUM) || epoch == 2) || (inEpoch) < 2 && isComplete(2, QUORUM))
#define survives(faulty, inEpoch) (isRetired(inEpoch) || count((faulty) & committee[inEpoch]) <= 1)
#ifdef BREAK_LEAVERS_COUNT
#define tolerated(faulty) \
    ((epoch > 0 || survives(faulty, 0)) && (epoch > 1 || survives(faulty, 1)) && survives(faulty, 2))
#else
#define tolerated(faulty) (survives(faulty, 0) && survives(faulty, 1) && survives(faulty, 2))
#endif

#define exists(node) has(committee[0] | committee[1] | committee[2], node)
#define isHonest(node) (!has(liars | gone, node) && (node) / NODES <= epoch + 1)
#define isWhole(node) (isHonest(node) && !has(lost, node))

inline checkPromises() {
    promise(enoughPieces, !ordered || canBeRebuilt);
#ifdef WITNESS_ALL_REPLACED
    /* The batch is from the first epoch, a liar signed for it, and only the third committee is left. */
    promise(goalNotReached, !(ordered && cutIn == 0 && (liars & 15) != 0 && (liars >> 8) != 0
                            && epoch == 2 && committee[1] == 15 << 4 && (holding & 255) == 0))
#endif
#ifdef WITNESS_NEVER_COMPLETE
    /* The second committee never became complete, and that did not keep the third from taking over. */
    promise(goalNotReached, !(ordered && cutIn == 0 && epoch == 2 && committee[1] == 15 << 4
                            && complete[1] == 0 && (holding & 255) == 0))
#endif
}

/* A leaver waits until the first epoch in which it has no seat is complete or over, and not a moment more. */
#if defined(BREAK_LEAVER_WAITS)
#define releases(inEpoch) ((inEpoch) <= epoch)
#elif defined(BREAK_COMPLETE_IN_SAME_EPOCH)
#define releases(inEpoch) ((inEpoch) <= epoch && isComplete(1, QUORUM))
#else
#define releases(inEpoch) (isComplete(inEpoch, RELEASE_QUORUM) || epoch > (inEpoch))
#endif

#define leavers(inEpoch) (releases(inEpoch) -> committee[(inEpoch) - 1] & ~committee[inEpoch] : 0)

inline releaseLeavers() {
    if
    :: gone != (leavers(1) | leavers(2)) ->
        gone = leavers(1) | leavers(2);
        printf("epoch %d: the leavers in the set %d have deleted their pieces\n", epoch, gone);
        holding = holding & ~gone;
        lost = lost & ~gone
    :: else
    fi;
    checkPromises()
}

#define mayAcknowledge(me) (!ordered && epoch == cutIn && has(committee[cutIn], me) && isWhole(me))

inline acknowledge(me) {
    printf("node %d syncs its piece and acknowledges it\n", me);
    holding = holding | bit(me);
    acknowledged = acknowledged | bit(me)
}

/* A batch is ordered in the epoch in which it was cut, or never. */
#ifdef BREAK_BATCH_OF_ONE_EPOCH
#define mayBeOrderedIn(inEpoch) ((inEpoch) >= cutIn)
#else
#define mayBeOrderedIn(inEpoch) ((inEpoch) == cutIn)
#endif
#define isLive mayBeOrderedIn(epoch)
#define mayOrder (!ordered && isLive && signers(acknowledged, cutIn) >= QUORUM)

inline order() {
    printf("the batch is ordered in epoch %d\n", epoch);
    ordered = true;
    acknowledged = 0;
    checkPromises()
}

/* Newcomers may heal before their epoch begins, and leavers never do. Copying is a cheaper way to heal. */
#define isLeaver(me) (!has(committee[epoch], me) && (me) / NODES <= epoch)
#define mayHeal(me) (ordered && isHonest(me) && !isLeaver(me) && !has(holding, me) && canBeRebuilt)

inline heal(me) {
    printf("node %d rebuilds its piece\n", me);
#ifdef BREAK_SYNC_BEFORE_COMPLETE
    unsynced = unsynced | bit(me);
#endif
    holding = holding | bit(me)
}

inline crash(me) {
    printf("node %d crashes\n", me);
    holding = holding & ~bit(me);
    unsynced = unsynced & ~bit(me);
    checkPromises()
}

/* A node is complete when it holds all that was ordered before the epoch opened. The news may come late. */
#define lacksPieceBefore(me, inEpoch) (ordered && cutIn < (inEpoch) && !has(holding, me))
#ifdef BREAK_COMPLETE_AFTER_OPENING
#define hasOpened(inEpoch) ((inEpoch) <= epoch + 1)
#else
#define hasOpened(inEpoch) ((inEpoch) <= epoch)
#endif
#define maySayComplete(me, inEpoch) \
    (hasOpened(inEpoch) && has(committee[inEpoch], me) && isHonest(me) && !lacksPieceBefore(me, inEpoch))

inline sayComplete(me, inEpoch) {
    printf("node %d says that it is complete in epoch %d\n", me, inEpoch);
    complete[inEpoch] = complete[inEpoch] | bit(me);
    /* Once there is a quorum, it no longer matters who is in it. */
    complete[inEpoch] = (isComplete(inEpoch, QUORUM) -> committee[inEpoch] : complete[inEpoch]);
    releaseLeavers()
}

/* Ready takes all that came before the present epoch. While the batch is no part of that, all count as ready. */
#define readinessMatters (epoch == 1 && cutIn == 0)
#ifdef BREAK_READY_ONLY_IF_COMPLETE
#define holdsEnoughToBeReady(me) true
#else
#define holdsEnoughToBeReady(me) (!lacksPieceBefore(me, 1))
#endif
#define maySignReady(me) (readinessMatters && has(committee[2], me) && isHonest(me) && holdsEnoughToBeReady(me))

inline signReady(me) {
    printf("node %d is ready for epoch 2\n", me);
    ready = ready | bit(me);
    ready = (signers(ready, 2) >= QUORUM -> committee[2] : ready)
}

/* A run in which the batch dies unordered could show nothing, so it is not followed. */
#define outlivesEpoch (ordered || epoch < cutIn || mayBeOrderedIn(epoch + 1))
#define mayOpenNext (epoch < BOUNDARIES && (!readinessMatters || signers(ready, 2) >= QUORUM) && outlivesEpoch)

inline openNext() {
    epoch++;
    ready = 0;
#if !defined(BREAK_COMPLETE_IN_SAME_EPOCH) && !defined(WITNESS_NEVER_COMPLETE)
    /* Once epoch 1 is over, it no longer matters who was complete in it. This keeps the search small. */
    complete[1] = (epoch == 2 -> committee[1] : complete[1]);
#endif
    printf("epoch %d opens\n", epoch);
    releaseLeavers()
}

#ifdef LOSSES
#define lossesRemain (losses < LOSSES)
#else
#define lossesRemain true
#endif
#define mayLoseDisk(me) (lossesRemain && isWhole(me) && tolerated(liars | lost | bit(me)))

inline loseDisk(me) {
    printf("node %d loses its disk\n", me);
#ifdef LOSSES
    losses++;
#endif
    lost = lost | bit(me);
    holding = holding & ~bit(me);
    checkPromises()
}

/* It is whole once it has every ordered piece, and nothing that it signed can still be ordered. */
#define mayRecover(me) \
    (has(lost, me) && (ordered -> has(holding, me) : !(isLive && has(acknowledged, me))))

inline recover(me) {
    printf("node %d is whole again\n", me);
    lost = lost & ~bit(me)
}

proctype Node(byte me) {
end:
    do
    :: d_step { mayAcknowledge(me) -> acknowledge(me) }
    :: d_step { mayHeal(me) -> heal(me) }
    :: d_step { has(unsynced, me) -> crash(me) }
    :: d_step { maySayComplete(me, 1) -> sayComplete(me, 1) }
    :: d_step { maySayComplete(me, 2) -> sayComplete(me, 2) }
    :: d_step { maySignReady(me) -> signReady(me) }
    :: d_step { mayLoseDisk(me) -> loseDisk(me) }
    :: d_step { mayRecover(me) -> recover(me) }
    od
}

inline replaceSeats(inEpoch, seats) {
    printf("epoch %d will replace the seats in the set %d\n", inEpoch, seats);
    committee[inEpoch] = committee[inEpoch - 1] & ~((seats) * 273) | (seats) << 4 * (inEpoch)
}

init {
    byte choice;
    atomic {
        committee[0] = 15;
        /* Seats are alike until the first change, so only its size matters. */
        select (choice : 0 .. NODES);
        replaceSeats(1, bit(choice) - 1);
#if BOUNDARIES > 1
#ifdef ANY_SEATS
        select (choice : 0 .. 15);
#else
        /* One seat of the first change or one outside it, or all seats. */
        if :: choice = 1 :: choice = 8 :: choice = 15 fi;
#endif
        replaceSeats(2, choice);
#endif
        select (cutIn : 0 .. BOUNDARIES - 1);
        for (choice : 0 .. MACHINES - 1) {
            if
            :: exists(choice) && tolerated(liars | bit(choice)) ->
                printf("node %d is a liar\n", choice);
                liars = liars | bit(choice)
            :: exists(choice) -> run Node(choice)
            :: else
            fi
        }
    }
end:
    do
    :: d_step { mayOrder -> order() }
    :: d_step { mayOpenNext -> openNext() }
    od
}
