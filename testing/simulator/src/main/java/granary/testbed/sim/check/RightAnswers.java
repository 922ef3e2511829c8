package granary.testbed.sim.check;

import granary.client.answer.Answer;
import granary.client.answer.RangeReading;
import granary.protocol.genesis.Signed;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.Message;
import granary.protocol.register.LeafRange;
import granary.protocol.register.ProvenLeaves;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RegisterLeaf;
import granary.protocol.state.Displacement;
import granary.protocol.state.Outcome;
import granary.protocol.state.Receipt;
import granary.protocol.state.Seal;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Verifier;
import granary.testbed.model.ModelVersions;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.Violation;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * What a client concludes, and what an honest executor tells it, is what the model says. Since the model runs each body
 * and each id once, and never changes its past, this is also exactly-once, and that nothing saved is lost or moved.
 */
public final class RightAnswers {
    private final Supplier<Verifier> verifier;
    private final OneChain chain;
    private final ReferenceExecution model;
    private final HonestRoots roots;

    RightAnswers(Supplier<Verifier> verifier, OneChain chain, ReferenceExecution model, HonestRoots roots) {
        this.verifier = verifier;
        this.chain = chain;
        this.model = model;
        this.roots = roots;
    }

    /** Only a transaction that the ledger's first version lacks may be told that its version is not active. */
    public void checkSubmission(SimProcess client, Transaction sent, Answer answer) {
        if (ModelVersions.has(verifier.get().genesis().version(), sent.body())
                || !answer.equals(new Answer.Invalid(sent.key(), Fault.INACTIVE_VERSION))) {
            checkAnswer(client, sent.key(), answer);
        }
    }

    public void checkAnswer(SimProcess client, TransactionKey asked, Answer answer) {
        Violation.unless(
                answer.key().equals(asked),
                () -> client + " asked about " + asked + ", and was told of " + answer.key());
        switch (answer) {
            case Answer.Saved saved -> checkSaved(client, asked, saved);
            case Answer.Expired _ -> checkNeverRan(client, asked);
            case Answer.Unknown _ -> {}
            case Answer.Invalid invalid ->
                throw new Violation(client + " calls a sound transaction " + invalid.fault());
        }
    }

    /** The floor is the highest height that this reader had seen saved when it asked. */
    public void checkReading(SimProcess client, LeafRange range, long floorHeight, RangeReading reading) {
        Violation.unless(
                reading.height() >= floorHeight,
                () -> client + " read at height " + reading.height() + ", having seen " + floorHeight + " saved");
        roots.check(client, reading.seal().attestation());
        checkSame(
                client,
                reading.height(),
                reading.records(),
                model.leaves(range, reading.height()).stream()
                        .map(RegisterLeaf::record)
                        .toList());
    }

    void onHonestMessage(SimProcess from, Message message) {
        switch (message) {
            case ClientMessage.Absent absent ->
                checkNeverRan(from, absent.absence().statement().key());
            case ClientMessage.Displaced(Signed<Displacement>(Displacement(TransactionKey key), var _, var _)) ->
                Violation.unless(
                        canNeverRun(key) && model.userOfId(key).isPresent(),
                        () -> from + " wrongly calls " + key + " displaced");
            case ClientMessage.Found(long _, Seal seal, ProvenRecords proven) ->
                checkSame(from, seal.height(), proven.leaves(), model.leaves(proven.range(), seal.height()));
            case ClientMessage.Leaves(long _, Seal seal, ProvenLeaves proven) ->
                proven.leaves()
                        .forEach(each -> checkSame(
                                from,
                                seal.height(),
                                List.of(each.leaf()),
                                model.leaves(LeafRange.of(each.slot()), seal.height())));
            default -> {}
        }
    }

    private void checkSaved(SimProcess client, TransactionKey asked, Answer.Saved saved) {
        Receipt receipt = saved.receipt();
        Violation.unless(
                verifier.get().outcomes().outcome(asked, saved.proof()).holds(),
                () -> client + " accepted a receipt that proves nothing");
        roots.check(client, receipt.seal().attestation());
        var place = new ReferenceExecution.Place(receipt.outcome(), receipt.height(), receipt.position());
        Violation.unless(
                model.placeOf(receipt.key()).equals(Optional.of(place)),
                () -> client + " was told " + place + ", but the model has " + model.placeOf(receipt.key()));
        boolean right = receipt.key().equals(asked)
                ? saved.outcome() == receipt.outcome()
                : saved.outcome() == Outcome.CONFLICT
                        && canNeverRun(asked)
                        && model.userOfId(asked).equals(Optional.of(receipt.key()));
        Violation.unless(
                right,
                () -> client + " concluded " + saved + " of " + asked + " from "
                        + receipt.proven().result());
    }

    private void checkNeverRan(SimProcess speaker, TransactionKey key) {
        Violation.unless(
                canNeverRun(key) && model.userOfId(key).isEmpty(),
                () -> speaker + " calls " + key + " expired, but it or its id ran, or still may: "
                        + model.placeOf(key));
    }

    private boolean canNeverRun(TransactionKey key) {
        return model.placeOf(key).isEmpty()
                && chain.tip().timeMillis()
                        >= key.id().closesMillis(verifier.get().genesis().timing());
    }

    private static <T> void checkSame(SimProcess speaker, long height, List<T> told, List<T> right) {
        Violation.unless(
                told.equals(right),
                () -> speaker + " has " + told + " at height " + height + ", but the model has " + right);
    }
}
