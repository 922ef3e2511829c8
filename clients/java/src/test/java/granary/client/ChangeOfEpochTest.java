package granary.client;

import static granary.client.EpochVectors.FOUNDING;
import static granary.client.EpochVectors.knowing;
import static granary.client.EpochVectors.row;
import static granary.client.ScriptedExecutors.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.Signable;
import granary.protocol.genesis.Signed;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.ClientMessage;
import granary.protocol.state.Absence;
import granary.protocol.state.Receipt;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import granary.protocol.verify.Verifier;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A live client at a boundary, and against retired keys. Each sample epoch lasts an hour, and has all new keys. */
class ChangeOfEpochTest {
    private static final long HOUR_MILLIS = 3_600_000;
    private static final Verifier FIRST = knowing("first");
    private static final Receipt OLD =
            Receipt.read(row("outcome", "epoch-0-present").in());
    private static final Receipt NEW =
            Receipt.read(row("outcome", "epoch-1-present").in());

    @Test
    void anUnansweredTransactionIsSentAgainAtOnce() {
        var nodes = withSilentStorage(FOUNDING, HOUR_MILLIS);
        Transaction transaction = row("outcome", "epoch-1-present").transaction();

        Answer answer = nodes.answerTo(
                (client, done) -> {
                    client.submit(transaction, TIMEOUT_MILLIS, done);
                    nodes.after(100, () -> client.enter(FIRST.epoch()));
                },
                (executor, message) -> {
                    if (message instanceof ClientMessage.Watch && nodes.steadyMillis() >= 100) {
                        nodes.say(executor, outcomes(NEW));
                    }
                });

        assertThat(answer).isEqualTo(new Answer.Settled(NEW));
        assertThat(nodes.steadyMillis())
                .as("no deadline of 700 ms is waited out")
                .isBetween(100L, 120L);
        var submit = new ClientMessage.Submit(1, List.of(transaction.bytes()));
        assertThat(nodes.toStorage).containsExactly(submit, submit);
    }

    @Test
    void aCallKeepsItsDeadlineAndTakesNoSealOfTheEndedEpoch() {
        var nodes = new ScriptedExecutors(FOUNDING);

        Answer answer = nodes.answerTo(
                (client, done) -> {
                    client.outcome(OLD.key(), TIMEOUT_MILLIS, done);
                    nodes.after(1000, () -> client.enter(FIRST.epoch()));
                },
                (executor, _) -> {
                    if (nodes.steadyMillis() >= 1000) {
                        nodes.say(executor, outcomes(OLD));
                    }
                });

        assertThat(answer).isEqualTo(new Answer.Unknown(OLD.key()));
        assertThat(nodes.steadyMillis()).isEqualTo(TIMEOUT_MILLIS);
    }

    /** A seal of the first epoch has no header, so its executors can make it look fresh (B860). */
    @Test
    void retiredKeysCannotAnswerBeforeTheHandoverComes() {
        var nodes = withSilentStorage(FOUNDING, HOUR_MILLIS);
        Receipt forged =
                Receipt.read(row("outcome", "epoch-0-seal-after-the-end").in());

        assertThat(outcomeOf(forged, nodes)).isEqualTo(new Answer.Unknown(forged.key()));
        assertThat(nodes.<Long>answerTo((client, done) -> done.accept(client.floor()), (_, _) -> {}))
                .isZero();
    }

    /** B2451. */
    @ParameterizedTest
    @CsvSource({"0, true", "1, false"})
    void aHandoverEndsOnlyTheFloorOfAnEarlierEpoch(long epoch, boolean ends) {
        var nodes = withSilentStorage(FOUNDING, HOUR_MILLIS);
        var high = new SeenHeight(epoch, 1L << 40);

        long floor = nodes.<Long>answerTo(
                (client, done) -> {
                    client.raiseFloor(high);
                    client.enter(FIRST.epoch());
                    client.raiseFloor(high);
                    done.accept(client.floor());
                },
                (_, _) -> {});

        assertThat(floor).isEqualTo(ends ? FIRST.epoch().start().height() : high.height());
    }

