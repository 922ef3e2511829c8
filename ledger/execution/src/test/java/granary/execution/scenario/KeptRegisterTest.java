package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.ClientMachine;
import granary.client.answer.AccountReading;
import granary.client.answer.RecordReading;
import granary.protocol.chain.Block;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.RecordLimits;
import granary.protocol.message.ChunkQuery;
import granary.protocol.message.ClientMessage.Found;
import granary.protocol.message.ExecutionMessage.ChunkRequest;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage;
import granary.protocol.register.Hold;
import granary.protocol.register.LeafRange;
import granary.protocol.register.MemberBook;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.register.RegisterLeaf;
import granary.protocol.state.Seal;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Verifier;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimClient;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testkit.Slow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * The register through restarts, snapshots and reads. Throughout, whatever an executor attests is compared with a ledger
 * that never restarted.
 */
@Slow
class KeptRegisterTest {
    private static final long TIMEOUT_MILLIS = 120_000;
    /** Several pages' worth, and as many as the members may have between them. */
    private static final int MANY_HOLDS = LeafRange.PAGE_SIZE * TestGenesis.MEMBERS;

    private static final long FAR_BEHIND_MILLIS = 60 * ExecutionLayer.BLOCK_MILLIS;
    private static final long NEVER = Operation.PlaceHold.NEVER;

    private final ExecutionLayer layer = new ExecutionLayer(
            1,
            new TestGenesis(
                    new NetworkSize(4, 4, 7),
                    TestGenesis.SHORT_TIMING,
                    Capacity.standard(TestGenesis.MEMBERS, 4)
                            .withLimits(new RecordLimits(TestGenesis.ACCOUNTS, MANY_HOLDS / TestGenesis.MEMBERS))));
    private final SimWorld world = layer.world;
    private final Verifier verifier = world.keys().verifier();
    private final SimNode stateSyncClient = layer.executor(6);
    private final SimClient<ClientMachine> client = world.startClient(
            0, host -> new ClientMachine(verifier, 0, world.keys().memberSigner(0), host));

    @Test
    void holdsSurviveAPowerCutAndExpireAfterIt() {
        long expiresMillis = world.wallMillis() + 20_000;
        HoldId hold = placeHolds(MANY_HOLDS, expiresMillis);
        world.runFor(5000);
        long resultsBefore = stateSyncClient.monitor().metric("results");

        layer.executors().forEach(SimNode::cutPower);
        layer.executors().forEach(SimNode::start);
        layer.awaitReady();

        assertThat(stateSyncClient.monitor().metric("results"))
                .as("none was run again")
                .isEqualTo(resultsBefore);
        assertHoldsExpire(hold, expiresMillis);
    }

    @Test
    void wipedExecutorTakesTheRegisterFromSeveralPeersWhileItChangesAndHoldsThenExpire() {
        long expiresMillis = world.wallMillis() + 40_000;
        HoldId hold = placeHolds(MANY_HOLDS, expiresMillis);
        layer.setLoad(5);
        world.runFor(FAR_BEHIND_MILLIS);
        var teachers = new TreeSet<NodeId>();
        world.links().rewrite(envelope -> {
            if (asksForRecords(envelope)) {
                teachers.add(((SimNode) envelope.to()).id());
            }
            return envelope.message();
        });
        SimNetwork.Rule late = world.links().hold(KeptRegisterTest::asksForRecords);

        stateSyncClient.wipe();
        world.runFor(2000);
        late.lift();
        layer.awaitReady();
        stateSyncClient.restart();
        layer.awaitReady();

        assertThat(stateSyncClient.monitor().metric("snapshot.adopted")).isEqualTo(1);
        assertThat(teachers).hasSizeGreaterThan(2);
        assertHoldsExpire(hold, expiresMillis);
    }

    @Test
    void snapshotReplacesAnOlderRegisterAndKeepsNothingThatWasRemovedSince() {
        HoldId removed = placeHolds(TransactionBody.MAX_OPERATIONS, world.wallMillis() + 1000);
        world.runFor(5000);
        stateSyncClient.crash();
        placeHolds(MANY_HOLDS, world.wallMillis() + 1000);
        world.runFor(FAR_BEHIND_MILLIS + 3000);

        // Empty blocks replay faster than any snapshot, so the batches that it missed are withheld.
        world.links().drop(envelope -> envelope.message() instanceof StorageMessage.PiecesAnswer);
        stateSyncClient.start();
        layer.awaitReady();
        layer.executors().forEach(SimNode::restart);
        layer.awaitReady();

        assertThat(stateSyncClient.monitor().metric("snapshot.adopted")).isEqualTo(1);
        assertThat(hold(removed).value()).isEmpty();
    }

