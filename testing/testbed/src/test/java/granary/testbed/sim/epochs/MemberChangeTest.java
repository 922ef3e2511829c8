package granary.testbed.sim.epochs;

import static granary.testbed.sim.epochs.Boundaries.replayFromGenesis;
import static granary.testbed.sim.epochs.Boundaries.running;
import static org.assertj.core.api.Assertions.assertThat;

import granary.client.ClientMachine;
import granary.client.answer.AccountReading;
import granary.client.answer.Answer;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.ClientMessage.Submit;
import granary.protocol.message.MembershipMessage;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Origins;
import granary.protocol.transaction.Transaction;
import granary.protocol.verify.Fault;
import granary.protocol.wire.LinkRule;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimAmendment;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.CheckedClient;
import granary.testbed.sim.ledger.Simulation;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Charters admit, rekey and remove members and observers. The checkers hold every root and every answer to the model. */
class MemberChangeTest {
    private static final int LATER = TestGenesis.MEMBERS;
    private static final long FIRST_ACCOUNT = (1L << 52) + ((long) LATER << 44);
    private static final long PATIENCE_MILLIS = 3000;

    private final Simulation ledger = running(1, NetworkSize.SMALL);
    private final SimWorld world = ledger.world();
    private final TestGenesis keys = world.keys();
    private final Signer owner = keys.accountSigner(0);
    private final Signer laterKey = keys.memberSigner(LATER);

    @Test
    void aClientWithOnlyGenesisWorksAsSoonAsItsMemberIsAdmitted() {
        assertThat(outcomeOf(opening(LATER, FIRST_ACCOUNT))).isEqualTo(Outcome.UNKNOWN_ORIGIN);
        CheckedClient client = ledger.startClient(LATER, laterKey);
        var early = new CompletableFuture<Answer>();
        client.submit(opening(LATER, FIRST_ACCOUNT), Simulation.TIMEOUT_MILLIS, early::complete);

        new SimAmendment(world).admit().enact();

        assertThat(((Answer.Saved) ledger.await(early)).outcome()).isEqualTo(Outcome.SETTLED);
        world.links().drop(message -> message.carries(Submit.class));
        assertThat(answerTo(client, ledger.transfer(0, FIRST_ACCOUNT, 7)))
                .as("in its own lane")
                .isInstanceOf(Answer.Saved.class);
        assertThat(balanceSeenBy(client, FIRST_ACCOUNT)).contains(7L);
        assertThat(outcomeOf(opening(LATER, 53))).isEqualTo(Outcome.MISSING_SIGNER);
        assertThat(outcomeOf(opening(3, 53)))
                .as("a founder's numbers are as before")
                .isEqualTo(Outcome.SETTLED);
        replayFromGenesis(ledger);
    }

    @Test
    void aFoundersAccountInTheNewMembersBlockStaysItsOwnWithItsHolds() {
        int founder = TestGenesis.memberOf(FIRST_ACCOUNT);
        assertThat(outcomeOf(opening(founder, FIRST_ACCOUNT))).isEqualTo(Outcome.SETTLED);
        var hold = new Operation.PlaceHold(FIRST_ACCOUNT, 0, 5, 0, 0, world.wallMillis() + 4000);
        assertThat(outcomeOf(ledger.signed(0, List.of(owner), new Operation.Transfer(0, FIRST_ACCOUNT, 5), hold)))
                .isEqualTo(Outcome.SETTLED);

        new SimAmendment(world).admit().enact();
        assertThat(balanceSeenBy(ledger.clientOf(0), FIRST_ACCOUNT)).contains(0L);
        world.runFor(5000);

        assertThat(outcomeOf(freezing(LATER, laterKey, FIRST_ACCOUNT))).isEqualTo(Outcome.MISSING_SIGNER);
        assertThat(outcomeOf(freezing(founder, keys.memberSigner(founder), FIRST_ACCOUNT)))
                .isEqualTo(Outcome.SETTLED);
        assertThat(outcomeOf(opening(founder, FIRST_ACCOUNT + TestGenesis.MEMBERS)))
                .isEqualTo(Outcome.MISSING_SIGNER);
        assertThat(balanceSeenBy(ledger.clientOf(0), FIRST_ACCOUNT)).contains(5L);
    }

    @Test
    void aReplacedKeyCanDoNothingAndItsPaymentKeysStayUsed() {
        Signer old = keys.memberSigner(1);
        Signer next = keys.laterSigner(1, 1);
        assertThat(outcomeOf(ledger.note(1, old, 42))).isEqualTo(Outcome.SETTLED);

        new SimAmendment(world).rekey(1).enact();

        assertThat(outcomeOf(ledger.note(1, next, 42))).isEqualTo(Outcome.KEY_TAKEN);
        assertThat(outcomeOf(ledger.note(1, old, 43))).isEqualTo(Outcome.NOT_CLAIMANT);
        assertThat(outcomeOf(ledger.note(1, next, 43))).isEqualTo(Outcome.SETTLED);
        assertThat(outcomeOf(freezing(1, old, 1))).isEqualTo(Outcome.WRONG_KEY);
        assertThat(outcomeOf(freezing(1, next, 1))).isEqualTo(Outcome.SETTLED);
        assertThat(balanceSeenBy(ledger.clientOf(1), 1)).isEmpty();
        assertThat(balanceSeenBy(ledger.startClient(1, next), 1)).isPresent();
    }

