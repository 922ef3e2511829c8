package granary.client;

import granary.protocol.genesis.Genesis;
import granary.protocol.port.Clock;
import granary.protocol.register.AccountProof;
import granary.protocol.register.Branch;
import granary.protocol.register.Filed;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.state.AccountRange;
import java.util.Optional;
import java.util.function.Consumer;

/** Reads of one account or one record, wherever it is kept. */
final class Lookups {
    private final Reads reads;
    private final Clock clock;
    private final long foundingAccounts;

    Lookups(Genesis genesis, Clock clock, Reads reads) {
        this.reads = reads;
        this.clock = clock;
        foundingAccounts = genesis.accounts().count();
    }

    /** A row that has moved never moves back, and reading it raised the floor. So the register then has the account. */
    void account(long number, long timeoutMillis, Consumer<Optional<AccountReading>> answer) {
        if (number < 0 || number >= foundingAccounts) {
            filedAccount(number, timeoutMillis, answer);
            return;
        }
        long deadlineMillis = clock.steadyMillis() + timeoutMillis;
        reads.ask(new RowsQuestion(AccountRange.of(number)), timeoutMillis, row -> {
            if (row.isPresent() && row.get().rows().accounts().getFirst().hasMoved()) {
                filedAccount(number, Math.max(0, deadlineMillis - clock.steadyMillis()), answer);
            } else {
                answer.accept(
                        row.map(proven -> new AccountReading(new AccountProof.InTable(proven.rows(), proven.seal()))));
            }
        });
    }

    <T extends Filed> void record(
            RecordKey key, Class<T> type, long timeoutMillis, Consumer<Optional<RecordReading<T>>> answer) {
        reads.ask(
                new BranchQuestion(Branch.of(key)),
                timeoutMillis,
                found -> answer.accept(found.map(proven -> new RecordProof(key, proven.records(), proven.seal()))
                        .map(proof -> new RecordReading<>(proof.record().map(type::cast), proof))));
    }

    private void filedAccount(long number, long timeoutMillis, Consumer<Optional<AccountReading>> answer) {
        reads.ask(
                new BranchQuestion(Branch.of(new RecordKey.OfAccount(number))),
                timeoutMillis,
                found -> answer.accept(found.map(proven ->
                        new AccountReading(new AccountProof.InRegister(number, proven.records(), proven.seal())))));
    }
}