    @Test
    void teacherThatLeavesOutARecordIsBlamedAndPassedBy() {
        assertLyingTeachersArePassedBy(new AnswerForger(
                world,
                answer -> recordsIn(answer) instanceof ProvenRecords truth
                        ? new ProvenRecords(
                                        truth.range(),
                                        truth.leaves().subList(1, truth.leaves().size()),
                                        truth.path())
                                .encode()
                        : answer));
    }

    @Test
    void teacherThatServesAnotherTruePageIsBlamedAndPassedBy() {
        assertLyingTeachersArePassedBy(envelope ->
                envelope.message() instanceof ChunkRequest(long request, ChunkQuery.Page(long height, int index))
                        ? new ChunkRequest(request, new ChunkQuery.Page(height, index ^ 1))
                        : envelope.message());
    }

    @Test
    void accountIsReadWithAProofThatStandsAlone() {
        placeHolds(TransactionBody.MAX_OPERATIONS, NEVER);

        AccountReading withHolds = account(0);
        AccountReading untouched = account(1);
        AccountReading missing = account(TestGenesis.ACCOUNTS);

        assertThat(withHolds.account().orElseThrow().held()).isEqualTo(TransactionBody.MAX_OPERATIONS);
        assertThat(untouched.account().orElseThrow().balance()).isEqualTo(TestGenesis.OPENING_BALANCE);
        assertThat(missing.account()).isEmpty();
        assertThat(List.of(withHolds, untouched, missing, account(-1)))
                .allMatch(reading -> verifier.register()
                        .record(LayoutReader.decode(reading.proof().encode(), RecordProof::read))
                        .holds());
    }

    @Test
    void falseAbsenceIsCaughtAndTheTruthIsFetchedElsewhere() {
        HoldId hold = placeHolds(TransactionBody.MAX_OPERATIONS, NEVER);
        var skipping = new RegisterLeaf(
                new RecordKey.OfAccount(0),
                layer.proveAt(1, new RecordKey.OfAccount(0)).records().getFirst());
        SimNode liar = layer.executor(0);
        layer.corrupt(
                liar,
                envelope -> envelope.message() instanceof Found(long request, Seal seal, ProvenRecords truth)
                        ? new Found(request, seal, new ProvenRecords(truth.range(), List.of(skipping), truth.path()))
                        : envelope.message());

        assertThat(hold(hold).value()).isPresent();
        assertThat(client.monitor().hasBlamed(liar.id(), Fault.BAD_PROOF)).isTrue();
    }

    @Test
    void absenceThatWasTrueBelowTheFloorIsNotBelieved() {
        Seal before = account(0).seal();
        HoldId hold = placeHolds(TransactionBody.MAX_OPERATIONS, NEVER);
        ProvenRecords nothing = layer.proveAt(before.height(), new RecordKey.OfHold(hold));
        SimNode liar = layer.executor(0);
        layer.corrupt(
                liar,
                envelope -> envelope.message() instanceof Found found
                        ? new Found(found.request(), before, nothing)
                        : envelope.message());

        assertThat(hold(hold).value()).isPresent();
        assertThat(client.monitor().hasBlamed(liar.id(), Fault.STALE_READ)).isTrue();
    }

    @Test
    void everyLookupUnderLoadIsProvenAtTheHeightOfItsSeal() {
        layer.setLoad(5);
        var key = new RecordKey.OfBook(1);
        for (int read = 0; read < 200; read++) {
            // Seals then trail the ledger by a block or two.
            layer.order(layer.transfer(1, 2, 1));
            world.runFor(world.random().nextInt(30));
            RecordReading<MemberBook> book =
                    await(answer -> client.machine().lookup(key, MemberBook.class, TIMEOUT_MILLIS, answer));

            assertThat(book.value().orElseThrow())
                    .isEqualTo(layer.proveAt(book.height(), key).records().getFirst());
        }
        assertThat(client.monitor().blames()).isEmpty();
    }

