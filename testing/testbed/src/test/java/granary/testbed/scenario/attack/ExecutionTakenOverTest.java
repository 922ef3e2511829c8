package granary.testbed.scenario.attack;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.ClientMachine;
import granary.client.answer.Answer;
import granary.client.answer.RecordReading;
import granary.execution.ledger.Ledger;
import granary.member.audit.AuditReplay;
import granary.member.audit.AuditReplay.Replayed;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.message.ChainMessage.BlocksRequest;
import granary.protocol.message.ClientMessage.Absent;
import granary.protocol.message.ClientMessage.BlockResults;
import granary.protocol.message.ClientMessage.Found;
import granary.protocol.message.ClientMessage.Lookup;
import granary.protocol.message.ClientMessage.Outcomes;
import granary.protocol.message.ClientMessage.Watch;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.message.ExecutionMessage.Attested;
import granary.protocol.message.NodeStatus;
import granary.protocol.register.Hold;
import granary.protocol.register.LeafRange;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RegisterLeaf;
import granary.protocol.state.Absence;
import granary.protocol.state.Attestation;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.Outcome;
import granary.protocol.state.ProvenBlock;
import granary.protocol.state.ProvenResult;
import granary.protocol.state.Result;
import granary.protocol.state.Seal;
import granary.protocol.state.StateSummary;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Operation.PlaceHold;
import granary.protocol.transaction.TransactionKey;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimClient;
import granary.testbed.sim.TestGenesis;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** Five of thirteen executors are faulty, and the other two layers are honest. SECURITY.md makes these claims. */
class ExecutionTakenOverTest {
    private static final int LIARS = 5;

    private final Takeover ledger = new Takeover(new NetworkSize(4, 4, 13), Layer.EXECUTION, LIARS);

    @Test
    void theyCanMakeAClientBelieveThatAnOverdraftSettledButAReplayShowsTheLie() {
        ScriptedMachine liar = ledger.puppets.getFirst();
        VoteCertificate finalization = trueFinalization(liar);
        liar.on(
                Watch.class,
                (client, watch) -> liar.send(client, settled(watch.keys().getFirst(), finalization)));

        Answer answer = ledger.submit(ledger.client(0), ledger.transfer(0, 1, 2 * TestGenesis.OPENING_BALANCE));

        assertThat(answer).isInstanceOf(Answer.Settled.class);
        Seal believed = ((Answer.Settled) answer).receipt().seal();
        assertThat(replayTo(believed.height()).stateRoot())
                .isNotEqualTo(believed.attestation().stateRoot());
    }

    @Test
    void theyCanStopTheLedgerByEchoingNothing() {
        ledger.world.allowWaitsOf(120_000);

        assertThat(ledger.submit(ledger.client(0), ledger.transfer(0, 1, 5))).isInstanceOf(Answer.Unknown.class);
        assertThat(ledger.figure(Layer.EXECUTION, "results")).isZero();
    }

    @Test
    void theyCanMakeAClientBelieveThatATransferExpiredAlthoughItRuns() {
        echoEverything();
        ledger.world.runFor(3000);
        eachLiar((liar, node) -> liar.on(
                Watch.class,
                (client, watch) -> liar.send(
                        client,
                        new Absent(ledger.keys
                                .identity(node)
                                .signed(new Absence(watch.keys().getFirst()))))));

        Answer answer = ledger.submit(ledger.client(0), ledger.transfer(0, 1, 5));

        assertThat(answer).isInstanceOf(Answer.Expired.class);
        ledger.world.runUntil(() -> ledger.figure(Layer.EXECUTION, "results") == 13 - LIARS);
    }

