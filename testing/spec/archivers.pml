/*
 * The rule by which an executor deletes old history, as journal/archivers.md designs it. There are four
 * executors, of which one lies, and one volume is watched. The members may name any two or more as
 * the archivers, in up to three charters.
 *
 * An honest executor may lose the volume at any time, up to three times in all, and may then fetch it from another. It learns of
 * the loss when it reads its disk. An archiver's word lapses within seconds, so a loss just before
 * a deletion is modelled as one just after it.
 */
#include "committee.pml"

#ifndef WORDS_NEEDED
#define WORDS_NEEDED 2
#endif
#define LIAR 3
#define has(set, member) (((set) & bit(member)) != 0)

byte charters;
byte losses;
byte archivers = 3;
byte named;             /* the archivers of the pending charter, if there is one */
byte holding = 7;       /* the honest executors that have the volume */
byte unaware;           /* those that have lost it, and have not read their disks since */
byte ready;             /* those that have signed for the pending charter */
byte lost;              /* those that have lost it and not got it back, and so count as faulty */

bool anotherCopy = true;
bool anArchiverHolds = true;

#ifdef BREAK_VERIFIED
#define vouching (holding | unaware | bit(LIAR))
#else
#define vouching (holding | bit(LIAR))
#endif
#ifdef BREAK_ONLY_ARCHIVERS_COUNT
#define words(node) size(vouching & ~bit(node))
#else
#define words(node) size(vouching & archivers)
#endif
#ifdef BREAK_PENDING_CHARTER
#define mustKeep(node) has(archivers, node)
#else
#define mustKeep(node) has(archivers | named, node)
#endif
#ifdef BREAK_NEW_ARCHIVERS_SIGN
#define mayEnact (size(ready | bit(LIAR)) >= QUORUM)
#else
#define mayEnact (size(ready | bit(LIAR)) >= QUORUM && (named & ~archivers & ~ready & ~bit(LIAR)) == 0)
#endif

active proctype ledger() {
    byte node, set;
end:
    do
    :: atomic {
        select(node : 0 .. 2);
        if
        :: has(holding, node) && losses < 3 ->
            losses++;
            holding = holding & ~bit(node);
            unaware = unaware | bit(node);
            lost = lost | bit(node)
        :: unaware = unaware & ~bit(node)
        :: holding != 0 ->
            holding = holding | bit(node);
            unaware = unaware & ~bit(node);
            lost = lost & ~bit(node)
        :: has(holding, node) && !mustKeep(node) && words(node) >= WORDS_NEEDED ->
            holding = holding & ~bit(node);
            promise(anotherCopy, (holding & archivers) != 0);
#ifdef WITNESS_SWAP
            promise(goalNotReached, !(node == 0 && (archivers & 3) == 0));
#endif
        :: named != 0 && (has(holding, node) || !has(named, node)) ->
            ready = ready | bit(node)
        fi;
        node = 0
    }
    :: atomic {
        charters < 3 ->
        charters++;
        select(set : 0 .. 15);
        if
        :: size(set) >= 2 -> named = set; ready = 0
        :: else -> named = 0; ready = 0
        fi;
        set = 0
    }
    :: atomic {
        named != 0 && mayEnact ->
        archivers = named;
        named = 0;
        ready = 0;
        /* Every archiver that is not faulty has the volume. */
        promise(anArchiverHolds, (archivers & ~lost & ~holding & ~bit(LIAR)) == 0)
    }
    od
}
