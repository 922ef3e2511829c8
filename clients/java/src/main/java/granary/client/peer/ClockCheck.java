package granary.client.peer;

import granary.protocol.genesis.NodeId;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.Message;
import granary.protocol.port.Clock;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Compares the wall clock with the times of the seals that executors show, so that a wrong clock can be named when calls
 * fail. Those seals are not verified, since one that seems too old is dropped unchecked. So this serves only to explain,
 * and decides nothing.
 */
public final class ClockCheck {
    /** How far the clock may be from every executor's seals before it is named as a cause of failed calls. */
    private static final long TOLERANCE_MILLIS = 5000;
    /** How long an executor's last seal counts as evidence about the clock. */
    private static final long MEMORY_MILLIS = 30_000;

    private record Heard(long steadyMillis, long sealMillis, long leadMillis) {}

    private final Clock clock;
    private final Map<NodeId, Heard> latest = new TreeMap<>();
    private long advancedMillis = LedgerClock.NEVER;

    public ClockCheck(Clock clock) {
        this.clock = clock;
    }

    public void heard(NodeId executor, long sealMillis) {
        long nowMillis = clock.steadyMillis();
        // A liar's time may be any number, and must not overflow.
        long boundedMillis = Math.clamp(sealMillis, 0, Long.MAX_VALUE / 4);
        Heard before = latest.put(executor, new Heard(nowMillis, boundedMillis, clock.wallMillis() - boundedMillis));
        if (before != null && before.sealMillis < boundedMillis) {
            advancedMillis = nowMillis;
        }
    }

    /** Notes the time of the message's seal, if it has one. */
    public void heard(NodeId executor, Message message) {
        switch (message) {
            case ClientMessage.Outcomes outcomes ->
                heard(executor, outcomes.seal().timeMillis());
            case ClientMessage.Reply reply -> heard(executor, reply.seal().timeMillis());
            case ClientMessage.Feed feed -> heard(executor, feed.page().seal().timeMillis());
            default -> {}
        }
    }

    /** Says how the clock seems wrong, if every executor that has spoken lately disagrees with it in the same way. */
    public Optional<String> doubt() {
        long sinceMillis = clock.steadyMillis() - MEMORY_MILLIS;
        List<Long> leads = latest.values().stream()
                .filter(heard -> heard.steadyMillis >= sinceMillis)
                .map(Heard::leadMillis)
                .sorted(Comparator.naturalOrder())
                .toList();
        if (!leads.isEmpty() && leads.getLast() < -TOLERANCE_MILLIS) {
            return Optional.of("This machine's clock is %d s behind the ledger's time. Set it right."
                    .formatted(-leads.getLast() / 1000));
        }
        // The seals of a ledger that has stalled are old too, but do not advance.
        if (!leads.isEmpty()
                && leads.getFirst() > TOLERANCE_MILLIS
                && advancedMillis >= sinceMillis
                && keptAdvancing()) {
            return Optional.of(("This machine's clock is %d s ahead of the ledger's time. Set it right."
                            + " If it is right, the executors are that far behind.")
                    .formatted(leads.getFirst() / 1000));
        }
        return Optional.empty();
    }

    /** Whether the seals were still advancing when they were last heard of. */
    private boolean keptAdvancing() {
        return latest.values().stream().allMatch(heard -> heard.steadyMillis - advancedMillis < TOLERANCE_MILLIS);
    }
}
