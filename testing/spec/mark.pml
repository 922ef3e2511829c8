/*
 * One orderer with its disk and its vote mark, while it crashes, loses power, loses the mark, and
 * has older copies of its disk restored. Shows that it never signs on a disk that lacks a vote
 * that has left, and that crashes alone never look like a loss.
 *
 * No peer helps. A loss that is noticed ends in a fence, which fence.pml shows to cover every
 * vote that has left. Here the fence simply puts those votes back on the disk.
 */
#include "committee.pml"

#ifndef VOTES
#define VOTES 3
#endif
#ifndef STARTS
#define STARTS 4
#endif

/* A stamp is an incarnation and a count. No incarnation is drawn twice. */
#define stamp(incarnation, count) ((incarnation) * 16 + (count))
#define incarnationOf(s) ((s) / 16)
#define MISSING 255

bool noForgottenVote = true;
bool noFalseLoss = true;

typedef Disk {
    byte votes;         /* one bit for each vote */
    byte confirmed;     /* what the mark was known to hold */
    byte latest         /* the stamp of the sync that wrote this */
}

#define copy(to, from) to.votes = from.votes; to.confirmed = from.confirmed; to.latest = from.latest
#define clear(d) d.votes = 0; d.confirmed = 0; d.latest = 0

Disk disk, backup;
Disk syncing;           /* the sync under way, if its stamp is not zero */
byte mark;              /* durable */
byte cachedMark;        /* what a read returns: it outlasts a crash, but not a power cut */
byte backupMark;

/* Memory. */
bool up;
byte known, confirmed, issued;
byte writing, covered;  /* the stamp on its way to the mark, and the votes that wait for it */
bool synced;            /* a sync has ended that no write of the mark has taken up */

byte sent, cast, starts;
bool harmed;            /* a copy was restored, or the mark was lost */

#define inRange(m) \
    (m == disk.confirmed || (incarnationOf(m) == incarnationOf(disk.latest) && m <= disk.latest \
     && (m >= disk.confirmed || incarnationOf(disk.confirmed) != incarnationOf(m))))

#if defined(BREAK_MARK)
#define admits(m) true
#elif defined(BREAK_MISSING_IS_LOSS)
#define admits(m) (m == MISSING || inRange(m))
#elif defined(BREAK_RANGE)
#define admits(m) (m == disk.latest)
#else
#define admits(m) (m != MISSING && inRange(m))
#endif

inline beginSync() {
    issued++;
    syncing.votes = known;
    syncing.confirmed = (confirmed == MISSING -> issued : confirmed);
    syncing.latest = issued
}

inline start() {
    starts++;
#ifndef BREAK_SYNC_MARK_AT_START
    mark = cachedMark;
#endif
    confirmed = cachedMark;
    known = disk.votes;
    if
    :: admits(confirmed) ->
        printf("node starts, and trusts its disk\n");
        promise(noForgottenVote, (sent & ~known) == 0)
    :: else ->
        printf("node starts, and takes a fence\n");
        promise(noFalseLoss, harmed);
        known = known | sent
    fi;
#ifdef BREAK_FRESH_INCARNATION
    issued = (confirmed == MISSING -> disk.latest : max(disk.latest, confirmed));
#else
    issued = stamp(starts, 0);
#endif
#ifdef BREAK_MARK_BEFORE_RESEND
    sent = sent | known;
#endif
    up = true;
    beginSync()
}

inline vote() {
    printf("node signs vote %d\n", cast);
    known = known | bit(cast);
    cast++;
    beginSync()
}

inline endSync() {
    printf("node has synced its disk\n");
    copy(disk, syncing);
    clear(syncing);
#ifdef BREAK_MARK_BEFORE_VOTE
    sent = sent | disk.votes;
#endif
#ifdef BREAK_EVERY_VOTE
    /* A lease: the mark is written for every other sync, and the votes between leave at once. */
    if
    :: disk.latest % 2 == 0 && confirmed == disk.latest - 1 -> sent = sent | disk.votes
    :: else -> synced = true
    fi
#else
    synced = true
#endif
}

inline beginMark(source) {
    printf("node begins to write its mark\n");
    writing = source.latest;
    covered = source.votes;
    cachedMark = writing;
    synced = false
}

inline endMark() {
    printf("node has synced its mark, and sends its votes\n");
    mark = writing;
    confirmed = writing;
    sent = sent | covered;
    writing = 0;
    covered = 0
}

inline crash() {
    printf("node crashes\n");
    clear(syncing);
    up = false; known = 0; confirmed = 0; issued = 0; writing = 0; covered = 0; synced = false
}

inline restore() {
    printf("node gets the copy of its disk back\n");
    copy(disk, backup);
#ifdef MACHINE_SNAPSHOT
    mark = backupMark;
    cachedMark = backupMark;
#endif
    harmed = true
}

inline takeCopy() {
    printf("node has its disk copied\n");
    copy(backup, disk);
#ifdef MACHINE_SNAPSHOT
    backupMark = mark
#endif
}

/* The older copy is kept while the newer one is in use, so the disk's history can branch. */
inline swapWithCopy() {
    printf("node has its disk exchanged with the copy\n");
    copy(syncing, disk);
    copy(disk, backup);
    copy(backup, syncing);
    clear(syncing);
    harmed = true
}

active proctype Node() {
end:
    do
    :: d_step { !up && starts < STARTS -> start() }
    :: d_step { up && syncing.latest == 0 && cast < VOTES -> vote() }
    :: d_step { up && syncing.latest != 0 -> endSync() }
#ifdef BREAK_DISK_BEFORE_MARK
    :: d_step { up && writing == 0 && syncing.latest != 0 -> beginMark(syncing); covered = 0 }
#endif
    :: d_step { up && writing == 0 && synced -> beginMark(disk) }
    :: d_step { up && writing != 0 -> endMark() }
    :: d_step { up -> crash() }
    :: d_step { mark != cachedMark -> printf("the system writes the mark back\n"); mark = cachedMark }
    :: d_step { !up && mark != cachedMark -> printf("the power fails\n"); cachedMark = mark }
    :: d_step { takeCopy() }
    :: d_step { !up -> restore() }
#ifndef MACHINE_SNAPSHOT
    :: d_step { !up -> swapWithCopy() }
#endif
    :: d_step { !up -> printf("the mark is lost\n"); mark = MISSING; cachedMark = MISSING; harmed = true }
#ifdef WITNESS_RESTORED
    :: d_step { harmed && sent == bit(VOTES) - 1 -> promise(goalNotReached, false) }
#endif
    od
}
