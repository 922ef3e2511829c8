package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ExecutionNode;
import granary.execution.ExecutionTuning;
import granary.execution.index.IndexMode;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ExecutionMessage.Chunk;
import granary.protocol.message.StorageMessage.PiecesAnswer;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Origins;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testkit.Slow;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * One member freezes and thaws its own accounts, within the ledger's capacity, while a wiped executor takes a snapshot.
 * The executors have the standard tuning. The register is a fifteenth of one with 2 million accounts and 14 members' 1.4
 * million of eight keys, and the learner's link is a fifteenth of 500 Mbit/s, so the pages take 13 s as they would there.
 */
@Slow
class FloodedSnapshotTest {
    private static final int ACCOUNTS = 400_000;
    private static final long LINK_BYTES_PER_MILLI = 4200;
    private static final int FLOODER = 1;
    private static final int OPERATIONS_PER_BLOCK = 6144;
    private static final long BLOCK_MILLIS = 100;

    private final TestGenesis keys = new TestGenesis(NetworkSize.SMALL, TestGenesis.SHORT_TIMING, ACCOUNTS);
    private final SimWorld world = new SimWorld(1, keys);
    private final ChainWithStorage chain = new ChainWithStorage(world);
    private boolean flooding;
    private long linkFreeMillis;

    @Test
    void snapshotArrivesWhileAccountsWithOneKeyAreFrozenAndThawed() {
        assertSnapshotArrives(1);
    }

    @Test
    void snapshotArrivesWhileAccountsWithEightKeysAreFrozenAndThawed() {
        assertSnapshotArrives(Keyring.MAX_KEYS);
    }

    private void assertSnapshotArrives(int keysEach) {
        ExecutionTuning tuning = ExecutionTuning.STANDARD.with(IndexMode.OFF);
        List<SimNode> executors = keys.genesis().execution().nodes().stream()
                .map(id -> world.create(
                        id, (identity, host, disk) -> new ExecutionNode(identity, host, disk, keys.accounts(), tuning)))
                .toList();
        SimNode learner = world.node(NodeId.execution(3));
        executors.subList(0, 2).forEach(SimNode::start);
        var ring = new Keyring(
                1,
                IntStream.range(0, keysEach)
                        .mapToObj(key -> keys.accountSigner(5L * key).publicKey())
                        .toList());
        world.runFor(BLOCK_MILLIS);
        order(
                keys.accountSigner(FLOODER),
                FLOODER + 5L * OPERATIONS_PER_BLOCK,
                account -> new Operation.Rekey(account, ring));
        world.after(BLOCK_MILLIS, this::beat);
        world.runFor(60_000);
        flooding = true;
        world.runFor(5000);
        limitLinkTo(learner);
        // This stands for a history that is too long to replay.
        world.links().drop(envelope -> envelope.to().equals(learner) && envelope.carries(PiecesAnswer.class));

        learner.start();
        boolean adopted = world.reaches(() -> learner.monitor().metric("snapshot.adopted") > 0, 90_000);

        assertThat(adopted)
                .as(
                        "a snapshot was adopted within 90 s; %d were abandoned, and the node is %s",
                        learner.monitor().metric("snapshot.abandoned"), learner.status())
                .isTrue();
    }

    private void limitLinkTo(SimNode learner) {
        world.links().rewrite(envelope -> {
            if (envelope.to().equals(learner) && envelope.message() instanceof Chunk chunk) {
                linkFreeMillis = Math.max(linkFreeMillis, world.elapsedMillis())
                        + chunk.bytes().length() / LINK_BYTES_PER_MILLI;
                world.after(
                        linkFreeMillis - world.elapsedMillis(),
                        () -> world.links().inject(envelope));
                return null;
            }
            return envelope.message();
        });
    }

    private void beat() {
        world.after(BLOCK_MILLIS, this::beat);
        if (flooding) {
            AccountStatus status = chain.tip().height() % 2 == 0 ? AccountStatus.FROZEN : AccountStatus.OPEN;
            order(
                    keys.memberSigner(FLOODER),
                    Origins.ofMember(FLOODER),
                    account -> new Operation.SetStatus(account, status));
        } else {
            chain.append(world.wallMillis(), chain.certificate(List.of()));
        }
    }

    /** Finalizes a block with one operation for each of the flooder's first accounts. */
    private void order(Signer signer, long origin, LongFunction<Operation> operation) {
        List<SignedHeader> batches = LongStream.range(0, OPERATIONS_PER_BLOCK)
                .mapToObj(index -> operation.apply(FLOODER + index * TestGenesis.MEMBERS))
                .gather(Gatherers.windowFixed(24))
                .map(operations -> new TransactionBody(
                        TransactionBody.networkTag(world.genesis()),
                        TransactionId.at(world.wallMillis(), world.random()),
                        origin,
                        List.of(signer.publicKey()),
                        operations,
                        Bytes.EMPTY))
                .map(body -> Transaction.signAlone(world.genesis(), body, signer))
                .gather(Gatherers.windowFixed(32))
                .map(batch -> chain.disperse(new MemberId(FLOODER), chain.encode(batch), world.wallMillis()))
                .toList();
        chain.append(world.wallMillis(), chain.certificate(batches));
    }
}