    @Test
    void aRecentFinalBlockShowsThatTheFirstEpochGoesOn() {
        var nodes = withSilentStorage(FOUNDING, HOUR_MILLIS / 2);
        var header = new BlockHeader(5, 5, 4, Hash.ZERO, nodes.wallMillis(), Hash.ZERO);
        Vote vote = Vote.toFinalize(5, header.digest());
        var voters = new CommitteeSignatures(IntStream.range(0, 3)
                .mapToObj(index -> new CommitteeSignatures.Entry(index, sign("ordering:" + index, FOUNDING, vote)))
                .toList());

        Answer answer = nodes.answerTo(
                (client, done) -> client.outcome(OLD.key(), TIMEOUT_MILLIS, done),
                (executor, message) -> nodes.say(
                        executor,
                        message instanceof ChainMessage.TipRequest(long nonce)
                                ? new ChainMessage.Tip(nonce, header, new VoteCertificate(vote, voters), null)
                                : outcomes(OLD)));

        assertThat(answer).isEqualTo(new Answer.Settled(OLD));
        assertThat(nodes.steadyMillis()).as("the check adds no round trip").isEqualTo(1);
    }

    @Test
    void anOutcomeUnderAnOldSealWaitsForTheStorageNodes() {
        var nodes = withSilentStorage(FIRST, 3 * HOUR_MILLIS);
        nodes.confirmationMillis = 800;

        assertThat(outcomeOf(NEW, nodes)).isEqualTo(new Answer.Settled(NEW));
        assertThat(nodes.steadyMillis()).isEqualTo(801);
        assertThat(outcomeOf(NEW, withSilentStorage(FIRST, 3 * HOUR_MILLIS))).isEqualTo(new Answer.Unknown(NEW.key()));
    }

    /** The epoch may have ended a moment ago, and the transaction may then still run in the next. */
    @Test
    void anExpiryNeedsASignThatTheEpochOutlastedTheWindow() {
        assertThat(toldAbsent(row("expiry", "epoch-1-present").transaction().key()))
                .isInstanceOf(Answer.Expired.class);
        assertThat(toldAbsent(NEW.key())).isInstanceOf(Answer.Unknown.class);
    }

    /** B2540. The epoch began a second ago, which is recent enough for any read. */
    @Test
    void onlyNewsConfirmsAnEpoch() {
        var nodes = withSilentStorage(FIRST, HOUR_MILLIS + 1000);

        assertThat(confirmed(nodes)).isEmpty();

        nodes = withSilentStorage(FIRST, HOUR_MILLIS + 1000);
        nodes.confirmationMillis = 100;
        assertThat(confirmed(nodes)).contains(1L);
    }

    private static Optional<Long> confirmed(ScriptedExecutors nodes) {
        return nodes.answerTo((client, done) -> client.confirmEpoch(TIMEOUT_MILLIS, done), (_, _) -> {});
    }

    private static Answer toldAbsent(TransactionKey key) {
        var nodes = withSilentStorage(FIRST, HOUR_MILLIS + 1000);
        var absence = new Absence(key);
        return nodes.answerTo(
                (client, done) -> client.outcome(key, TIMEOUT_MILLIS, done),
                (executor, _) -> nodes.say(
                        executor,
                        new ClientMessage.Absent(
                                new Signed<>(absence, executor.index(), sign(executor + "@1", FIRST, absence)))));
    }

    private static Answer outcomeOf(Receipt receipt, ScriptedExecutors nodes) {
        return nodes.answerTo(
                (client, done) -> client.outcome(receipt.key(), TIMEOUT_MILLIS, done),
                (executor, _) -> nodes.say(executor, outcomes(receipt)));
    }

    private static ScriptedExecutors withSilentStorage(Verifier known, long ledgerAgeMillis) {
        var nodes = new ScriptedExecutors(known);
        nodes.ledgerAgeMillis = ledgerAgeMillis;
        nodes.confirmationMillis = HOUR_MILLIS;
        return nodes;
    }

    private static Signature sign(String name, Verifier verifier, Signable statement) {
        return Ed25519.SCHEME
                .signer(Arrays.copyOf(name.getBytes(StandardCharsets.UTF_8), 32))
                .sign(verifier.epoch().bytesToSign(statement));
    }

    private static ClientMessage outcomes(Receipt receipt) {
        return new ClientMessage.Outcomes(
                receipt.seal(), List.of(new ClientMessage.BlockResults(receipt.block(), List.of(receipt.proven()))));
    }
}
