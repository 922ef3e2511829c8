package granary.testbed.sim.check;

import granary.client.answer.KeyLogReading;
import granary.client.answer.RecordReading;
import granary.protocol.crypto.MerkleFrontier;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.keys.log.PackedUses;
import granary.protocol.register.Account;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.state.Entry;
import granary.protocol.state.Seal;
import granary.protocol.statement.AccountStatement;
import granary.protocol.statement.FeedPage;
import granary.protocol.verify.Verifier;
import granary.testbed.model.ModelState;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.Violation;
import java.util.List;
import java.util.function.Supplier;

/** Accounts, records, feeds and statements, as a client concludes them, are the model's at a height it has not passed. */
public final class RightReads {
    private final Supplier<Verifier> verifier;
    private final ModelState records;
    private final HonestRoots roots;

    /** The floor is the highest height that the client had seen, saved or read, when it asked. */
    public record Reader(SimProcess client, long floorHeight) {}

    RightReads(Supplier<Verifier> verifier, ReferenceExecution model, HonestRoots roots) {
        this.verifier = verifier;
        this.records = model.records();
        this.roots = roots;
    }

    public void checkAccount(Reader reader, long number, RecordProof proof) {
        checkSeal(reader, proof.seal());
        same(reader, "account " + number, proof.key(), new RecordKey.OfAccount(number));
        same(
                reader,
                "account " + number,
                proof.account(),
                records.account(number, proof.seal().height()));
    }

    public void checkRecord(Reader reader, RecordKey key, RecordReading<?> reading) {
        checkSeal(reader, reading.seal());
        same(reader, key.toString(), reading.value(), records.at(key, reading.height()));
    }

    public void checkFeed(Reader reader, int member, long cursor, FeedPage page) {
        checkSeal(reader, page.seal());
        List<Entry> all = records.entriesOfMember(member).stream()
                .filter(entry -> entry.height() <= page.seal().height())
                .toList();
        String what = "member " + member + "'s feed from " + cursor;
        same(
                reader,
                what,
                page.entries(),
                all.stream().skip(cursor).limit(FeedPage.FULL).toList());
        same(reader, what, page.hasMore(), cursor + FeedPage.FULL < all.size());
        same(reader, what + " as proven", verifier.get().statements().feed(page).holds(), true);
    }

    public void checkKeyLog(Reader reader, RecordKey.OfKeyLog log, long from, KeyLogReading reading) {
        String what = log + " from " + from;
        List<KeyUse> all = records.usesIn(log).stream()
                .filter(use -> use.height() <= reading.height())
                .toList();
        List<KeyUse> page = all.stream()
                .skip(from)
                .limit(KeyLogReading.PAGE - from % KeyLogReading.PAGE)
                .toList();
        long timeMillis = roots.at(reading.height()).orElseThrow().timeMillis();
        MerkleFrontier before = PackedUses.of(all.stream().limit(from).toList()).appendTo(MerkleFrontier.EMPTY);
        long epoch = verifier.get().epoch().ofHeight(reading.height()).number();
        same(reader, what, reading, new KeyLogReading(before, page, all.size(), epoch, reading.height(), timeMillis));
        same(reader, what + " being fresh", reading.height() >= reader.floorHeight() && from <= all.size(), true);
    }

    public void checkStatement(Reader reader, long number, long fromMillis, long toMillis, AccountStatement statement) {
        checkAccount(reader, number, statement.accountProof());
        String what = "account " + number + "'s statement from " + fromMillis + " to " + toMillis;
        long end = Math.min(toMillis, statement.accountProof().seal().timeMillis() + 1);
        long start = Math.min(fromMillis, end);
        same(reader, what, List.of(statement.fromMillis(), statement.toMillis()), List.of(start, end));
        List<Entry> inPeriod = records.entriesOfAccount(number).stream()
                .filter(entry -> entry.timeMillis() >= start && entry.timeMillis() < end)
                .toList();
        same(reader, what, statement.entries(), inPeriod);
        same(reader, what, statement.opening(), positionBefore(number, start));
        same(reader, what, statement.closing(), positionBefore(number, end));
        same(
                reader,
                what + " as proven",
                verifier.get().statements().statement(statement).holds(),
                true);
    }

    private AccountStatement.Position positionBefore(long number, long timeMillis) {
        var position = new AccountStatement.Position(
                records.account(number, 0).map(Account::balance).orElse(0L), 0);
        for (Entry entry : records.entriesOfAccount(number)) {
            if (entry.timeMillis() < timeMillis) {
                position = new AccountStatement.Position(entry.balance(), entry.held());
            }
        }
        return position;
    }

    private void checkSeal(Reader reader, Seal seal) {
        Violation.unless(
                seal.height() >= reader.floorHeight(),
                () -> reader.client() + " read at height " + seal.height() + ", having seen " + reader.floorHeight());
        roots.check(reader.client(), seal.attestation());
    }

    private static void same(Reader reader, String what, Object told, Object right) {
        Violation.unless(
                told.equals(right),
                () -> "%s has %s for %s, but the model has %s".formatted(reader.client(), told, what, right));
    }
}
