package granary.testbed.scenario.attack;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.execution.ExecutionTuning;
import granary.execution.HeapRequirement;
import granary.execution.ledger.keys.KeyWindow;
import granary.protocol.batch.BatchBytes;
import granary.protocol.batch.BatchCode;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.CertificateBuilder;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Timing;
import granary.protocol.keys.Claim;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.KeyLog;
import granary.protocol.keys.PaymentKey;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.message.StorageMessage.Acknowledged;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.protocol.verify.Fault;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.check.OneChain;
import granary.testbed.sim.ledger.Simulation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Two members disperse 80,000 transactions in 20 s, to just a quorum of holders. The lying third among those keep their
 * acknowledgements back, so that nothing is ordered, and then release them all. The ledger's capacity is 200 a second.
 */
class HoardTest {
    private static final NetworkSize SIZE = new NetworkSize(4, 6, 4);
    private static final List<Integer> HOARDERS = List.of(3, 4);
    private static final int BATCH_TRANSACTIONS = 1000;
    private static final int BATCHES_EACH = 40;

    private final Simulation ledger = new Simulation(
            1,
            new TestGenesis(SIZE, Timing.STANDARD.withWindows(30_000, 1_000, 30_000), TestGenesis.ACCOUNTS)
                    .with(Capacity.sharedEqually(200, TestGenesis.MEMBERS, 2, 6)));
    private final SimWorld world = ledger.world();
    private final List<SignedHeader> hoard = new ArrayList<>();
    private final Map<Hash, Map<Integer, CertificateBuilder.Part>> acknowledgements = new HashMap<>();
    private final List<SimMessage> withheld = new ArrayList<>();

    @Test
    void aHoardThatIsReleasedAtOnceCannotGrowTheIdWindowBeyondWhatTheHeapIsSizedFor() {
        gatherHoard(this::refusedTransfers);

        releaseHoardAndExpectTheBoundToHold("ids_in_window", mostIds());
    }

    @Test
    void norCanALeaderThatProposesTheHoardWhateverTheBudgetSays() {
        gatherHoard(this::refusedTransfers);
        SimNode leader = ledger.ordering().getFirst();
        leader.markFaulty();
        var forged = new HashMap<Long, Proposal>();
        world.links()
                .rewrite(envelope -> envelope.from().equals(leader) && envelope.message() instanceof Proposal honest
                        ? forged.computeIfAbsent(
                                honest.block().header().view(), _ -> ofHoard(leader, honest.block(), forged.size()))
                        : envelope.message());

        releaseHoardAndExpectTheBoundToHold("ids_in_window", mostIds());

        assertThat(ledger.ordering().subList(1, 4))
                .allMatch(voter -> voter.monitor().hasBlamed(leader.id(), Fault.OVERDRAWN));
    }

    @Test
    void norCanAHoardOfClaimsWithEightKeysGrowTheWindowOfKeys() {
        gatherHoard(this::notes);

        releaseHoardAndExpectTheBoundToHold("keys_in_window", KeyWindow.mostKeys(world.genesis()));
    }

    private long mostIds() {
        return HeapRequirement.of(world.genesis(), ExecutionTuning.SIMULATION).ids();
    }

    private Stream<Transaction> refusedTransfers(int member) {
        return Stream.generate(() -> ledger.transfer(-1, 0, 1)).limit(BATCH_TRANSACTIONS);
    }

    /** They weigh as much as a batch of transfers. */
    private Stream<Transaction> notes(int member) {
        Signer signer = world.keys().memberSigner(member);
        return Stream.generate(() -> Stream.generate(
                                () -> new PaymentKey(world.random().nextLong(), 0))
                        .limit(Claim.MAX_KEYS)
                        .toList())
                .limit(BATCH_TRANSACTIONS / Claim.MAX_KEYS)
                .map(keys -> new Claim(
                        member,
                        KeyLog.RUNS,
                        signer.publicKey(),
                        world.wallMillis(),
                        keys,
                        new Fingerprint(0, 0),
                        Bytes.EMPTY))
                .map(claim -> TransactionBody.note(
                        world.genesis(), TransactionId.at(world.wallMillis(), world.random()), claim))
                .map(body -> world.keys().claimed(body, signer, signer));
    }

