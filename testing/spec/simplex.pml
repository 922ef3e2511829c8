/*
 * Simplex at n = 4 with real chains: all finalized blocks lie on one chain, provided that no honest
 * node signs two conflicting votes. fence.pml shows that proviso across crashes and lost disks;
 * a node that is down or fenced appears here as one that leaves out some votes.
 *
 * A vote depends only on certificates of its own view and of earlier ones, and is never disabled by
 * one. So any run can be sorted by view, keeping its votes, and the model takes views in turn.
 */
#include "committee.pml"

#ifndef VIEWS
#define VIEWS 4
#endif

/* Every leader may lie, and offers two blocks. Block 0 is genesis, alone in view 0. */
#define BLOCKS (2 * VIEWS + 1)
#define viewOf(block) (((block) + 1) / 2)
#define offered(choice) (2 * view - 1 + (choice))

/* Sets of blocks and of views are bits. A block's chain is itself and all its ancestors. */
short chain[BLOCKS];
short notarized = 1;
short finalized;
short nullified;

byte view = 1;
byte parent[2];

/* The honest nodes that cast each vote in this view. */
byte notarizers[2];
byte finalizers[2];
byte nullifiers;

#define has(set, member) (((set) & bit(member)) != 0)
#define quorum(voters) (size(voters) + LIARS >= QUORUM)

#define viewsSince(block) (bit(view) - bit(viewOf(block) + 1))
#ifdef BREAK_NULLIFICATION_OF_SKIPPED_VIEWS
#define mayExtend(block) has(notarized, block)
#else
#define mayExtend(block) \
    (has(notarized, block) && (nullified & viewsSince(block)) == viewsSince(block))
#endif

/* Having nullified is no bar to notarizing, and having notarized is not needed to finalize. */
#define mayNotarize(me, choice) (!has(notarizers[1 - choice], me) && mayExtend(parent[choice]))
#ifdef BREAK_FINALIZE_OR_NULLIFY
#define mayNullify(me) true
#else
#define mayNullify(me) (!has(finalizers[0] | finalizers[1], me))
#endif
#define mayFinalize(me, choice) \
    (has(notarized, offered(choice)) && !has(nullifiers | finalizers[1 - choice], me))

/* A variant may go on past a view with two outcomes, to show that the chain then forks. */
inline checkView() {
#ifdef FOLLOW_TO_FORK
    skip
#else
    promise(neverFinalizedAndNullified,
            !(quorum(nullifiers) && (quorum(finalizers[0]) || quorum(finalizers[1]))))
#endif
}

/* A witness denies something that must be possible, so its counterexample is the wanted run. */
inline checkWitness(block) {
#ifdef WITNESS_CHAIN
    /* The last view finalizes, over a finalized ancestor and a view that was nullified. */
    promise(nothingFinalized, !(view == VIEWS && finalized != bit(block) && nullified != 0))
#else
    skip
#endif
}

inline notarize(me, choice) {
    printf("view %d: node %d notarizes block %d, child of %d\n",
           view, me, offered(choice), parent[choice]);
    notarizers[choice] = notarizers[choice] | bit(me);
    if
    :: quorum(notarizers[choice]) ->
        notarized = notarized | bit(offered(choice));
        chain[offered(choice)] = chain[parent[choice]] | bit(offered(choice))
    :: else
    fi
}

inline nullify(me) {
    printf("view %d: node %d nullifies\n", view, me);
    nullifiers = nullifiers | bit(me);
    nullified = nullified | (quorum(nullifiers) -> bit(view) : 0);
    checkView()
}

inline finalize(me, choice) {
    printf("view %d: node %d finalizes block %d\n", view, me, offered(choice));
    finalizers[choice] = finalizers[choice] | bit(me);
    if
    :: quorum(finalizers[choice]) ->
        finalized = finalized | bit(offered(choice));
        /* No finalized block is of a later view, so all must be on this block's chain. */
        promise(oneChain, (finalized & chain[offered(choice)]) == finalized);
        checkView();
        checkWitness(offered(choice))
    :: else
    fi
}

#define viewIsCertified \
    (has(notarized, offered(0)) || has(notarized, offered(1)) || has(nullified, view))

/* The leader names any earlier block as the parent, whether it may be extended or not. */
inline pickParent(choice) {
    parent[choice] = 0;
    do
    :: parent[choice] < offered(0) - 1 -> parent[choice]++
    :: break
    od
}

inline enterNextView() {
    d_step {
        view++;
        notarizers[0] = 0; notarizers[1] = 0;
        finalizers[0] = 0; finalizers[1] = 0;
        nullifiers = 0
    }
    pickParent(0);
    pickParent(1)
}

proctype Node(byte me) {
end:
    do
    :: d_step { mayNotarize(me, 0) -> notarize(me, 0) }
    :: d_step { mayNotarize(me, 1) -> notarize(me, 1) }
    :: d_step { mayNullify(me) -> nullify(me) }
    :: d_step { mayFinalize(me, 0) -> finalize(me, 0) }
    :: d_step { mayFinalize(me, 1) -> finalize(me, 1) }
    od
}

init {
    byte node;
    atomic { for (node : 0 .. HONEST - 1) { run Node(node) } }
end:
    do
    :: atomic { view < VIEWS && viewIsCertified -> enterNextView() }
    od
}
