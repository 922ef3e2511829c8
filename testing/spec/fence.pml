/*
 * Ordering at n = 4 while nodes crash and lose their disks, any number of times, beside a liar.
 * Shows that no honest node signs two conflicting votes, and that no view has two outcomes.
 *
 * Votes conflict only within a view, so each run picks one view to watch. There every vote is
 * recorded. Of earlier views only the progress is kept, since that is all the fence reads. Later
 * views are left out: their certificates could only fence a node out of the watched view.
 */
#include "committee.pml"

#ifndef VIEWS
#define VIEWS 7
#endif
#ifndef MARGIN
#define MARGIN 2        /* the fence is H + MARGIN */
#endif
#ifndef ANSWERS
#define ANSWERS QUORUM  /* H is taken from this many others */
#endif

/* Kinds of vote, as bits. A and B are two blocks of one leader. */
#define NOTARIZE_A 1
#define NOTARIZE_B 2
#define FINALIZE_A 4
#define FINALIZE_B 8
#define NULLIFY    16

#define both(votes, some, others) (((votes) & (some)) != 0 && ((votes) & (others)) != 0)
#define twoBlocks(votes) \
    (both(votes, NOTARIZE_A, NOTARIZE_B) || both(votes, FINALIZE_A, FINALIZE_B))
#define finalizeAndNullify(votes) both(votes, FINALIZE_A | FINALIZE_B, NULLIFY)
#define conflict(votes) (twoBlocks(votes) || finalizeAndNullify(votes))

typedef Disk {
    byte votes;         /* in the watched view */
    byte certificate;   /* the view of the highest one stored */
    byte fence;         /* nothing is signed through this view */
    bool lost           /* a loss is recorded and its fence is not yet known */
}

typedef Memory {
    byte unsynced;      /* votes that left ahead of the disk: none, unless a rule is broken */
    byte answered;      /* the peers that gave their highest certificate since this start */
    byte highest        /* H so far */
}

Disk disk[HONEST];
Memory memory[HONEST];

/* The network never forgets, and may deliver anything at any time or never. */
byte watched;
byte sent[NODES];       /* every vote that each honest node ever sent in the watched view */
byte certified;         /* the kinds of certificate that the watched view has */
byte newest = 1;        /* the first view without a certificate */
byte newestVoters;

#define hasSigned(node, kind) ((sent[node] & kind) != 0)
#define signers(kind) \
    (hasSigned(0, kind) + hasSigned(1, kind) + hasSigned(2, kind) + hasSigned(3, kind))
#define finalizedAfterFence(node) \
    (hasSigned(node, FINALIZE_A) && disk[node].fence > 0 && disk[node].fence < watched)

inline checkPromises(me) {
    /* One double vote is not yet a fork. A variant may go on, to show that a fork follows. */
#ifndef FOLLOW_DOUBLE_VOTES
    promise(noDoubleVote, !conflict(sent[me]));
#endif
    promise(oneBlockPerView, !twoBlocks(certified));
    promise(neverFinalizedAndNullified, !finalizeAndNullify(certified))
}

/* A witness denies something that must be possible, so its counterexample is the wanted run. */
inline checkWitness() {
#ifdef WITNESS_FENCED_SIGNERS
    promise(nothingFinalized, !(certified & FINALIZE_A) || WITNESS_FENCED_SIGNERS >
            finalizedAfterFence(0) + finalizedAfterFence(1) + finalizedAfterFence(2))
#else
    skip
#endif
}

inline openNextViewIf(certificateExists) {
    if
    :: certificateExists -> newest++; newestVoters = 0
    :: else
    fi
}

inline storeCertificate(me, view) {
    disk[me].certificate = max(disk[me].certificate, view)
}

/* The guard. A node may vote in any view that is open, however old, in any order. */
#ifdef BREAK_FENCE_STAYS
#define fenced(me, view) (view <= disk[me].fence && disk[me].certificate < disk[me].fence)
#else
#define fenced(me, view) (view <= disk[me].fence)
#endif
#define maySign(me, view) (!disk[me].lost && !fenced(me, view) && view <= newest)

inline storeOpeningCertificate(me, view) {
#ifdef BREAK_CERTIFICATE_BEFORE_VOTE
    skip
#else
    storeCertificate(me, view - 1)
#endif
}

/* Notarizing after nullifying is no conflict. Finalizing needs the block's notarization. */
#define mayCast(me, kind, needed) \
    (maySign(me, watched) && (certified & needed) == needed \
     && !conflict(disk[me].votes | memory[me].unsynced | kind))