    private void gatherHoard(IntFunction<Stream<Transaction>> batchOfMember) {
        ledger.start().awaitReady();
        ledger.storage().subList(0, 2).forEach(SimNode::markFaulty);
        SimNetwork.Rule withholding = world.links().drop(this::isWithheld);
        List<ScriptedMachine> clients =
                HOARDERS.stream().map(world::scriptedClient).toList();
        world.runFor(1000);
        for (int step = 0; step < BATCHES_EACH; step++) {
            for (int hoarder = 0; hoarder < HOARDERS.size(); hoarder++) {
                disperse(HOARDERS.get(hoarder), clients.get(hoarder), batchOfMember.apply(HOARDERS.get(hoarder)));
            }
            world.runFor(500);
        }
        withholding.lift();
        assertThat(hoard)
                .as("all of the hoard is certified")
                .allMatch(signed -> acknowledgements.get(signed.header().id()).size() == 4);
        assertThat(executor().monitor().metric("results")).isZero();
    }

    private void releaseHoardAndExpectTheBoundToHold(String gauge, long bound) {
        withheld.forEach(world.links()::inject);
        long most = 0;
        var answers = new ArrayList<CompletableFuture<Answer>>();
        for (int step = 0; step < 400; step++) {
            if (step % 10 == 0) {
                answers.add(ledger.submit(ledger.transfer(step / 10 % 3, 5, 1), 5000));
            }
            world.runFor(100);
            most = Math.max(most, executor().monitor().metric(gauge));
        }

        assertThat(bound).as("the hoard would overrun the heap").isLessThan((long) hoard.size() * BATCH_TRANSACTIONS);
        assertThat(most).isBetween((long) Block.STANDARD_WEIGHT, bound);
        assertThat(answers.stream().map(ledger::await))
                .as("honest members are answered within 5 s throughout")
                .allMatch(Answer.Settled.class::isInstance);
    }

    private boolean isWithheld(SimMessage envelope) {
        if (!(envelope.message() instanceof Acknowledged(var acknowledgement, var _))) {
            return false;
        }
        acknowledgement
                .ids()
                .forEach(batch -> acknowledgements
                        .computeIfAbsent(batch, _ -> new TreeMap<>())
                        .put(acknowledgement.holder(), CertificateBuilder.Part.of(acknowledgement)));
        return !envelope.from().isHonest() && withheld.add(envelope);
    }

    private void disperse(int member, ScriptedMachine client, Stream<Transaction> transactions) {
        BatchCode code = world.keys().verifier().batches().code();
        BatchCode.Coded coded =
                code.encode(BatchBytes.join(transactions.map(Transaction::bytes).toList()));
        long nowMillis = world.wallMillis();
        var header = new BatchHeader(
                new MemberId(member),
                coded.batch().length(),
                BATCH_TRANSACTIONS,
                coded.root(),
                nowMillis,
                nowMillis + 30_000);
        Hash batch = header.id();
        var signed = new SignedHeader(
                header, world.keys().memberSigner(member).sign(world.genesis().bytesToSign(SignedHeader.cut(batch))));
        hoard.add(signed);
        for (int holder = 0; holder < world.genesis().storage().quorum(); holder++) {
            client.send(NodeId.storage(holder), new Store(signed, coded.pieces().get(code.pieceOf(holder, batch))));
        }
    }

    /** A block as heavy as any may be, from what is left of the hoard, so that only the budget stands against it. */
    private Proposal ofHoard(SimNode leader, Block honest, int turn) {
        int count = Block.STANDARD_WEIGHT / BATCH_TRANSACTIONS;
        var batches = new ArrayList<>(hoard.reversed());
        OneChain chain = ledger.checkers().chain();
        LongStream.rangeClosed(1, chain.tip().height())
                .forEach(height ->
                        batches.removeAll(chain.block(height).certificate().batches()));
        Collections.rotate(batches, -turn * count);
        var builder = new CertificateBuilder(world.genesis().storage());
        batches.subList(0, count)
                .forEach(signed -> builder.add(
                        signed, acknowledgements.get(signed.header().id()).values()));
        BlockHeader header = honest.header();
        Hash payload = Block.after(header, header.view(), 0, builder.build(), Reservations.FULL)
                .header()
                .payload();
        var block = new Block(
                new BlockHeader(
                        header.view(),
                        header.height(),
                        header.parentView(),
                        header.parent(),
                        header.timeMillis(),
                        payload),
                builder.build(),
                Reservations.FULL);
        return new Proposal(block, leader.identity().signed(Vote.toNotarize(header.view(), block.digest())));
    }

    private SimNode executor() {
        return ledger.execution().getFirst();
    }
}
