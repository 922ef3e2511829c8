/*
 * Payment keys: the ledger's window, and payers whose caches may be put back to any earlier state at any moment.
 *
 * Two payers have different files under one name. Each opens the name with a note, and pays the file's item if the name
 * turns out to be its own. A third request shares the item's guard, as a second file with one end-to-end id does.
 * Anybody may cancel the item, which also has a deadline. Every claim that was ever signed may be ordered in any block.
 *
 * A payer is a cursor, a count of the log's records, and the step that it has reached. One payer is enough in each run,
 * since it may lose all its state between any two steps, and its claims stay in flight.
 */
#ifndef LAST
#define LAST 5 /* the time of the last block */
#endif
#define WINDOW 2
#define DEADLINE (LAST - 1)

#define NAME 0
#define ITEM 1
#define OTHER 2
#define GUARD 3

/* What is claimed. The first two open the name for either file, and the next two pay either file's item. */
#define OPEN_FIRST 1
#define OPEN_SECOND 2
#define PAY_FIRST 3
#define PAY_SECOND 4
#define PAY_OTHER 5
#define CANCEL_ITEM 6

#define keyOf(what) (what <= OPEN_SECOND -> NAME : (what == PAY_OTHER -> OTHER : ITEM))
#define pays(what) (what >= PAY_FIRST && what <= PAY_OTHER)

/* The ledger. A use's place in the log is counted from 1. */
byte time = 1;
byte size;
byte usedAt[4];
byte usedBy[4];
byte place[4];
bit inBlock;

/* Two claims are in flight at once. */
byte claimed[2];
byte since[2];

/* The payer. */
byte cursor = 1;
byte cached;
byte wants;
byte readCursor;
bit toldUnpaid;

bool oncePerKey = true;
bool oneAnswer = true;
bool onlyTheOpenedFile = true;
bool notAfterTheDeadline = true;
bool goalNotReached = true;

#define knows(key) (place[key] > 0 && place[key] <= cached)
#ifdef BREAK_SAME_BLOCK
#define taken(key, after) (usedAt[key] > after && usedAt[key] + WINDOW >= time && usedAt[key] < time)
#else
#define taken(key, after) (usedAt[key] > after && usedAt[key] + WINDOW >= time)
#endif

inline use(key, what) {
    oncePerKey = usedAt[key] == 0;
    assert(oncePerKey);
    usedAt[key] = time;
    usedBy[key] = what;
    place[key] = size
}

inline order(slot) {
    if
#ifdef BREAK_SINCE_IN_WINDOW
    :: since[slot] >= time -> skip
#else
    :: since[slot] >= time || since[slot] + WINDOW < time -> skip
#endif
    :: else ->
        if
        :: taken(keyOf(claimed[slot]), since[slot]) -> skip
#ifndef BREAK_LEDGER_CHECKS_GUARDS
        :: pays(claimed[slot]) && taken(GUARD, since[slot]) -> skip
#endif
        :: else ->
            size++;
            use(keyOf(claimed[slot]), claimed[slot]);
            if
            :: pays(claimed[slot]) -> /* It settles. */
                use(GUARD, claimed[slot]);
                oneAnswer = claimed[slot] == PAY_OTHER || !toldUnpaid;
                onlyTheOpenedFile = claimed[slot] == PAY_OTHER || usedBy[NAME] == claimed[slot] - 2;
                notAfterTheDeadline = claimed[slot] == PAY_OTHER || time <= DEADLINE;
                assert(oneAnswer);
                assert(onlyTheOpenedFile);
                assert(notAfterTheDeadline);
#ifdef WITNESS_PAYS
                goalNotReached = claimed[slot] == PAY_OTHER;
                assert(goalNotReached)
#endif
            :: true -> skip /* It is a note, or is refused, and leaves the guard free. */
            fi
        fi
    fi
}

#ifdef BREAK_AWAIT_OPENING
#define opened(what) true
#else
#define opened(what) (knows(NAME) && usedBy[NAME] == what - 2)
#endif
#define mayClaim(what) \
    (!knows(keyOf(what)) && (!pays(what) || !knows(GUARD)) && (keyOf(what) != ITEM || !pays(what) || opened(what)))

inline sign(slot) {
    claimed[slot] = wants;
#ifdef BREAK_CURSOR_BEFORE_LOOKUP
    since[slot] = cursor;
#else
    since[slot] = readCursor;
#endif
#ifndef BREAK_DEADLINE
    since[slot] = (keyOf(wants) == ITEM && pays(wants) && since[slot] > DEADLINE - WINDOW -> DEADLINE - WINDOW : since[slot]);
#endif
    wants = 0;
    readCursor = 0
}

inline lookUp(what) {
    wants = what;
    readCursor = cursor
}

active proctype world() {
end:
    do
    /* A block begins, runs any claims, and is sealed. */
    :: atomic { !inBlock && time < LAST -> time++; inBlock = 1 }
    :: atomic { inBlock && claimed[0] -> order(0) }
    :: atomic { inBlock && claimed[1] -> order(1) }
    :: atomic { inBlock -> inBlock = 0 }

    /* The cache takes one more record, and its cursor moves once it has all of a sealed block. */
    :: atomic { !inBlock && cached < size -> cached++ }
#ifdef BREAK_CURSOR_AFTER_PAGES
    :: atomic { !inBlock && cursor < time -> cursor = time }
#else
    :: atomic { !inBlock && cursor < time && cached == size -> cursor = time }
#endif

    /* The cache is lost, and reads the log again. Every older copy is a state on that way, with an older cursor. */
    :: atomic { !inBlock && cached > 0 -> cached = 0; cursor = 1; wants = 0; readCursor = 0 }
#ifdef BREAK_DAMAGE_NOTICED
    :: atomic { !inBlock && cached > 0 -> cached = 0 }
#endif

    /* The payer looks its keys up, and signs at some later moment. */
    :: atomic { !inBlock && !wants && mayClaim(OPEN_FIRST) -> lookUp(OPEN_FIRST) }
    :: atomic { !inBlock && !wants && mayClaim(OPEN_SECOND) -> lookUp(OPEN_SECOND) }
    :: atomic { !inBlock && !wants && mayClaim(PAY_FIRST) -> lookUp(PAY_FIRST) }
    :: atomic { !inBlock && !wants && mayClaim(PAY_SECOND) -> lookUp(PAY_SECOND) }
    :: atomic { !inBlock && !wants && mayClaim(PAY_OTHER) -> lookUp(PAY_OTHER) }
    :: atomic { !inBlock && !wants && mayClaim(CANCEL_ITEM) -> lookUp(CANCEL_ITEM) }
    :: atomic { !inBlock && wants -> sign(0) }
    :: atomic { !inBlock && wants -> sign(1) }

    /* The caller is told that the item will never be paid. */
#ifdef BREAK_ONLY_USES_ARE_FINAL
    :: atomic { !inBlock && !toldUnpaid && !knows(ITEM) && cursor > WINDOW -> toldUnpaid = 1 }
#else
    :: atomic { !inBlock && !toldUnpaid && knows(ITEM) && usedBy[ITEM] == CANCEL_ITEM -> toldUnpaid = 1 }
#endif
    od
}
