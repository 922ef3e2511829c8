package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.MerklePath;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ClientMessage.Absent;
import granary.protocol.message.ClientMessage.BlockResults;
import granary.protocol.message.ClientMessage.Displaced;
import granary.protocol.message.ClientMessage.Found;
import granary.protocol.message.ClientMessage.Outcomes;
import granary.protocol.message.Message;
import granary.protocol.register.Account;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RegisterLeaf;
import granary.protocol.state.Absence;
import granary.protocol.state.Displacement;
import granary.protocol.state.Outcome;
import granary.protocol.state.ProvenResult;
import granary.protocol.state.Result;
import granary.protocol.state.Seal;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import granary.protocol.verify.Fault;
import granary.testbed.scenario.client.Stage.Call;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.TestGenesis;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The client answers only what is proven. */
class AnswersTest {
    private static final NodeId LIAR = NodeId.execution(0);

    private final Stage stage = new Stage(NetworkSize.FULL, TestGenesis.SHORT_TIMING);

    @Test
    void retryGetsTheSamePlaceWhilePendingWhenDoneAndAfterTheWindow() {
        Transaction transfer = stage.transfer(5);
        Call first = stage.submit(transfer, Stage.TIMEOUT_MILLIS);
        var whilePending = (Answer.Settled) stage.answerTo(transfer);
        var whenDone = (Answer.Settled) stage.answerTo(transfer);
        stage.world.runFor(20_000);
        var afterTheWindow = (Answer.Settled) stage.answerTo(transfer);

        assertThat(List.of((Answer.Settled) first.answer, whenDone, afterTheWindow))
                .allMatch(retry ->
                        retry.height() == whilePending.height() && retry.position() == whilePending.position());
        assertThat(stage.client.machine().floor()).isEqualTo(whilePending.height());
    }

    @Test
    void retryOfASavedTransferNeedsNoDisperser() {
        Transaction transfer = stage.transfer(5);
        stage.answerTo(transfer);
        stage.genesis
                .storage()
                .nodes()
                .forEach(node -> stage.scripted(node).process().crash());
        stage.world.runFor(1000);

        assertThat(stage.answerTo(transfer)).isInstanceOf(Answer.Settled.class);
    }

    @Test
    void eachCallerHasItsOwnDeadlineAndATimeoutIsUnknown() {
        stage.ordering = false;
        Transaction transfer = stage.transfer(5);
        Call hasty = stage.submit(transfer, 1000);
        Call patient = stage.submit(transfer, Stage.TIMEOUT_MILLIS);
        stage.world.runFor(2000);
        stage.ordering = true;
        stage.awaitAnswers();

        assertThat(hasty.answer).isEqualTo(new Answer.Unknown(transfer.key()));
        assertThat(patient.answer).isInstanceOf(Answer.Settled.class);
    }

    @Test
    void conflictAfterTheWindowIsProvenByTheReceiptOfTheBodyThatRan() {
        Transaction paid = stage.transfer(5);
        Transaction other = stage.keys.transfer(paid.key().id(), 0, 1, 6);
        stage.answerTo(paid);
        stage.world.runFor(20_000);

        var refused = (Answer.Refused) stage.answerTo(other);

        assertThat(refused.key()).isEqualTo(other.key());
        assertThat(refused.outcome()).isEqualTo(Outcome.CONFLICT);
        assertThat(refused.receipt().key()).isEqualTo(paid.key());
    }

    @Test
    void liarsCannotMoveAConflictByShowingTheOtherBodysResult() {
        Transaction paid = stage.transfer(5);
        Transaction other = stage.keys.transfer(paid.key().id(), 0, 1, 6);
        stage.answerTo(paid);
        var original = (Answer.Refused) stage.answerTo(other);
        stage.world.runFor(20_000);
        IntStream.range(0, 4)
                .mapToObj(NodeId::execution)
                .forEach(liar -> stage.executorSays(liar, _ -> {
                    stage.tell(liar, new Displaced(stage.keys.identity(liar).signed(new Displacement(other.key()))));
                    return new Outcomes(
                            stage.chain.seal(),
                            stage.chain.answerTo(paid.key()).stream().toList());
                }));

        var retry = (Answer.Refused) stage.answerTo(other);

        assertThat(retry.receipt().proven()).isEqualTo(original.receipt().proven());
    }

