/*
 * Four orderers. A liar needs no process: it has signed every vote there could be, so a
 * certificate exists as soon as the honest votes and the liars together make a quorum.
 */
#define NODES 4
#define QUORUM 3
#ifndef LIARS
#define LIARS 1
#endif
#define HONEST (NODES - LIARS)

#define max(a, b) ((a) > (b) -> (a) : (b))
#define bit(index) (1 << (index))
#define size(nodes) (((nodes) & 1) + ((nodes) >> 1 & 1) + ((nodes) >> 2 & 1) + ((nodes) >> 3 & 1))

/* Spin reports the expression that failed, so each promise is asserted under its name. */
#define promise(name, holds) name = (holds); assert(name)

bool noDoubleVote = true;
bool oneBlockPerView = true;
bool neverFinalizedAndNullified = true;
bool oneChain = true;
bool nothingFinalized = true;
bool goalNotReached = true;