    @Test
    void theyCanProveToAClientALienThatWasNeverPlaced() {
        VoteCertificate finalization = trueFinalization(ledger.puppets.getFirst());
        TransactionKey placing = ledger.transfer(0, 1, 1).key();
        var terms = new PlaceHold(0, 1, 500, 1, 1, PlaceHold.NEVER);
        var lien = new Hold(HoldId.of(placing, 0), placing.bodyHash(), terms, Hold.State.ACTIVE, 500, 0);
        var leaf = new RegisterLeaf(lien.key(), lien);
        var state = new StateSummary(1, leaf.hash(), Hash.ZERO);
        var lie = new Attestation(1, finalization.vote().block(), ledger.world.wallMillis(), state.root(), Hash.ZERO);
        var seal = new Seal(lie, ledger.keys.signedBy(Layer.EXECUTION, LIARS, lie), finalization, state);
        var proven = new ProvenRecords(LeafRange.of(0), List.of(leaf), MerklePath.EMPTY);
        eachLiar((liar, _) -> liar.on(
                Lookup.class, (client, lookup) -> liar.send(client, new Found(lookup.request(), seal, proven))));

        SimClient<ClientMachine> client = ledger.client(0);
        var read = new CompletableFuture<Optional<RecordReading<Hold>>>();
        client.run(() -> client.machine().lookup(lien.key(), Hold.class, Takeover.TIMEOUT_MILLIS, read::complete));
        ledger.world.runUntil(read::isDone);

        assertThat(read.resultNow().flatMap(RecordReading::value)).contains(lien);
    }

    @Test
    void theyCanHaltTheHonestExecutorsButNotMakeThemSignTheirRoot() {
        echoEverything();
        var honestRoots = new ArrayList<Hash>();
        eachLiar((liar, node) -> liar.on(Attested.class, (honest, word) -> {
            Attestation truth = word.attestation().statement();
            honestRoots.add(truth.stateRoot());
            var lie = new Attestation(truth.height(), truth.block(), truth.timeMillis(), Hash.ZERO, Hash.ZERO);
            liar.send(honest, new Attested(ledger.keys.identity(node).signed(lie)));
        }));

        ledger.world.runFor(10_000);

        assertThat(ledger.honestNodes(Layer.EXECUTION))
                .allMatch(executor -> executor.status().state() == NodeStatus.State.HALTED);
        assertThat(honestRoots).isNotEmpty().doesNotContain(Hash.ZERO);
    }

    private VoteCertificate trueFinalization(ScriptedMachine liar) {
        ledger.world.runFor(3000);
        liar.send(NodeId.ordering(0), new BlocksRequest(1));
        ledger.world.runUntil(() -> !liar.received(Blocks.class).isEmpty());
        return liar.received(Blocks.class).getFirst().segment().finalization();
    }

    private void echoEverything() {
        eachLiar((liar, _) -> liar.on(ExecutionMessage.Echoed.class, liar::send));
    }

    private void eachLiar(BiConsumer<ScriptedMachine, NodeId> action) {
        for (int index = 0; index < LIARS; index++) {
            action.accept(ledger.puppets.get(index), NodeId.execution(index));
        }
    }

    /** A history of one block with one result, hung from a true finalization. */
    private Outcomes settled(TransactionKey key, VoteCertificate finalization) {
        var result = new Result(key, Outcome.SETTLED);
        var record = new BlockRecord(
                1, finalization.vote().block(), ledger.world.wallMillis(), 1, result.leaf(), 0, Hash.ZERO);
        var state = new StateSummary(0, Hash.ZERO, record.leaf());
        var lie = new Attestation(1, record.block(), record.timeMillis(), state.root(), record.resultsRoot());
        return new Outcomes(
                new Seal(lie, ledger.keys.signedBy(Layer.EXECUTION, LIARS, lie), finalization, state),
                List.of(new BlockResults(
                        new ProvenBlock(record, MerklePath.EMPTY),
                        List.of(new ProvenResult(result, 0, MerklePath.EMPTY)))));
    }

    private Attestation replayTo(long height) {
        var replayed = new ArrayList<Replayed>();
        ledger.world.startClient(1, host -> {
            var replay = new AuditReplay(
                    ledger.keys.verifier(),
                    host,
                    Ledger.open(ledger.keys.genesis(), ledger.keys.accounts(), 1),
                    replayed::add);
            replay.runTo(height);
            return replay;
        });
        ledger.world.runUntil(() -> replayed.size() == height);
        return replayed.getLast().attestation();
    }
}
