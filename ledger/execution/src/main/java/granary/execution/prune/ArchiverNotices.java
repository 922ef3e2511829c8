package granary.execution.prune;

import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ExecutionMessage.Archived;
import granary.protocol.port.Clock;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;

/** What the present epoch's archivers have lately said that they hold. It is never stored, since they may lose their disks. */
public final class ArchiverNotices {
    /** For how long an archiver's word counts. */
    private static final long LIFETIME_MILLIS = 4000;

    private record Heard(Archived notice, long atMillis) {}

    private final Clock clock;
    private final Map<NodeId, Heard> latest = new TreeMap<>();
    private Epoch epoch;

    public ArchiverNotices(Epoch epoch, Clock clock) {
        this.epoch = epoch;
        this.clock = clock;
    }

    /** The seats may have other keys now. */
    public void enter(Epoch next) {
        epoch = next;
        latest.clear();
    }

    public void receive(NodeId executor, Archived notice) {
        if (epoch.terms().pruning().archivers().contains(executor.index())) {
            latest.put(executor, new Heard(notice, clock.steadyMillis()));
        }
    }

    public void forget(NodeId node) {
        latest.remove(node);
    }

    /** Returns how many volumes an honest archiver holds, with their entries if that is asked for. */
    long volumes(boolean indexed) {
        return latest.values().stream()
                .filter(heard -> clock.steadyMillis() - heard.atMillis <= LIFETIME_MILLIS)
                .map(Heard::notice)
                .filter(notice -> notice.indexed() || !indexed)
                .map(Archived::volumes)
                .sorted(Comparator.reverseOrder())
                .skip(epoch.execution().faults())
                .findFirst()
                .orElse(0L);
    }
}