inline cast(me, kind) {
    printf("node %d votes in view %d: kind %d\n", me, watched, kind);
    storeOpeningCertificate(me, watched);
#ifdef BREAK_SYNC_BEFORE_VOTE
    memory[me].unsynced = memory[me].unsynced | kind;
#else
    disk[me].votes = disk[me].votes | kind;
#endif
    sent[me] = sent[me] | kind;
    certified = certified | (signers(kind) + LIARS >= QUORUM -> kind : 0);
    openNextViewIf(newest == watched && certified != 0);
    checkPromises(me);
    checkWitness()
}

#define mayVoteInNewestView(me) (newest < watched && maySign(me, newest))

/* Before the watched view, votes are taken to agree, which opens views as early as can be. */
inline voteInNewestView(me) {
    printf("node %d votes in view %d\n", me, newest);
    storeOpeningCertificate(me, newest);
    newestVoters = newestVoters | bit(me);
    openNextViewIf(size(newestVoters) + LIARS >= QUORUM)
}

inline forgetMemory(me) {
    memory[me].unsynced = 0;
    memory[me].answered = 0;
    memory[me].highest = 0
}

inline crash(me) {
    printf("node %d crashes\n", me);
    forgetMemory(me);
#ifdef BREAK_LOSS_RECORD
    disk[me].lost = false
#endif
}

inline loseDisk(me) {
    printf("node %d loses its disk\n", me);
    forgetMemory(me);
    disk[me].votes = 0;
    disk[me].certificate = 0;
    disk[me].fence = 0;
#ifndef BREAK_FENCE
    disk[me].lost = true
#endif
}

/* A rollback that is noticed is treated as a lost disk. This is the other kind. */
inline rollBackUnnoticed(me) {
    printf("node %d returns with a disk from before the watched view\n", me);
    forgetMemory(me);
    disk[me].votes = 0
}

inline passFence(me) {
    printf("node %d stores the certificate of its fence, view %d\n", me, disk[me].fence);
    storeCertificate(me, disk[me].fence)
}

#define mayPassFence(me) (disk[me].certificate < disk[me].fence && disk[me].fence < newest)

/* Who has "lost nothing": a node that was fenced counts again only once it is past its fence. */
#if defined(BREAK_ANSWER_ONLY_INTACT)
#define intact(peer) true
#elif defined(BREAK_ANSWER_ONLY_PAST_FENCE)
#define intact(peer) (!disk[peer].lost)
#else
#define intact(peer) (!disk[peer].lost && disk[peer].certificate >= disk[peer].fence)
#endif

/* Without a fresh nonce, an answer from the first day can be played again. */
#ifdef BREAK_NONCE
#define answerOf(peer) 0
#else
#define answerOf(peer) disk[peer].certificate
#endif

#define mayHear(me, peer) \
    (disk[me].lost && peer != me && !(memory[me].answered & bit(peer)) && intact(peer))

/* Every liar answers at once, with view 0. It cannot answer high: H needs a certificate. */
inline hear(me, peer) {
    printf("node %d hears view %d from node %d\n", me, answerOf(peer), peer);
    memory[me].answered = memory[me].answered | bit(peer);
    memory[me].highest = max(memory[me].highest, answerOf(peer));
    if
    :: size(memory[me].answered) + LIARS >= ANSWERS ->
        disk[me].fence = memory[me].highest + MARGIN;
        disk[me].lost = false;
        printf("node %d is fenced through view %d\n", me, disk[me].fence);
        storeCertificate(me, memory[me].highest);
        forgetMemory(me)
    :: else
    fi
}

proctype Node(byte me) {
end:
    do
    :: d_step { mayCast(me, NOTARIZE_A, 0) -> cast(me, NOTARIZE_A) }
    :: d_step { mayCast(me, NOTARIZE_B, 0) -> cast(me, NOTARIZE_B) }
    :: d_step { mayCast(me, NULLIFY, 0) -> cast(me, NULLIFY) }
    :: d_step { mayCast(me, FINALIZE_A, NOTARIZE_A) -> cast(me, FINALIZE_A) }
    :: d_step { mayCast(me, FINALIZE_B, NOTARIZE_B) -> cast(me, FINALIZE_B) }
    :: d_step { mayVoteInNewestView(me) -> voteInNewestView(me) }
    :: d_step { mayPassFence(me) -> passFence(me) }
    :: d_step { crash(me) }
    :: d_step { loseDisk(me) }
#ifdef UNNOTICED_ROLLBACK
    :: d_step { me == 0 -> rollBackUnnoticed(me) }
#endif
    :: d_step { mayHear(me, 0) -> hear(me, 0) }
    :: d_step { mayHear(me, 1) -> hear(me, 1) }
#if HONEST > 2
    :: d_step { mayHear(me, 2) -> hear(me, 2) }
#endif
    od
}

init {
    byte node;
    atomic {
        select (watched : 1 .. VIEWS);
        for (node : 0 .. HONEST - 1) { run Node(node) }
    }
}
