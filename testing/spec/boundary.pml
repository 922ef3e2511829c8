/*
 * The end of an epoch, as journal/epochs-design.md designs it: the old orderers finalize the opening
 * block of the next epoch, and the new ones build on it. Shows that there is one chain, one block
 * at each height and one charter for the next epoch, whatever the leaders propose.
 *
 * This model has certificates and no votes, so it holds for a committee of any size. It rests on
 * what fence.pml and epoch-fence.pml show: a view notarizes at most one block, and is never both
 * finalized and nullified. Views are taken in turn, as in simplex.pml. The next epoch begins from
 * its opening block as this one does from block 0, so one boundary stands for them all.
 */
#include "committee.pml"

#ifndef VIEWS
#define VIEWS 6
#endif

/* A block has the number of the view that first notarized it. Sets of blocks and views are bits. */
#define SUCCESSOR (VIEWS + 1)   /* the first block of the new committee */
#define NO_CHARTER 0            /* an ordinary block. The members have signed two rivals, 1 and 2 */
#define NOTHING 255

byte parent[SUCCESSOR + 1];
byte height[SUCCESSOR + 1];
byte charter[SUCCESSOR + 1];
short chain[SUCCESSOR + 1];     /* a block and all its ancestors */

byte notarized[VIEWS + 1];      /* the block that each view notarized */
short nullified;
short committed = 1;            /* finalized blocks and their ancestors */
short handedOver;               /* the opening blocks from which a new committee may start */
byte handedOverIn;              /* the first view to finalize one, for the witness */
byte view = 1;

bool oneBlockPerHeight = true;
bool oneCharterPerEpoch = true;

/* Scratch, which is the same between any two steps. */
byte one, other;
bool twoCharters, twoAtOneHeight, twoBranches;

#define has(set, member) (((set) & bit(member)) != 0)
#define viewsSince(earlier) (bit(view) - bit((earlier) + 1))
#define nullifiedSince(earlier) ((nullified & viewsSince(earlier)) == viewsSince(earlier))
#define opens(block) (charter[block] != NO_CHARTER)

/* Simplex's rule for parents. An opening block is of a later epoch, so it is no parent here. */
#ifdef BREAK_NO_DESCENDANTS
#define mayBeParent(block) true
#else
#define mayBeParent(block) (!opens(block))
#endif
#define mayExtend(earlier) \
    (notarized[earlier] != NOTHING && mayBeParent(notarized[earlier]) && nullifiedSince(earlier))

/* Where Simplex would extend an opening block, the leader proposes that same block again. */
#define openedIn(earlier) (notarized[earlier] != NOTHING && opens(notarized[earlier]))
#ifdef BREAK_NULLIFICATION_BEFORE_REPEAT
#define mayRepeat(earlier) openedIn(earlier)
#else
#define mayRepeat(earlier) (openedIn(earlier) && nullifiedSince(earlier))
#endif

/* Voters cannot tell an old opening block from a new one, so the rule for parents admits it too. */
#define passesAsNew(earlier) (openedIn(earlier) && mayExtend(parent[notarized[earlier]]))

inline create(block, onto, named) {
    parent[block] = onto;
    height[block] = height[onto] + 1;
    charter[block] = named;
    chain[block] = chain[onto] | bit(block)
}

inline notarizeNew(onto, named) {
    printf("view %d: notarizes block %d, child of %d, with charter %d\n", view, view, onto, named);
    create(view, onto, named);
    notarized[view] = view
}

inline notarizeAgain(block) {
    printf("view %d: notarizes block %d again\n", view, block);
    notarized[view] = block
}

inline checkPromises() {
    twoCharters = false; twoAtOneHeight = false; twoBranches = false;
    for (one : 1 .. SUCCESSOR) {
        for (other : 0 .. one - 1) {
            twoCharters = twoCharters ||
                has(handedOver, one) && has(handedOver, other) && charter[one] != charter[other];
            if
            :: has(committed, one) && has(committed, other) ->
                twoAtOneHeight = twoAtOneHeight || height[one] == height[other];
                twoBranches = twoBranches || !has(chain[one], other)
            :: else
            fi
        }
    }
    /* Most faults break several promises. A variant may look past the others, to show one. */
#if defined(ONLY_CHARTERS)
    promise(oneCharterPerEpoch, !twoCharters)
#elif defined(ONLY_HEIGHTS)
    promise(oneBlockPerHeight, !twoAtOneHeight)
#elif defined(ONLY_CHAIN)
    promise(oneChain, !twoBranches)
#else
    promise(oneCharterPerEpoch, !twoCharters);
    promise(oneBlockPerHeight, !twoAtOneHeight);
    promise(oneChain, !twoBranches)
#endif
}

inline handOverIfOpening(block) {
    handedOver = handedOver | (opens(block) -> bit(block) : 0)
}

inline finalize(block) {
    printf("view %d: finalizes block %d\n", view, block);
    committed = committed | chain[block];
#ifdef WITNESS_REPEAT
    handedOverIn = (handedOver == 0 -> view : handedOverIn);
#endif
    handOverIfOpening(block)
}

inline nullify() {
    printf("view %d: is nullified\n", view);
    nullified = nullified | bit(view)
}

inline finalizeSuccessor(opening) {
    printf("view 1 of the next epoch: finalizes a child of block %d\n", opening);
    create(SUCCESSOR, opening, NO_CHARTER);
    committed = committed | chain[SUCCESSOR];
    checkPromises();
#ifdef WITNESS_REPEAT
    /* An opening block was bypassed. Its rival was proposed again, and only so became final. */
    promise(goalNotReached,
            !(charter[1] == 1 && charter[opening] == 2 && height[opening] == 2
              && handedOverIn > opening && !has(nullified, opening)))
#endif
}

/* The leader builds on any earlier view, or on nothing that voters accept. */
inline propose() {
    select (earlier : 0 .. view - 1);
    if
    :: d_step { mayExtend(earlier) -> notarizeNew(notarized[earlier], NO_CHARTER) }
    :: d_step { mayExtend(earlier) -> notarizeNew(notarized[earlier], 1) }
    :: d_step { mayExtend(earlier) -> notarizeNew(notarized[earlier], 2) }
    :: d_step { mayRepeat(earlier) || passesAsNew(earlier) -> notarizeAgain(notarized[earlier]) }
#ifdef BREAK_SAME_BLOCK
    :: d_step { mayRepeat(earlier) -> notarizeNew(parent[notarized[earlier]], 2) }
#endif
    :: notarized[view] = NOTHING
    fi;
    earlier = 0
}

inline endView() {
    if
    :: nullify()
    :: notarized[view] != NOTHING
    :: notarized[view] != NOTHING -> finalize(notarized[view])
    fi;
#ifdef BREAK_HANDOVER_NEEDS_FINALIZATION
    if
    :: notarized[view] != NOTHING -> handOverIfOpening(notarized[view])
    :: else
    fi;
#endif
    d_step { checkPromises(); view++ }
}

init {
    byte earlier;
    chain[0] = 1;
    /* The old orderers may go on after a handover, since not all of them have seen it. */
    do
    :: atomic { view <= VIEWS -> propose(); endView() }
    :: break
    od;
    atomic {
        select (earlier : 1 .. VIEWS);
        if
        :: d_step { has(handedOver, earlier) -> finalizeSuccessor(earlier) }
        :: else
        fi
    }
}
