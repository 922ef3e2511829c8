/*
 * Three honest executors beside a silent one, so that every honest echo is needed. Ordering has
 * finalized two blocks. A storm has three mishaps: lost echoes, restarts or lost disks, even of
 * all three. Then the network is calm. Shows that both blocks are then sealed, although the
 * orderers serve only executor 0, the clock of executor 2 is too slow for any block, and a wiped
 * executor may wait for a newer seal before it runs anything.
 */
#define TOP 2
#define CONFIRMING 3    /* n - f */
#define SEALING 2       /* f + 1 */

bool savingResumes = true;

byte logged[3];
byte announced[3];      /* the height of its last echo */
byte heard[9];          /* by receiver and sender */
byte attested[3];
bool wiped[3];          /* it has not logged a block since */
bool loading[3];        /* it runs nothing until a peer offers a snapshot under a new seal */
bool calm;
byte mishaps;

#define storms (!calm && mishaps < 3)
#define left ((e + 1) % 3)
#define right ((e + 2) % 3)
#define echoOf(peer) heard[3 * e + peer]
#define peersAt(h) ((echoOf(left) >= h) + (echoOf(right) >= h))
#define attestersAt(h) ((attested[0] >= h) + (attested[1] >= h) + (attested[2] >= h))
#define next (logged[e] + 1)

#ifdef BREAK_ASK_PEERS
#define isOffered (e == 0)
#else
#define isOffered (e == 0 || peersAt(next) > 0)
#endif

#ifdef BREAK_CLOCK_BY_ECHOES
#define isTimely (e != 2 || attestersAt(next) >= SEALING)
#else
#define isTimely (e != 2 || peersAt(next) >= SEALING)
#endif

#if defined(BREAK_LOG_WHILE_LOADING)
#define mayLog (!loading[e])
#elif defined(BREAK_WAIT_FOR_NO_PEER)
#define mayLog (!wiped[e] || peersAt(1) > 0)
#else
#define mayLog true
#endif

inline forget() {
    echoOf(left) = 0; echoOf(right) = 0; attested[e] = 0
}

active [3] proctype Executor() {
    byte e = _pid;
end:
    do
    :: d_step { logged[e] < TOP && mayLog && isOffered && isTimely ->
        printf("node %d logs block %d\n", e, next); logged[e]++; wiped[e] = false }
    :: d_step { announced[e] != logged[e] ->
        announced[e] = logged[e]; heard[3 * left + e] = logged[e]; heard[3 * right + e] = logged[e] }
    :: d_step { storms && announced[e] != logged[e] -> mishaps++; printf("node %d loses an echo\n", e); announced[e] = logged[e] }
#ifndef BREAK_REPEAT
    :: d_step { calm && (heard[3 * left + e] != logged[e] || heard[3 * right + e] != logged[e]) ->
        heard[3 * left + e] = logged[e]; heard[3 * right + e] = logged[e] }
#endif
    :: d_step { !loading[e] && attested[e] < logged[e] && 1 + peersAt(attested[e] + 1) >= CONFIRMING -> attested[e]++ }
    :: d_step { loading[e] && attestersAt(TOP) >= SEALING -> loading[e] = false; attested[e] = TOP }
    :: d_step { storms -> mishaps++; printf("node %d restarts\n", e); forget() }
    :: d_step { storms -> mishaps++; printf("node %d loses its disk\n", e); forget(); logged[e] = 0; announced[e] = 0; wiped[e] = true }
    :: d_step { !calm && e == 1 && wiped[e] -> printf("node %d waits for a snapshot\n", e); loading[e] = true }
    od
}

active proctype Weather() {
    d_step { printf("the network is calm\n"); calm = true; mishaps = 0 };
    timeout;
    d_step { savingResumes = attestersAt(TOP) == 3; assert(savingResumes) }
}
