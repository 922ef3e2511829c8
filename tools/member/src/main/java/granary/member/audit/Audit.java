package granary.member.audit;

import granary.client.NodeQueries;
import granary.member.audit.AuditReplay.Replayed;
import granary.member.charter.NewestDirectory;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.register.KeyLogHead;
import granary.protocol.state.Attestation;
import granary.protocol.verify.Verifier;
import granary.runtime.ClientRuntime;
import granary.runtime.DirectorySource;
import granary.runtime.HostedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/**
 * Audits a running network: it replays the chain from genesis or a checkpoint, and compares the state roots with those that the
 * executors signed. It needs the memory of one ledger, however long the chain is, and disk for every payment key.
 */
public final class Audit implements AutoCloseable {
    private static final int STRETCH_BLOCKS = 4096;

    /** Replayed blocks wait in memory with their uses of keys, so the replay runs only this far ahead of their check. */
    private static final int AHEAD_BLOCKS = 64;

    private static final Duration POLL = Duration.ofMillis(100);

    /** What was replayed, and the attestation that it ends in. */
    public record Report(
            Attestation last,
            long batches,
            long voidBatches,
            long results,
            List<RootComparison.Tally> executors,
            KeyReuseFinder.Findings keys) {}

    public interface Progress {
        void reached(long height, long transactions);

        /** The next block has no proof yet, and the walk that will prove it has come down to this height. */
        default void walkedDownTo(long height) {}
    }

    private final BlockingQueue<Replayed> replayed = new LinkedBlockingQueue<>();
    private final HostedClient<AuditReplay> replay;
    private final RootComparison comparison;
    private final KeyReuseFinder keys = new KeyReuseFinder();
    private final NodeQueries nodes;
    private final long firstEpoch;
    private final Duration timeout;
    private final Attestation first;
    private Attestation last;
    private long batches;
    private long voidBatches;
    private long results;

    /** Starts fetching at once. The timeout applies to each step of progress, and not to the whole audit. */
    public Audit(ClientRuntime runtime, Signer clientKey, NodeQueries nodes, AuditStart start, Duration timeout) {
        Verifier verifier = nodes.verifier();
        ProtocolVersions.require(verifier.epoch());

        this.nodes = nodes;
        firstEpoch = verifier.epoch().number();
        this.timeout = timeout;
        first = start.head().attestation();
        last = first;
        comparison = new RootComparison(nodes);
        replay = runtime.host(
                DirectorySource.of(nodes.operator().directory().with(verifier)),
                clientKey,
                node -> node.layer() != Layer.EXECUTION,
                host -> start.replay(verifier.in(host.membership().epoch()), host, replayed::add));
    }

    /** Whether more executors than can be faulty have signed another state at the height of the start. */
    public boolean isStartDisputed() {
        return first.height() > 0 && comparison.isDisputed(first);
    }

    /** Has later keys compared with those that the log had at the start. Returns false if the pages are not of that log. */
    public boolean recall(KeyLogHead atStart, KeyReuseFinder.Pages pages) throws TimeoutException {
        return keys.addEarlier(atStart, pages);
    }

    /** Replays up to that height, or without one up to the tip of the chain, and reports each height as it passes. */
    public Report run(OptionalLong height, Progress progress) throws InterruptedException, TimeoutException {
        long endHeight = height.orElse(Long.MAX_VALUE);
        var stretch = new ArrayList<Attestation>();
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (true) {
            ProtocolVersions.require(replay.directory().epoch());
            if (endHeight == Long.MAX_VALUE) {
                endHeight = ask(AuditReplay::tipHeight).orElse(endHeight);
            }
            if (!stretch.isEmpty() && (stretch.size() == STRETCH_BLOCKS || last.height() >= endHeight)) {
                comparison.compare(stretch);
                stretch.clear();
                deadlineNanos = System.nanoTime() + timeout.toNanos();
            }
            if (last.height() >= endHeight) {
                return new Report(last, batches, voidBatches, results, comparison.tallies(), keys.findings());
            }
            if ((last.height() - first.height()) % (AHEAD_BLOCKS / 2) == 0) {
                long allowedHeight = Math.min(endHeight, last.height() + AHEAD_BLOCKS);
                replay.post(machine -> machine.runTo(allowedHeight));
            }
            Replayed block = replayed.poll(POLL.toMillis(), TimeUnit.MILLISECONDS);
            if (block != null) {
                count(block);
                stretch.add(last);
                progress.reached(last.height(), results);
                deadlineNanos = System.nanoTime() + timeout.toNanos();
            } else if (System.nanoTime() - deadlineNanos > 0
                    && ask(AuditReplay::millisSinceProgress) >= timeout.toMillis()) {
                throw new TimeoutException("waited " + timeout.toSeconds() + " s for " + ask(AuditReplay::waitingFor));
            } else {
                ask(AuditReplay::walkHeight).ifPresent(progress::walkedDownTo);
            }
        }
    }

    /**
     * Whether the blocks that were replayed may be what is false. They are not the executors', or do not lead to that end,
     * and the epoch in which the audit began has ended, so retired keys may have finalized them, or a recovery given them up.
     */
    public boolean mayHaveReplayedFalseBlocks(Optional<Attestation> end) {
        if (!comparison.sawAnotherBlock()
                && end.stream().allMatch(known -> known.block().equals(last.block()))) {
            return false;
        }
        var _ = NewestDirectory.askedOf(nodes.operator(), timeout);
        return nodes.verifier().epoch().number() > firstEpoch
                || replay.directory().epoch().number() > firstEpoch;
    }

    @Override
    public void close() {
        replay.close();
        keys.close();
    }

    private void count(Replayed block) {
        last = block.attestation();
        batches += block.batches();
        voidBatches += block.voidBatches();
        results += block.results();
        block.keyLogs().forEach(keys::add);
    }

    private <T> T ask(Function<AuditReplay, T> question) {
        var answer = new CompletableFuture<T>();
        replay.post(machine -> answer.complete(question.apply(machine)));
        var _ = CompletableFuture.anyOf(answer.orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS), replay.ended())
                .join();
        return answer.join();
    }
}
