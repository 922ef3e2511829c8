package granary.testbed.sim.epochs;

import static granary.testbed.sim.epochs.Boundaries.replayFromGenesis;
import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.protocol.batch.BatchBytes;
import granary.protocol.batch.BatchCode;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.MemberId;
import granary.protocol.message.ClientMessage.Submit;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.state.Entry;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Goods;
import granary.protocol.transaction.IssuerPowers;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.verify.Fault;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimAmendment;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.ReturnWorkload;
import granary.testbed.sim.ledger.Simulation;
import granary.testbed.sim.ledger.TradeWorkload;
import granary.testbed.sim.ledger.Workload;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A ledger of version 2 has nothing of version 3 until a charter activates that. The checkers compare every root with the model's. */
class ThirdVersionTest {
    private final Simulation ledger = new Simulation(1, new TestGenesis(NetworkSize.SMALL).atVersion(2))
            .start()
            .awaitReady();
    private final SimWorld world = ledger.world();

    @Test
    void aClientSendsNothingOfItBeforeTheActivation() {
        Transaction definition = definitionWithPowers();

        assertThat(ledger.await(ledger.submit(definition, 2000)))
                .isEqualTo(new Answer.Invalid(definition.key(), Fault.INACTIVE_VERSION));
        world.runFor(1000);
        assertThat(ledger.storage()).allMatch(holder -> holder.monitor().metric("pieces_kept") == 0);
        assertThat(ledger.disperser(0).monitor().blames()).isEmpty();

        activate();
        assertThat(ledger.save(definition)).isInstanceOf(Answer.Settled.class);
    }

    @Test
    void aClientThatHasMissedTheActivationDoesNotRefuse() {
        activate();

        var late = ledger.startClient(0, world.keys().memberSigner(0));
        var answer = new CompletableFuture<Answer>();
        late.submit(definitionWithPowers(), 10_000, answer::complete);

        assertThat(ledger.await(answer)).isInstanceOf(Answer.Settled.class);
    }

    @Test
    void aDisperserLeavesItOutOfItsBatches() {
        ScriptedMachine careless = world.scriptedClient(0);
        world.runFor(100);

        careless.send(
                ledger.disperser(0).id(),
                new Submit(List.of(
                        definitionWithPowers().bytes(), ledger.transfer(0, 9, 7).bytes())));
        world.runFor(1500);

        assertThat(ledger.execution())
                .allMatch(executor -> executor.monitor().metric("results") == 1)
                .allMatch(executor -> executor.monitor().metric("void_batches") == 0);
    }

    @Test
    void aBatchWithItIsVoidAndStaysSoInAReplayAfterTheActivation() {
        disperseAsMember(1, ledger.transfer(0, 9, 7), definitionWithPowers());
        assertThat(ledger.execution()).allMatch(executor -> executor.monitor().metric("void_batches") == 1);

        activate();
        replayFromGenesis(ledger);
        assertThat(ledger.balance(9)).isEqualTo(TestGenesis.OPENING_BALANCE);

        disperseAsMember(2, ledger.transfer(0, 9, 7), definitionWithPowers());
        assertThat(ledger.balance(9)).isEqualTo(TestGenesis.OPENING_BALANCE + 7);
    }

    @Test
    void membersTradeThroughTheActivation() {
        var workload = new Workload(ledger).start(200);
        new TradeWorkload(ledger, workload).start(30);
        new ReturnWorkload(ledger, workload).start(100);
        world.runFor(4000);
        assertThat(workload.tally()).containsKey("invalid");
        assertThat(kindsOfEntries())
                .contains(Entry.Kind.HOLD)
                .doesNotContain(Entry.Kind.RETURN, Entry.Kind.ISSUER_FREEZE);

        activate();
        world.runFor(6000);
        // Some ids are ahead of their time, or can only expire.
        world.allowWaitsOf(2 * world.genesis().timing().idWindowMillis());
        workload.finish();

        assertThat(kindsOfEntries()).contains(Entry.Kind.RETURN, Entry.Kind.ISSUER_FREEZE);
        replayFromGenesis(ledger);
    }

    private List<Entry.Kind> kindsOfEntries() {
        return IntStream.range(0, TestGenesis.MEMBERS)
                .boxed()
                .flatMap(member -> ledger.checkers().model().records().entriesOfMember(member).stream())
                .map(Entry::kind)
                .distinct()
                .toList();
    }

    private void activate() {
        new SimAmendment(world).change(terms -> terms.withVersion(3)).enact();
        world.runFor(1000);
    }

    private Transaction definitionWithPowers() {
        List<Signer> signers =
                List.of(world.keys().accountSigner(0), world.keys().memberSigner(0));
        return ledger.signed(
                0,
                signers,
                new Operation.DefineAsset(
                        new AssetId(0, "EUR"), new Goods.Currency("euro", 2), 0, IssuerPowers.FREEZE));
    }

    /** Does what a client would do that lacked the check. */
    private void disperseAsMember(int member, Transaction... transactions) {
        ScriptedMachine careless = world.scriptedClient(member);
        world.runFor(500);
        BatchCode code = world.verifier().batches().code();
        List<Transaction> all = List.of(transactions);
        BatchCode.Coded coded =
                code.encode(BatchBytes.join(all.stream().map(Transaction::bytes).toList()));
        var header = new BatchHeader(
                new MemberId(member),
                coded.batch().length(),
                all.stream().mapToInt(BatchBytes::workOf).sum(),
                coded.root(),
                world.wallMillis(),
                world.wallMillis() + 2000,
                world.epoch().number());
        var signed = new SignedHeader(
                header,
                world.keys().memberSigner(member).sign(world.epoch().bytesToSign(SignedHeader.cut(header.id()))));
        for (SimNode holder : ledger.storage()) {
            careless.send(
                    holder.id(),
                    new Store(
                            signed, coded.pieces().get(code.pieceOf(holder.id().index(), header.id()))));
        }
        world.runFor(1500);
    }
}
