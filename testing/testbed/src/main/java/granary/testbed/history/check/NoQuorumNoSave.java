package granary.testbed.history.check;

import granary.testbed.history.input.History;
import granary.testbed.history.input.RecordTable;
import granary.testbed.history.input.RunSetting;
import granary.testbed.history.input.Sends;
import granary.testbed.history.verdict.Promise;
import granary.testbed.history.verdict.ViolationLog;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Without a quorum the ledger waits: no transfer is both sent and saved while some layer has too few nodes that clients
 * can reach. One that was sent earlier may still be saved, by signatures that were already on their way.
 */
public final class NoQuorumNoSave {
    /** A signal, or the order to cut oneself off, takes a moment to act on a busy machine. */
    static final long GRACE_MICROS = 2_000_000;

    private record Outage(String layer, long fromMicros, long untilMicros) {}

    private NoQuorumNoSave() {}

    public static void check(History history, ViolationLog findings) {
        Sends sends = history.sends;
        for (Outage outage : outages(history.setting)) {
            for (int row = 0; row < sends.rows(); row++) {
                if (sends.savedMicros[row] < outage.untilMicros() - history.setting.skewMicros()
                        && history.transfers.firstSentMicros(row) >= outage.fromMicros()
                        && !history.transfers.borrowsPlace(row)) {
                    int saved = row;
                    findings.add(
                            Promise.NO_QUORUM_NO_SAVE,
                            () -> "%s was sent and saved between %d and %d us, while %s had no quorum"
                                    .formatted(
                                            sends.describe(saved),
                                            outage.fromMicros(),
                                            outage.untilMicros(),
                                            outage.layer()));
                }
            }
        }
    }

    private static List<Outage> outages(RunSetting setting) {
        List<RunSetting.Fault> faults =
                setting.faults().stream().filter(fault -> !fault.isLie()).toList();
        long[] changes = faults.stream()
                .flatMapToLong(fault -> LongStream.of(fault.struckMicros() + GRACE_MICROS, fault.releasedMicros()))
                .sorted()
                .toArray();
        var outages = new ArrayList<Outage>();
        setting.layerSizes().forEach((layer, size) -> {
            long since = RecordTable.NONE;
            for (long micros : changes) {
                if (size - absent(faults, layer, micros) < quorum(layer, size)) {
                    since = Math.min(since, micros);
                } else if (since != RecordTable.NONE) {
                    outages.add(new Outage(layer, since, micros));
                    since = RecordTable.NONE;
                }
            }
        });
        return outages;
    }

    private static long absent(List<RunSetting.Fault> faults, String layer, long micros) {
        return faults.stream()
                .filter(fault -> fault.struckMicros() + GRACE_MICROS <= micros && micros < fault.releasedMicros())
                .flatMap(fault -> fault.nodes().stream())
                .filter(node -> node.startsWith(layer + ":"))
                .distinct()
                .count();
    }

    /** 40 of 60, 21 of 31 and 9 of 13. */
    private static int quorum(String layer, int size) {
        return size - (layer.equals("storage") ? size / 3 : (size - 1) / 3);
    }
}
