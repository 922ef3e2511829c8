package granary.protocol.request;

import granary.protocol.genesis.Peer;
import java.util.HashSet;
import java.util.Set;

/** What a {@link Requester} knows of one peer: what it owes, how quickly it answers, and whether it has failed. */
final class PeerRecord {
    /** An answer that the peer owes. */
    static final class Owed {
        final long askedMillis;
        /** When the request was last sent, or a part of the answer last came. */
        long activeMillis;

        boolean begun;

        private Owed(long askedMillis) {
            this.askedMillis = askedMillis;
            activeMillis = askedMillis;
        }
    }

    final Peer peer;
    boolean suspect;
    long probeMillis;
    long restUntilMillis = Long.MIN_VALUE;
    private final Set<Owed> owed = new HashSet<>();
    private long silentSinceMillis;
    private long answerMillis;
    private long quickestMillis = Long.MAX_VALUE;
    private long queuedMillis;

    PeerRecord(Peer peer) {
        this.peer = peer;
    }

    Owed owe(long nowMillis) {
        if (owed.isEmpty()) {
            silentSinceMillis = nowMillis;
        }
        var answer = new Owed(nowMillis);
        owed.add(answer);
        return answer;
    }

    /** The wait for an answer's first part shows the queues on the way, whatever the size of the whole. */
    void onPart(Owed answer, long nowMillis) {
        answer.activeMillis = nowMillis;
        if (!answer.begun) {
            answer.begun = true;
            long tookMillis = nowMillis - answer.askedMillis;
            quickestMillis = Math.min(quickestMillis, tookMillis);
            queuedMillis = tookMillis - quickestMillis;
        }
    }

    void onAnswer(Owed answer, long nowMillis) {
        onPart(answer, nowMillis);
        owed.remove(answer);
        answerMillis = nowMillis - answer.askedMillis;
        silentSinceMillis = nowMillis;
    }

    void forgive(Owed answer) {
        owed.remove(answer);
    }

    /** A new link may take another route. */
    void forgetQuickest() {
        quickestMillis = Long.MAX_VALUE;
        queuedMillis = 0;
    }

    boolean isLost(Owed answer, RequestPolicy policy, long nowMillis) {
        return policy.lostMillis() == 0
                || nowMillis - answer.activeMillis
                        >= Math.clamp(2 * answerMillis, policy.lostMillis(), 4 * policy.lostMillis());
    }

    boolean hasRoom(RequestPolicy policy, long nowMillis) {
        return owed.size() < policy.openPerPeer()
                || owed.stream()
                                .filter(answer -> !isLost(answer, policy, nowMillis))
                                .count()
                        < policy.openPerPeer();
    }

    long answerMillis() {
        return answerMillis;
    }

    /** How long its latest answer took, or for how long it has owed answers and given none, if that is longer. */
    long slownessMillis(long nowMillis) {
        return Math.max(answerMillis, owed.isEmpty() ? 0 : nowMillis - silentSinceMillis);
    }

    long queuedMillis() {
        return queuedMillis;
    }
}
