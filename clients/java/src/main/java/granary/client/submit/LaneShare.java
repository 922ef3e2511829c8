package granary.client.submit;

import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.StorageMessage.LaneShared;
import granary.protocol.port.Host;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;

/** This process's share of its member's lane, by the holders' reports of how many processes use that lane. */
final class LaneShare {
    private record Report(int processes, long untilMillis) {}

    private final Host host;
    private final int storageFaults;
    private final long memoryMillis;
    private final Map<NodeId, Report> reports = new TreeMap<>();

    LaneShare(Epoch epoch, Host host) {
        this.host = host;
        storageFaults = epoch.storage().faults();
        memoryMillis = LaneShared.memoryMillis(epoch.timing());
    }

    void onReport(NodeId holder, LaneShared report) {
        int processes = Math.clamp(report.processes(), 1, LaneShared.MAX_PROCESSES);
        reports.put(holder, new Report(processes, host.clock().steadyMillis() + memoryMillis));
    }

    /** A crowd's wait varies by a quarter, so that processes which began together do not always cut together. */
    int periodsToNextBatch(int underWay) {
        int processes = processes();
        int periods = LanePace.periods(processes, underWay);
        int spread = LanePace.periods(processes, 0) / 4;
        return spread == 0 ? periods : periods + host.random().nextInt(-spread, spread + 1);
    }

    /** Returns the most that more than f holders report, so an honest one too. */
    int processes() {
        long nowMillis = host.clock().steadyMillis();
        return reports.values().stream()
                .filter(report -> report.untilMillis() > nowMillis)
                .map(Report::processes)
                .sorted(Comparator.reverseOrder())
                .skip(storageFaults)
                .findFirst()
                .orElse(1);
    }
}