    private void assertLyingTeachersArePassedBy(Function<SimMessage, Message> lie) {
        HoldId hold = placeHolds(MANY_HOLDS, NEVER);
        world.runFor(FAR_BEHIND_MILLIS);
        List<SimNode> liars = List.of(layer.executor(1), layer.executor(2));
        world.links()
                .rewrite(envelope -> liars.contains(envelope.from()) || liars.contains(envelope.to())
                        ? lie.apply(envelope)
                        : envelope.message());
        liars.forEach(SimNode::markFaulty);

        stateSyncClient.wipe();
        layer.awaitReady();

        assertThat(stateSyncClient.monitor().metric("snapshot.adopted")).isEqualTo(1);
        assertThat(liars).anyMatch(liar -> stateSyncClient.monitor().hasBlamed(liar.id(), Fault.BAD_SNAPSHOT));
        assertThat(hold(hold).value()).isPresent();
    }

    private void assertHoldsExpire(HoldId hold, long expiresMillis) {
        assertThat(hold(hold).value().orElseThrow().state()).isEqualTo(Hold.State.ACTIVE);
        world.runFor(expiresMillis + 1000 - world.wallMillis());
        layer.awaitReady();

        assertThat(hold(hold).value().orElseThrow().state()).isEqualTo(Hold.State.EXPIRED);
        assertThat(account(0).account().orElseThrow().balance()).isEqualTo(TestGenesis.OPENING_BALANCE);
    }

    /** On each account in turn, starting with account 0. Returns the first. */
    private HoldId placeHolds(int count, long expiresMillis) {
        Transaction[] placings = IntStream.range(0, count / TransactionBody.MAX_OPERATIONS)
                .mapToObj(index -> placing(index % TestGenesis.ACCOUNTS, expiresMillis))
                .toArray(Transaction[]::new);
        Stream.of(placings)
                .gather(Gatherers.windowFixed(Block.STANDARD_WEIGHT / TransactionBody.MAX_OPERATIONS / 2))
                .forEach(some -> {
                    long height = layer.order(some.toArray(Transaction[]::new)).height();
                    client.run(() -> client.machine().raiseFloor(height));
                });
        return HoldId.of(placings[0].key(), 0);
    }

    private Transaction placing(long payer, long expiresMillis) {
        List<Signer> signers = List.of(
                world.keys().accountSigner(payer),
                world.keys().memberSigner(world.genesis().memberOf(payer)));
        Operation hold =
                new Operation.PlaceHold(payer, (payer + 1) % TestGenesis.ACCOUNTS, 1, payer, payer, expiresMillis);
        var body = new TransactionBody(
                TransactionBody.networkTag(world.genesis()),
                layer.idAt(world.wallMillis()),
                payer,
                signers.stream().map(Signer::publicKey).toList(),
                Collections.nCopies(TransactionBody.MAX_OPERATIONS, hold),
                Bytes.EMPTY);
        return Transaction.of(
                body,
                signers.stream()
                        .map(signer -> Authorisation.sign(world.genesis(), signer, List.of(body.hash()))
                                .getFirst())
                        .toList());
    }

    private AccountReading account(long number) {
        return await(answer -> client.machine().account(number, TIMEOUT_MILLIS, answer));
    }

    private RecordReading<Hold> hold(HoldId id) {
        return await(answer -> client.machine().lookup(new RecordKey.OfHold(id), Hold.class, TIMEOUT_MILLIS, answer));
    }

    private <T> T await(Consumer<Consumer<Optional<T>>> read) {
        var answers = new ArrayList<Optional<T>>();
        client.run(() -> read.accept(answers::add));
        world.runUntil(() -> !answers.isEmpty());
        return answers.getFirst().orElseThrow();
    }

    private static boolean asksForRecords(SimMessage envelope) {
        return envelope.message() instanceof ChunkRequest request && request.wanted() instanceof ChunkQuery.Page;
    }

    /** Null for a chunk of another kind. */
    private static ProvenRecords recordsIn(byte[] answer) {
        try {
            return LayoutReader.decode(answer, ProvenRecords::read);
        } catch (MalformedException e) {
            return null;
        }
    }
}
