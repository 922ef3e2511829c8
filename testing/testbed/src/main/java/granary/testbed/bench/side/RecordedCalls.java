package granary.testbed.bench.side;

import granary.client.GranaryClient;
import granary.client.answer.Answer;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterRecord;
import granary.protocol.state.Seal;
import granary.protocol.statement.FeedPage;
import granary.protocol.transaction.Transaction;
import granary.testbed.bench.drive.MemberClients;
import granary.testbed.bench.drive.ReceiptChecker;
import granary.testbed.bench.measure.RunClock;
import granary.testbed.model.ModelBlockTime;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;

/** Each call that the side load makes of a member's client. It waits for the answer, and writes it down. */
record RecordedCalls(MemberClients members, ReceiptChecker receiptChecker, RunClock clock, SideLog log) {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    Answer submit(int member, Transaction transaction) {
        long sentMicros = clock.micros();
        return told(
                member,
                sentMicros,
                transaction,
                members.client(member).submit(transaction, TIMEOUT).join());
    }

    /** As a payee does, who has the key alone. */
    Answer watch(int member, Transaction transaction) {
        long sentMicros = clock.micros();
        return told(
                member,
                sentMicros,
                transaction,
                members.client(member).outcome(transaction.key(), TIMEOUT).join());
    }

    record Heard(long height, Optional<RegisterRecord> record) {}

    Optional<Heard> read(int member, RecordKey key) {
        long sentMicros = clock.micros();
        GranaryClient client = members.client(member);
        CompletableFuture<Heard> heard = key instanceof RecordKey.OfAccount(long number)
                ? client.account(number, TIMEOUT)
                        .thenApply(reading -> heard(
                                member,
                                sentMicros,
                                key,
                                reading.seal(),
                                reading.account().map(RegisterRecord.class::cast)))
                : client.record(key, TIMEOUT)
                        .thenApply(reading -> heard(member, sentMicros, key, reading.seal(), reading.value()));
        return await("record_reads", heard);
    }

    Optional<FeedPage> page(int member, long cursor) {
        long sentMicros = clock.micros();
        Optional<FeedPage> answer = await("feed_pages", members.client(member).feed(member, cursor, TIMEOUT));
        answer.ifPresent(page -> {
            log.page(call(member, sentMicros), seen(page.seal()), cursor, page.total(), page.entries());
            log.count("feed_entries", page.size());
        });
        return answer;
    }

    /** Of an account that this client knows to exist. */
    void statement(int member, long account, long fromMillis, long toMillis) {
        long sentMicros = clock.micros();
        await("statements", members.client(member).statement(account, fromMillis, toMillis, TIMEOUT))
                .ifPresent(answer -> answer.ifPresentOrElse(
                        found -> log.statement(
                                call(member, sentMicros),
                                seen(found.accountProof().seal()),
                                account,
                                fromMillis,
                                toMillis,
                                found.opening(),
                                found.closing(),
                                found.entries()),
                        () -> receiptChecker.report(
                                "member " + member + " was denied a statement: there is no account " + account)));
    }

    Answer told(int member, long sentMicros, Transaction transaction, Answer answer) {
        SideLog.Call call = call(member, sentMicros);
        Optional<SideLog.Place> place = Optional.empty();
        if (answer instanceof Answer.Saved saved) {
            receiptChecker.seeReceipt(transaction.key(), saved);
            var block = new ModelBlockTime(
                    saved.height(), saved.receipt().block().record().timeMillis());
            place = Optional.of(new SideLog.Place(
                    block, saved.position(), saved.receipt().key().equals(transaction.key())));
        }
        log.trade(call, transaction.body(), answer.toString(), place);
        return answer;
    }

    private Heard heard(int member, long sentMicros, RecordKey key, Seal seal, Optional<RegisterRecord> record) {
        log.record(call(member, sentMicros), seen(seal), key, record);
        return new Heard(seal.height(), record);
    }

    private <T> Optional<T> await(String what, CompletableFuture<T> answer) {
        try {
            T value = answer.join();
            log.count(what, 1);
            return Optional.of(value);
        } catch (CompletionException e) {
            if (!(e.getCause() instanceof TimeoutException)) {
                throw e;
            }
            log.count(what + "_unanswered", 1);
            return Optional.empty();
        }
    }

    private ModelBlockTime seen(Seal seal) {
        receiptChecker.seeSeal(seal);
        return new ModelBlockTime(seal.height(), seal.timeMillis());
    }

    private SideLog.Call call(int member, long sentMicros) {
        return new SideLog.Call(member, sentMicros, clock.micros());
    }
}