    @Test
    void idThatNeverRanExpiresOnFiveSignatures() {
        Transaction late = stage.transfer(5);
        stage.world.runFor(20_000);

        var expired = (Answer.Expired) stage.answerTo(late);

        assertThat(expired.executors().count()).isEqualTo(5);
        assertThat(stage.client.monitor().metric("client.in_own_lane")).isZero();
    }

    @Test
    void fourFalseAbsencesExpireNothing() {
        Transaction transfer = stage.transfer(5);
        stage.ordering = false;
        for (NodeId liar : stage.genesis.execution().nodes().subList(0, 4)) {
            stage.executorSays(liar, _ -> new Absent(stage.keys.identity(liar).signed(new Absence(transfer.key()))));
        }
        Call call = stage.submit(transfer, Stage.TIMEOUT_MILLIS);
        stage.world.runFor(3000);
        stage.ordering = true;
        stage.awaitAnswers();

        assertThat(call.answer).isInstanceOf(Answer.Settled.class);
    }

    @Test
    void idFromTheFutureRunsWhenItsTimeComesAndNobodyIsBlamed() {
        var id = TransactionId.at(stage.world.wallMillis() + 15_000, stage.world.random());

        stage.world.allowWaitsOf(40_000);
        assertThat(stage.answerTo(stage.keys.transfer(id, 0, 1, 5))).isInstanceOf(Answer.Settled.class);
        assertThat(stage.client.monitor().metric("client.in_own_lane")).isZero();
    }

    @Test
    void forgedSignatureFailsOnlyItsOwnCaller() {
        Transaction sound = stage.transfer(5);
        Transaction forged = Transaction.of(sound.body(), stage.transfer(6).authorisations());

        Call forger = stage.submit(forged, Stage.TIMEOUT_MILLIS);

        assertThat(stage.answerTo(sound)).isInstanceOf(Answer.Settled.class);
        assertThat(forger.answer).isEqualTo(new Answer.Invalid(forged.key(), Fault.BAD_SIGNATURE));
        assertThat(stage.client.monitor().blames()).isEmpty();
    }

    @Test
    void transactionForAnotherNetworkIsNeverSent() {
        Transaction foreign = new TestGenesis(NetworkSize.SMALL)
                .transfer(stage.transfer(5).key().id(), 0, 1, 5);

        assertThat(stage.answerTo(foreign)).isEqualTo(new Answer.Invalid(foreign.key(), Fault.WRONG_NETWORK));
        assertThat(stage.offeredInAll()).isZero();
    }

    @Test
    void resultUnderARootThatOnlyFourSignedIsNotBelieved() {
        Transaction transfer = stage.transfer(5);
        var fork = new ScriptedProofs(stage.keys, stage.world.wallMillis());
        fork.append(stage.world.wallMillis(), List.of(transfer.key()));
        Seal forked = fork.seal();
        CommitteeSignatures four = stage.keys.signedBy(Layer.EXECUTION, 4, forked.attestation());
        var seal = new Seal(forked.attestation(), four, forked.finalization(), forked.state());
        fourLiars(_ -> new Outcomes(seal, fork.answerTo(transfer.key()).stream().toList()));
        stage.ordering = false;

        Call call = stage.submit(transfer, 5000);
        stage.world.allowWaitsOf(15_000);
        stage.awaitAnswers();

        assertThat(call.answer).isInstanceOf(Answer.Unknown.class);
        assertThat(stage.client.monitor().hasBlamed(LIAR, Fault.TOO_FEW_SIGNATURES))
                .isTrue();
    }

