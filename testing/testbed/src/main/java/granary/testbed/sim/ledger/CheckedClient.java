package granary.testbed.sim.ledger;

import granary.client.ClientMachine;
import granary.client.answer.AccountReading;
import granary.client.answer.Answer;
import granary.client.answer.KeyLogReading;
import granary.client.answer.RangeReading;
import granary.client.answer.RecordReading;
import granary.client.answer.StatementAnswer;
import granary.protocol.crypto.Signer;
import granary.protocol.membership.Directory;
import granary.protocol.register.LeafRange;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.register.RegisterRecord;
import granary.protocol.statement.AccountStatement;
import granary.protocol.statement.FeedPage;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import granary.testbed.sim.SimClient;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.Violation;
import granary.testbed.sim.check.Checkers;
import granary.testbed.sim.check.RightAnswers;
import granary.testbed.sim.check.RightReads;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** The real client, with every answer checked before it is passed on. */
public final class CheckedClient {
    private final SimClient<ClientMachine> process;
    private final RightAnswers answers;
    private final RightReads reads;

    /** For each open call, how to end it if the process dies first. */
    private final SortedMap<Long, Runnable> openCalls = new TreeMap<>();

    private long calls;
    private long seenSavedHeight;

    /** In this life of the process. */
    private long seenReadHeight;

    CheckedClient(SimWorld world, int member, Signer key, Checkers checkers) {
        answers = checkers.answers();
        reads = checkers.reads();
        process = world.startClient(
                member,
                key.publicKey(),
                Directory.of(world.keys().verifier()),
                host -> new ClientMachine(world.keys().verifier(), member, key, host));
    }

    public SimProcess process() {
        return process;
    }

    public void submit(Transaction transaction, long timeoutMillis, Consumer<Answer> done) {
        learn(
                transaction.key(),
                answer -> process.machine().submit(transaction, timeoutMillis, answer),
                answer -> answers.checkSubmission(process, transaction, answer),
                done);
    }

    public void outcome(TransactionKey key, long timeoutMillis, Consumer<Answer> done) {
        learn(
                key,
                answer -> process.machine().outcome(key, timeoutMillis, answer),
                answer -> answers.checkAnswer(process, key, answer),
                done);
    }

    public void read(LeafRange range, long timeoutMillis, Consumer<Optional<RangeReading>> done) {
        ask(
                answer -> process.machine().read(range, timeoutMillis, answer),
                (reader, reading) -> {
                    answers.checkReading(process, range, reader.floorHeight(), reading);
                    return reading.height();
                },
                done);
    }

    public void account(long number, long timeoutMillis, Consumer<Optional<AccountReading>> done) {
        ask(
                answer -> process.machine().account(number, timeoutMillis, answer),
                (reader, reading) -> {
                    reads.checkAccount(reader, number, reading.proof());
                    return reading.height();
                },
                done);
    }

    public void lookup(RecordKey key, long timeoutMillis, Consumer<Optional<RecordReading<RegisterRecord>>> done) {
        ask(
                answer -> process.machine().lookup(key, RegisterRecord.class, timeoutMillis, answer),
                (reader, reading) -> {
                    reads.checkRecord(reader, key, reading);
                    return reading.height();
                },
                done);
    }

    public void feed(int member, long cursor, long waitMillis, long timeoutMillis, Consumer<Optional<FeedPage>> done) {
        ask(
                answer -> process.machine().feed(member, cursor, waitMillis, timeoutMillis, answer),
                (reader, page) -> {
                    reads.checkFeed(reader, member, cursor, page);
                    return page.seal().height();
                },
                done);
    }

    public void keyLog(
            RecordKey.OfKeyLog log,
            long from,
            long waitMillis,
            long timeoutMillis,
            Consumer<Optional<KeyLogReading>> done) {
        ask(
                answer -> process.machine().keyLog(log, from, waitMillis, timeoutMillis, answer),
                (reader, reading) -> {
                    reads.checkKeyLog(reader, log, from, reading);
                    return reading.height();
                },
                done);
    }

    public void statement(
            long account, long fromMillis, long toMillis, long timeoutMillis, Consumer<StatementAnswer> done) {
        RightReads.Reader reader = reader();
        call(
                answer -> process.machine().statement(account, fromMillis, toMillis, timeoutMillis, answer),
                answer -> {
                    switch (answer) {
                        case StatementAnswer.Proven(AccountStatement statement) ->
                            reads.checkStatement(reader, account, fromMillis, toMillis, statement);
                        case StatementAnswer.NoSuchAccount(RecordProof proof) -> {
                            reads.checkAccount(reader, account, proof);
                            Violation.unless(proof.account().isEmpty(), () -> process + " denies account " + account);
                        }
                        case StatementAnswer.TooLong _, StatementAnswer.Unanswered _ -> {}
                    }
                },
                new StatementAnswer.Unanswered(),
                done);
    }

    /** The new process is told only its floor, as an application would tell it. Open calls end without an outcome. */
    public void restart() {
        process.restart();
        seenReadHeight = 0;
        process.machine().raiseFloor(seenSavedHeight);
        List<Runnable> interrupted = List.copyOf(openCalls.values());
        openCalls.clear();
        interrupted.forEach(Runnable::run);
    }

    private void learn(
            TransactionKey key, Consumer<Consumer<Answer>> request, Consumer<Answer> check, Consumer<Answer> done) {
        call(
                request,
                answer -> {
                    check.accept(answer);
                    if (answer instanceof Answer.Saved saved) {
                        seenSavedHeight = Math.max(seenSavedHeight, saved.height());
                    }
                },
                new Answer.Unknown(key),
                done);
    }

    /** The check returns the height that was read. */
    private <T> void ask(
            Consumer<Consumer<Optional<T>>> request,
            BiFunction<RightReads.Reader, T, Long> check,
            Consumer<Optional<T>> done) {
        RightReads.Reader reader = reader();
        call(
                request,
                answer -> answer.ifPresent(
                        found -> seenReadHeight = Math.max(seenReadHeight, check.apply(reader, found))),
                Optional.empty(),
                done);
    }

    private <T> void call(Consumer<Consumer<T>> request, Consumer<T> check, T ifInterrupted, Consumer<T> done) {
        long call = ++calls;
        openCalls.put(call, () -> done.accept(ifInterrupted));
        process.run(() -> request.accept(answer -> {
            Violation.unless(openCalls.remove(call) != null, () -> process + " answered one call twice");
            check.accept(answer);
            done.accept(answer);
        }));
    }

    private RightReads.Reader reader() {
        return new RightReads.Reader(process, Math.max(seenSavedHeight, seenReadHeight));
    }
}
