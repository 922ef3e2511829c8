package granary.client.journal;

import java.util.function.Function;

/** Lends a journal for one step at a time, so that a journal which processes share need not stay open meanwhile. */
public interface JournalAccess {
    <T> T use(Function<PaymentJournal, T> step);

    static JournalAccess of(PaymentJournal journal) {
        return new JournalAccess() {
            @Override
            public <T> T use(Function<PaymentJournal, T> step) {
                return step.apply(journal);
            }
        };
    }
}
