/*
 * The fence across boundaries, as journal/epochs-design.md designs it. Honest nodes crash and lose
 * their disks beside a liar, and an empty disk knows only genesis. Shows that no honest node signs
 * again in a view whose vote it has forgotten. The guard keeps all other votes from conflicting.
 *
 * Node 0 is watched, in one view of the last epoch. Later views and epochs could only fence it out
 * of that one. Views count from each epoch's opening block, which is view 0. As in fence.pml, the
 * liar has signed everything and answers "view 0" at once, and votes before the watched view agree.
 */
#include "committee.pml"

#ifndef BOUNDARIES
#define BOUNDARIES 1
#endif
#ifndef VIEWS
#define VIEWS 4         /* in each epoch */
#endif
#define LAST BOUNDARIES
#define MARGIN 2

/* Three honest nodes have seats in each epoch. A newcomer takes over node 3's seat in the last. */
#ifdef NEWCOMER
#define MACHINES 4
#define seated(node, inEpoch) ((node) != ((inEpoch) == LAST -> 3 : 0))
#else
#define MACHINES 3
#define seated(node, inEpoch) true
#endif

typedef Disk {
    byte epoch;         /* of the newest handover stored */
    byte certificate;   /* the view of the highest one stored in that epoch */
    byte fence;         /* 0 if it lies in an earlier epoch */
    bool lost
}

typedef Memory {
    byte answered;
    byte highest;
    bool lossUnsynced   /* never, unless a rule is broken */
}

Disk disk[MACHINES];
Memory memory[MACHINES];
byte pinned[MACHINES];  /* the epoch of the handover beside the key, which outlives the disk */

/* The network. An epoch may go on after its handover exists, among those who have not seen that. */
byte newest[LAST + 1] = 1;
byte newestVoters[LAST + 1];
byte opened;                    /* the newest epoch that has a handover */
byte parentView[LAST + 1];      /* of each opening block, in the epoch before it */
byte losses;

byte watched;
bool voteSent, voteOnDisk;

#define epochOf(node) disk[node].epoch
#define lastView(inEpoch) ((inEpoch) == LAST -> watched - 1 : VIEWS)
#define maySign(me, view) \
    (seated(me, epochOf(me)) && !disk[me].lost && (view) > disk[me].fence)

inline storeCertificate(me, view) {
    disk[me].certificate = max(disk[me].certificate, view)
}

#define mayVote(me) \
    (newest[epochOf(me)] <= lastView(epochOf(me)) && maySign(me, newest[epochOf(me)]))

inline vote(me) {
    printf("node %d votes in epoch %d, view %d\n", me, epochOf(me), newest[epochOf(me)]);
    storeCertificate(me, newest[epochOf(me)] - 1);
    newestVoters[epochOf(me)] = newestVoters[epochOf(me)] | bit(me);
    if
    :: size(newestVoters[epochOf(me)]) + LIARS >= QUORUM ->
        newest[epochOf(me)]++;
        newestVoters[epochOf(me)] = 0
    :: else
    fi
}

#define mayVoteInWatchedView (epochOf(0) == LAST && newest[LAST] == watched && maySign(0, watched))

inline voteInWatchedView() {
    printf("node 0 votes in epoch %d, view %d, which is watched\n", LAST, watched);
    promise(noDoubleVote, !voteSent || voteOnDisk);
    storeCertificate(0, watched - 1);
    voteSent = true;
    voteOnDisk = true;
#ifdef WITNESS_FENCED_AGAIN
    promise(goalNotReached, !(fencedAgain && disk[0].fence > 0))
#endif
#ifdef WITNESS_ENTERS_FREELY
    promise(goalNotReached, !(enteredFreely && disk[0].fence == 0))
#endif
}

/* The highest parent is the worst, since it has the fewest nodes fenced again. */
#define mayEndEpoch (opened < LAST && newest[opened] > 1)

inline endEpoch() {
    printf("view %d of epoch %d finalized the next opening block\n", newest[opened] - 1, opened);
    parentView[opened + 1] = newest[opened] - 2;
    opened++
}

inline forgetMemory(me) {
    memory[me].answered = 0;
    memory[me].highest = 0
}

/*
 * The rule of the boundary. If the opening block's parent is below the fence, the epoch may have
 * ended before the loss, and the node may have voted in the next. So it records a loss again.
 */
#if defined(BREAK_FENCE_AGAIN)
#define mayHaveEndedBeforeLoss(me) false
#elif defined(BREAK_JUDGE_BY_PARENT)
/* It goes by the finalization that it is shown, but any later view may finalize the block again. */
#define mayHaveEndedBeforeLoss(me) (disk[me].fence >= newest[epochOf(me)] - 1)
#else
#define mayHaveEndedBeforeLoss(me) (disk[me].fence > parentView[epochOf(me) + 1])
#endif

#if defined(WITNESS_FENCED_AGAIN) || defined(WITNESS_ENTERS_FREELY)
bool fencedAgain, enteredFreely;
#endif

