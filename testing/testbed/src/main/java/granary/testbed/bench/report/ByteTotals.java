package granary.testbed.bench.report;

import granary.protocol.transaction.Operation;
import granary.testbed.bench.fault.ExecutedFault;
import granary.testbed.bench.fault.LieFault;
import granary.testbed.bench.load.Load;
import granary.testbed.bench.measure.TransferLog;
import granary.testbed.bench.measure.Usage;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** How many bytes of transactions the members submitted, and how many bytes honest senders dispersed to carry them. */
final class ByteTotals {
    private record SentBody(int firstRow, Operation.Transfer transfer) {}

    private ByteTotals() {}

    /** A retry is the same transaction again. Other fields under the same id make another. */
    static long ofTransactions(TransferLog log, int transactionBytes) {
        Load load = log.load();
        Set<SentBody> repeated = new HashSet<>();
        long transactions = 0;
        for (int row = 0; row < log.rows(); row++) {
            boolean sent = log.sentMicros(row) != TransferLog.NEVER && !log.isInvalid(row);
            if (sent
                    && (load.links().sends(row) == 1
                            || repeated.add(new SentBody(load.links().head(row), load.transfer(row))))) {
                transactions++;
            }
        }
        return transactions * transactionBytes;
    }

    /** A node that lies at any time in the run is left out. The clients' figure comes without the members that lie. */
    static long dispersed(Usage usage, List<ExecutedFault> faults) {
        Set<String> liars = faults.stream()
                .filter(fault -> fault.planned().action() instanceof LieFault)
                .flatMap(fault -> fault.nodes().stream())
                .map(Object::toString)
                .collect(Collectors.toSet());
        return usage.parties().stream()
                .filter(party -> !liars.contains(party.name()))
                .mapToLong(party -> party.figures().getOrDefault(Usage.DISPERSED_BYTES, 0L))
                .sum();
    }
}