    @Test
    void aRemovedMembersAccountsSpendAndCanBeTakenOver() {
        new SimAmendment(world).admit().enact();
        assertThat(outcomeOf(opening(LATER, FIRST_ACCOUNT))).isEqualTo(Outcome.SETTLED);

        new SimAmendment(world).remove(LATER).enact();

        assertThat(outcomeOf(freezing(LATER, laterKey, FIRST_ACCOUNT))).isEqualTo(Outcome.WRONG_KEY);
        assertThat(world.epoch().hasLane(new MemberId(LATER))).isFalse();
        assertThat(balanceSeenBy(ledger.startClient(LATER, laterKey), 0)).isEmpty();
        assertThat(outcomeOf(ledger.signed(
                        0,
                        List.of(owner),
                        new Operation.Transfer(0, FIRST_ACCOUNT, 5),
                        new Operation.Transfer(FIRST_ACCOUNT, 1, 5))))
                .isEqualTo(Outcome.SETTLED);

        new SimAmendment(world).rekey(LATER).enact();

        assertThat(outcomeOf(freezing(LATER, keys.laterSigner(LATER, 3), FIRST_ACCOUNT)))
                .isEqualTo(Outcome.SETTLED);
        assertThat(world.epoch().members().get(LATER).governs()).isFalse();
        replayFromGenesis(ledger);
    }

    @Test
    void anObserverReadsUntilItIsRemovedAndKeepsItsNumber() {
        Signer first = keys.signerNamed("auditor");
        Signer second = keys.signerNamed("monitor");
        CheckedClient auditor = ledger.startClient(ClientId.FIRST_OBSERVER, first);
        CheckedClient monitor = ledger.startClient(ClientId.FIRST_OBSERVER + 1, second);
        assertThat(balanceSeenBy(auditor, 20)).isEmpty();

        new SimAmendment(world).observedBy(first, second).enact();
        assertThat(balanceSeenBy(auditor, 20)).contains(TestGenesis.OPENING_BALANCE);

        new SimAmendment(world).observedBy(second).enact();
        world.runFor(1000);
        assertThat(balanceSeenBy(auditor, 20)).isEmpty();
        assertThat(balanceSeenBy(monitor, 20)).contains(TestGenesis.OPENING_BALANCE);
        assertThat(world.epoch().clients()).containsEntry(second.publicKey(), ClientId.FIRST_OBSERVER + 1);
    }

    @Test
    void anObserversClientSaysAtOnceThatItCannotSend() {
        Signer key = keys.signerNamed("auditor");
        var answer = new CompletableFuture<Answer>();
        Transaction transfer = ledger.transfer(20, 21, 1);

        world.startClient(
                        ClientId.FIRST_OBSERVER,
                        key.publicKey(),
                        world.directory(),
                        host -> new ClientMachine(keys.verifier(), ClientId.FIRST_OBSERVER, key, host))
                .machine()
                .submit(transfer, PATIENCE_MILLIS, answer::complete);

        assertThat(answer).isCompletedWithValue(new Answer.Invalid(transfer.key(), Fault.READ_ONLY));
    }

    @Test
    void anObserversLinkCarriesNothingThatWrites() {
        var observers = new LinkRule(new ClientId(ClientId.FIRST_OBSERVER, 1), NodeId.storage(0));
        var members = new LinkRule(new ClientId(0, 1), NodeId.storage(0));

        assertThat(List.<Message>of(
                        new ClientMessage.Submit(
                                List.of(ledger.transfer(0, 1, 1).bytes())),
                        new MembershipMessage.Amend(1, new SimAmendment(world).signed(), List.of()),
                        new StorageMessage.PiecesOffered(List.of())))
                .noneMatch(observers::permits)
                .allMatch(members::permits);
    }

    private Transaction opening(int member, long account) {
        return ledger.signed(
                Origins.ofMember(member),
                List.of(keys.memberSigner(member)),
                new Operation.OpenAccount(account, TestGenesis.ASSET, Keyring.of(owner.publicKey())));
    }

    private Transaction freezing(int member, Signer key, long account) {
        return ledger.signed(
                Origins.ofMember(member), List.of(key), new Operation.SetStatus(account, AccountStatus.FROZEN));
    }

    private Outcome outcomeOf(Transaction transaction) {
        return ((Answer.Saved) answerTo(ledger.clientOf(0), transaction)).outcome();
    }

    private Answer answerTo(CheckedClient client, Transaction transaction) {
        var answer = new CompletableFuture<Answer>();
        client.submit(transaction, Simulation.TIMEOUT_MILLIS, answer::complete);
        return ledger.await(answer);
    }

    private Optional<Long> balanceSeenBy(CheckedClient client, long account) {
        var reading = new CompletableFuture<Optional<AccountReading>>();
        client.account(account, PATIENCE_MILLIS, reading::complete);
        return ledger.await(reading)
                .map(found -> found.proof().account().orElseThrow().balance());
    }
}
