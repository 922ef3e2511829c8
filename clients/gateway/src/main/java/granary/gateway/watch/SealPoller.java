package granary.gateway.watch;

import granary.client.NodeQueries;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.OperatorMessage.Records;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.ProvenBlock;
import granary.protocol.state.Seal;
import granary.protocol.verify.ExecutionVerifier;
import granary.protocol.verify.Verified;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Long-polls an executor for the next seal, and verifies the seal and the block records that come with it. */
final class SealPoller {
    /** Even an idle ledger seals a block every second. */
    private static final Duration TIMEOUT = Duration.ofMillis(2500);

    private static final Duration TURN = Duration.ofSeconds(5);

    private final NodeQueries queries;
    private final RoundRobin roundRobin;
    private final RecentChain chain;
    private NodeId source;
    private long turnEndsNanos = System.nanoTime() + TURN.toNanos();

    private SealPoller(NodeQueries queries, RoundRobin roundRobin, RecentChain chain) {
        this.queries = queries;
        this.roundRobin = roundRobin;
        this.chain = chain;
        source = roundRobin.next();
    }

    /**
     * Returns two pollers that share no executor, so that a slow or Byzantine executor does not show as a slow ledger.
     */
    static List<SealPoller> pair(NodeQueries queries, NodeStatusPoller statusPoller, RecentChain chain) {
        List<NodeId> executors = queries.verifier().epoch().execution().nodes();
        int half = executors.size() / 2;
        return Stream.of(executors.subList(0, half), executors.subList(half, executors.size()))
                .map(some -> new SealPoller(queries, new RoundRobin(some, statusPoller::seemsToWork), chain))
                .toList();
    }

    void advance() throws InterruptedException {
        long aboveHeight = chain.sealedHeight();
        Optional<Records> answer = OptionalReplies.await(queries.operator().records(source, aboveHeight, TIMEOUT));
        boolean served = answer.isPresent() && answer.get().seal().height() > aboveHeight && take(answer.get());
        if (!served || System.nanoTime() - turnEndsNanos > 0) {
            source = roundRobin.next();
            turnEndsNanos = System.nanoTime() + TURN.toNanos();
        }
    }

    private boolean take(Records answer) {
        List<BlockRecord> records =
                answer.blocks().stream().map(ProvenBlock::record).toList();
        if (records.isEmpty() || records.size() > RecentChain.MAX_BLOCKS) {
            return false;
        }
        if (chain.knows(answer.seal().height(), records)) {
            return true;
        }
        ExecutionVerifier verifier = queries.verifier().execution();
        if (verifier.seal(answer.seal()) instanceof Verified<Seal> seal
                && answer.blocks().stream()
                        .allMatch(block -> verifier.block(seal, block).holds())) {
            chain.sealed(seal.value(), records);
            return true;
        }
        return false;
    }
}
