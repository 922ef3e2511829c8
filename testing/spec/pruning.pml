/*
 * The rule by which holders delete a volume's proof file, and an orderer its blocks. There are four holders: three notices raise a
 * floor, and any two shards rebuild a stripe. Shows that whatever anybody has deleted can be read from honest holders' synced packs and
 * manifests.
 *
 * One volume is watched. A liar says everything and keeps nothing. An honest holder may crash at any time. It may also lose its disk, get
 * an old copy of it back, or have its pack rot, and is then faulty until it has the pack and manifests again. At most one holder is faulty
 * at a time. A notice may arrive however late, so notices are never withdrawn.
 */
#include "committee.pml"

#define NEEDED 2
#define ORDERER NODES
#ifndef NOTICES
#define NOTICES QUORUM
#endif
#ifndef FLOORS
#define FLOORS 2
#endif
#define has(set, member) (((set) & bit(member)) != 0)
#define LYING (15 & ~((1 << HONEST) - 1))

/* Each of these is a set of nodes. */
byte packs = (1 << HONEST) - 1;
byte proofs = (1 << HONEST) - 1;
byte manifests;
byte drafts;        /* the holders whose manifests are not synced: none, unless a rule is broken */
byte noticed;       /* those that have ever said that they have read the volume back */
byte saidFloor;     /* those that have ever said that their floor is above it */
byte floors;        /* those whose floor is above it now, the orderer included */
byte faulty;

bool anyDeleted;
bool nothingLost = true;

/* The checker asks for more than a reader needs, which is two shards and one manifest. */
#define isReadable (size(packs & manifests) >= NEEDED)
#define canRebuild (size(packs & proofs) >= NEEDED || (size(packs) >= NEEDED && manifests != 0))

inline checkPromises() {
    promise(nothingLost, canRebuild && (!anyDeleted || isReadable));
#ifdef WITNESS_REPAIRED
    /* Every proof file and the orderer's blocks are gone, and a holder has lost its disk and been repaired since. */
    promise(goalNotReached, !(proofs == 0 && has(floors, ORDERER) && faulty == 0 && repaired))
#endif
}

#ifdef WITNESS_REPAIRED
bool repaired;
#endif

inline build(me) {
    printf("node %d rebuilds the volume, and writes its pack and manifests\n", me);
#ifdef WITNESS_REPAIRED
    repaired = repaired || (has(faulty, me) && proofs == 0);
#endif
    packs = packs | bit(me);
    proofs = (has(floors, me) -> proofs : proofs | bit(me));
#ifdef BREAK_SYNC_BEFORE_NOTICE
    drafts = drafts | bit(me)
#else
    manifests = manifests | bit(me);
    faulty = faulty & ~bit(me)
#endif
    ; checkPromises()
}

#ifdef BREAK_NOTICE_NEEDS_MANIFESTS
#define mayNotice(me) has(packs, me)
#else
#define mayNotice(me) (has(packs, me) && has(manifests | drafts, me))
#endif

#if defined(BREAK_AGE_ALONE)
#define mayRaise true
#elif defined(BREAK_PRESENT_HOLDERS_ONLY)
/* Two retired keys have been stolen. */
#define mayRaise (size(noticed | LYING) + 2 >= NOTICES)
#else
#define mayRaise (size(noticed | LYING) >= NOTICES || size(saidFloor | LYING) >= FLOORS)
#endif

#define mayFail(me) (size(LYING | faulty | bit(me)) <= 1)

inline fail(me, keepsPack, keepsProofs, keepsManifests) {
    printf("node %d loses files, and its floor\n", me);
    faulty = faulty | bit(me);
    packs = (keepsPack -> packs | bit(me) : packs & ~bit(me));
    proofs = (keepsProofs -> proofs | bit(me) : proofs & ~bit(me));
    manifests = (keepsManifests -> manifests : manifests & ~bit(me));
    floors = floors & ~bit(me);
    checkPromises()
}

proctype Holder(byte me) {
end:
    do
    :: d_step { canRebuild -> build(me) }
    :: d_step { has(drafts, me) -> printf("node %d syncs\n", me); manifests = manifests | bit(me); drafts = drafts & ~bit(me) }
    :: d_step { mayNotice(me) -> printf("node %d says that it has read the volume back\n", me); noticed = noticed | bit(me) }
    :: d_step { mayRaise -> printf("node %d raises its floor\n", me); floors = floors | bit(me); saidFloor = saidFloor | bit(me) }
    :: d_step {
           has(floors, me) && has(packs & proofs & manifests, me) ->
           printf("node %d deletes its proof file\n", me);
           proofs = proofs & ~bit(me);
           anyDeleted = true;
           checkPromises()
       }
    :: d_step { mayFail(me) -> fail(me, false, false, false) }  /* a wipe */
    :: d_step { mayFail(me) -> fail(me, true, true, false) }    /* a copy from before the manifests */
    :: d_step { mayFail(me) -> fail(me, false, false, true) }   /* rot */
    od
}

init {
    byte holder;
    atomic {
        for (holder : 0 .. HONEST - 1) {
            run Holder(holder)
        }
    }
end:
    do
    :: d_step {
           mayRaise ->
           printf("the orderer deletes the blocks\n");
           floors = floors | bit(ORDERER);
           anyDeleted = true;
           checkPromises()
       }
    od
}
