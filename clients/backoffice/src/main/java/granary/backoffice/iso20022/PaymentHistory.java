package granary.backoffice.iso20022;

import granary.protocol.genesis.Timing;
import granary.protocol.state.Entry;
import granary.protocol.statement.AccountStatement;
import granary.protocol.transaction.PaymentId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the payments that a statement's returns name, however long before its period they were made. */
public record PaymentHistory(Timing timing, Pages pages) {
    /** A page is held in memory beside the statement, so it is kept small. */
    public static final int PAGE_ENTRIES = 5_000;

    /** All of the account's entries from that time until the page's end. */
    public record Page(long fromMillis, List<Entry> entries) {
        public static Page of(AccountStatement statement) {
            return new Page(statement.fromMillis(), statement.entries());
        }
    }

    /** Reads earlier statements of the same account. */
    public interface Pages {
        /** Returns the whole period, or its latest part if it has over {@link #PAGE_ENTRIES} entries. */
        Page latestOf(long fromMillis, long toMillis) throws InterruptedException;
    }

    /**
     * Returns the reference of each returned payment. A payment ran within its id's window, so only those windows are read. They are
     * read from the latest to the earliest, and no entry is read twice.
     */
    Map<PaymentId, String> referencesOfReturned(Page statement) throws InterruptedException {
        Set<PaymentId> returned = statement.entries().stream()
                .flatMap(entry -> entry.returned().stream())
                .collect(Collectors.toSet());
        var references = new HashMap<PaymentId, String>();
        collect(statement, returned, references);
        List<PaymentId> latestFirst = returned.stream()
                .sorted(Comparator.comparingLong(
                                (PaymentId payment) -> payment.id().timeMillis())
                        .reversed())
                .toList();
        long toMillis = statement.fromMillis();
        for (PaymentId payment : latestFirst) {
            long fromMillis = Math.max(0, payment.id().opensMillis(timing));
            toMillis = Math.min(toMillis, payment.id().closesMillis(timing) + 1);
            while (!references.containsKey(payment) && fromMillis < toMillis) {
                Page page = pages.latestOf(fromMillis, toMillis);
                collect(page, returned, references);
                toMillis = page.fromMillis();
            }
        }
        return references;
    }

    private static void collect(Page page, Set<PaymentId> returned, Map<PaymentId, String> references) {
        for (Entry entry : page.entries()) {
            PaymentId id = PaymentId.of(entry.transaction(), entry.step());
            if (Camt053.change(entry) != 0 && returned.contains(id)) {
                references.put(id, entry.reference());
            }
        }
    }
}