    @Test
    void falseOutcomeUnderATrueSealIsNotBelieved() {
        Transaction transfer = stage.transfer(5);
        var refusal = new Result(transfer.key(), Outcome.INSUFFICIENT_FUNDS);
        fourLiars(_ -> new Outcomes(
                stage.chain.seal(),
                stage.chain.answerTo(transfer.key()).stream()
                        .map(block -> new BlockResults(
                                block.block(), List.of(new ProvenResult(refusal, 0, MerklePath.EMPTY))))
                        .toList()));

        assertThat(stage.answerTo(transfer)).isInstanceOf(Answer.Settled.class);
        assertThat(stage.client.monitor().hasBlamed(LIAR, Fault.BAD_PROOF)).isTrue();
    }

    @Test
    void receiptHoldsTheSealThatWasVerifiedAndNotALookAlike() {
        Transaction transfer = stage.transfer(5);
        stage.answerTo(transfer);
        stage.ordering = false;
        stage.world.runFor(200);
        Seal real = stage.read(0, 5000).orElseThrow().seal();
        var lookAlike =
                new Seal(real.attestation(), new CommitteeSignatures(List.of()), real.finalization(), real.state());
        fourLiars(_ -> new Outcomes(
                lookAlike, stage.chain.answerTo(transfer.key()).stream().toList()));

        assertThat(((Answer.Settled) stage.answerTo(transfer)).receipt().seal()).isEqualTo(real);
    }

    @Test
    void readBelowWhatWasSeenSavedIsNotBelieved() {
        Seal before = stage.chain.seal();
        var saved = (Answer.Settled) stage.answerTo(stage.transfer(5));
        fourLiars(
                truth -> truth instanceof Found answer ? new Found(answer.request(), before, answer.records()) : truth);

        assertThat(stage.read(0, 5000).orElseThrow().height()).isGreaterThanOrEqualTo(saved.height());
        assertThat(stage.client.monitor().hasBlamed(LIAR, Fault.STALE_READ)).isTrue();
    }

    @Test
    void trueProofOfAnotherAccountIsNotBelieved() {
        fourLiars(truth -> new Found(((Found) truth).request(), stage.chain.seal(), stage.chain.account(9)));

        assertThat(stage.read(3, 5000).orElseThrow().accounts())
                .isEqualTo(stage.chain.account(3).records());
    }

    @Test
    void falseBalanceIsNotBelieved() {
        ProvenRecords real = stage.chain.account(3);
        var account = (Account) real.records().getFirst();
        var richer = new Account(
                3,
                account.member(),
                account.asset(),
                account.status(),
                account.issuer(),
                account.keys(),
                account.balance() + 1,
                0,
                account.entries());
        var lie = new ProvenRecords(
                real.range(), List.of(new RegisterLeaf(real.leaves().getFirst().next(), richer)), real.path());
        fourLiars(truth -> new Found(((Found) truth).request(), stage.chain.seal(), lie));

        assertThat(stage.read(3, 5000).orElseThrow().accounts()).containsExactly(account);
    }

    @Test
    void readGetsPastPausedExecutors() {
        IntStream.range(0, 4)
                .forEach(index ->
                        stage.scripted(NodeId.execution(index)).process().pause());

        assertThat(stage.read(3, 5000)).isPresent();
    }

    @Test
    void readWaitsForAFloorThatWasCarriedOver() {
        long floor = stage.chain.seal().height() + 5;
        stage.client.run(() -> stage.client.machine().raiseFloor(floor));

        assertThat(stage.read(3, 1000)).isEmpty();
        assertThat(stage.read(3, 20_000).orElseThrow().height()).isGreaterThanOrEqualTo(floor);
    }

    @Test
    void sealThatIsTooOldAnswersNoRead() {
        stage.ordering = false;
        stage.world.runFor(40_000);

        assertThat(stage.read(3, 5000)).isEmpty();
        assertThat(stage.client.monitor().blames()).isEmpty();
    }

    private void fourLiars(UnaryOperator<Message> lie) {
        IntStream.range(0, 4).forEach(index -> stage.executorSays(NodeId.execution(index), lie));
    }
}