inline enterNextEpoch(me) {
    printf("node %d enters epoch %d\n", me, epochOf(me) + 1);
#if defined(WITNESS_FENCED_AGAIN) || defined(WITNESS_ENTERS_FREELY)
    fencedAgain = fencedAgain || me == 0 && mayHaveEndedBeforeLoss(me);
    enteredFreely = enteredFreely || me == 0 && disk[me].fence > 0 && !mayHaveEndedBeforeLoss(me);
#endif
#ifdef BREAK_LOSS_WITH_HANDOVER
    memory[me].lossUnsynced = !disk[me].lost && mayHaveEndedBeforeLoss(me);
#endif
#ifdef BREAK_LOSS_OUTLASTS_EPOCH
    disk[me].lost = false;
#endif
    disk[me].lost = disk[me].lost || mayHaveEndedBeforeLoss(me);
    disk[me].epoch++;
    disk[me].certificate = 0;
    disk[me].fence = 0;
#ifdef RETIRED_KEYS_LEAK
    pinned[me] = max(pinned[me], epochOf(me));
#endif
    forgetMemory(me)
}

inline crash(me) {
    printf("node %d crashes\n", me);
    forgetMemory(me);
    disk[me].lost = disk[me].lost && !memory[me].lossUnsynced;
    memory[me].lossUnsynced = false
}

#ifdef LOSSES
#define mayLoseDisk (losses < LOSSES)
#else
#define mayLoseDisk true
#endif

inline loseDisk(me) {
    printf("node %d loses its disk\n", me);
#ifdef LOSSES
    losses++;
#endif
    forgetMemory(me);
    memory[me].lossUnsynced = false;
#ifdef BREAK_HANDOVER_BESIDE_KEY
    disk[me].epoch = 0;
#else
    disk[me].epoch = pinned[me];
#endif
    disk[me].certificate = 0;
    disk[me].fence = 0;
    disk[me].lost = true;
    voteOnDisk = voteOnDisk && me != 0
}

#define mayPassFence(me) \
    (disk[me].certificate < disk[me].fence && disk[me].fence < newest[epochOf(me)])

inline passFence(me) {
    printf("node %d stores the certificate of its fence, view %d\n", me, disk[me].fence);
    storeCertificate(me, disk[me].fence)
}

inline takeFence(me) {
    disk[me].fence = memory[me].highest + MARGIN;
    disk[me].lost = false;
    printf("node %d is fenced through epoch %d, view %d\n", me, epochOf(me), disk[me].fence);
    storeCertificate(me, memory[me].highest);
    memory[me].lossUnsynced = false;
    forgetMemory(me)
}

/* A node asks the committee of the newest epoch that it knows, whether or not it has a seat there. */
#ifdef BREAK_ANSWER_IN_SAME_EPOCH
#define inStep(peer, me) (epochOf(peer) <= epochOf(me))
#else
#define inStep(peer, me) (epochOf(peer) == epochOf(me))
#endif
#define intact(peer) (!disk[peer].lost && disk[peer].certificate >= disk[peer].fence)
#define answerOf(peer, me) (epochOf(peer) == epochOf(me) -> disk[peer].certificate : 0)
#define mayHear(me, peer) \
    (disk[me].lost && peer != me && !(memory[me].answered & bit(peer)) \
     && seated(peer, epochOf(me)) && inStep(peer, me) && intact(peer))

inline hear(me, peer) {
    printf("node %d hears view %d from node %d\n", me, answerOf(peer, me), peer);
    memory[me].answered = memory[me].answered | bit(peer);
    memory[me].highest = max(memory[me].highest, answerOf(peer, me));
    if
    :: size(memory[me].answered) + LIARS >= QUORUM -> takeFence(me)
    :: else
    fi
}

/* Once every node has left the first epoch, a thief may answer for the whole of its committee. */
#define mayBeDeceived(me) \
    (disk[me].lost && epochOf(me) == 0 && pinned[0] > 0 && pinned[1] > 0 && pinned[2] > 0)

proctype Node(byte me) {
end:
    do
    :: d_step { mayVote(me) -> vote(me) }
    :: d_step { me == 0 && mayVoteInWatchedView -> voteInWatchedView() }
    :: d_step { epochOf(me) < opened -> enterNextEpoch(me) }
    :: d_step { mayPassFence(me) -> passFence(me) }
    :: d_step { crash(me) }
    :: d_step { mayLoseDisk -> loseDisk(me) }
    :: d_step { mayHear(me, 0) -> hear(me, 0) }
    :: d_step { mayHear(me, 1) -> hear(me, 1) }
    :: d_step { mayHear(me, 2) -> hear(me, 2) }
#if MACHINES > 3
    :: d_step { mayHear(me, 3) -> hear(me, 3) }
#endif
    :: d_step { mayBeDeceived(me) -> takeFence(me) }
    od
}

init {
    byte node;
    atomic {
        select (watched : 1 .. VIEWS);
        for (node : 0 .. MACHINES - 1) { run Node(node) }
    }
end:
    do
    :: d_step { mayEndEpoch -> endEpoch() }
    od
}
