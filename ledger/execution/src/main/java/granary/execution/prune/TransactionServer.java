package granary.execution.prune;

import granary.execution.chain.ClosedLog;
import granary.protocol.certificate.CertifiedBatch;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.follow.PieceFetcher;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Peer;
import granary.protocol.limit.SharedRate;
import granary.protocol.message.ClientMessage.Transactions;
import granary.protocol.message.ClientMessage.TransactionsRequest;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Clock;
import granary.protocol.port.Host;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import granary.protocol.verify.Verdict;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Hands a member single transactions of an old block, whose batches it would otherwise have to rebuild from whole stripes. It works on one
 * block at a time. A request that it cannot answer in full gets no answer.
 */
public final class TransactionServer {
    /** The requests for old transactions that one member may have waiting. */
    private static final int REQUESTS_PER_MEMBER = 8;

    /** All members share this rate of batches that are rebuilt for them. */
    private static final long BYTES_PER_SECOND = 4 << 20;

    /** What a block costs besides its batches, since a stripe may have to be read for it. */
    private static final long BLOCK_BYTES = 256 << 10;

    /** The work on a block ends if the holders have not supplied its batches by then. */
    private static final long DEADLINE_MILLIS = 10_000;

    private record Asked(ClientId client, TransactionsRequest request) {}

    private final Host host;
    private final ClosedLog log;
    private final SharedRate rate;

    /** The members take turns. */
    private final SequencedMap<Integer, List<Asked>> waiting = new LinkedHashMap<>();

    private Verifier verifier;
    private @Nullable PieceFetcher pieces;
    private @Nullable Job job;

    public TransactionServer(Verifier verifier, Host host, ClosedLog log) {
        this.verifier = verifier;
        this.host = host;
        this.log = log;
        rate = new SharedRate(host.clock(), BYTES_PER_SECOND, BYTES_PER_SECOND);
    }

    public void enter(Verifier next) {
        verifier = next;
        if (pieces != null) {
            pieces.enter(next);
        }
    }

    public void receive(Peer holder, StorageMessage.PiecesAnswer answer) {
        if (pieces != null) {
            pieces.receive(holder, answer);
        }
    }

    public void ask(ClientId client, TransactionsRequest request) {
        var asked = new Asked(client, request);
        List<Asked> own = waiting.computeIfAbsent(client.member(), _ -> new ArrayList<>());
        if (own.size() < REQUESTS_PER_MEMBER
                && !own.contains(asked)
                && (job == null || !job.requests.contains(asked))) {
            own.add(asked);
            tick();
        }
    }

    /** Begins on the next block, if its member's turn has come. */
    public void tick() {
        waiting.values().forEach(own -> own.removeIf(asked -> !host.network().isConnected(asked.client)));
        waiting.values().removeIf(List::isEmpty);
        if (job == null) {
            waiting.values().stream()
                    .map(List::getFirst)
                    .filter(asked -> rate.allows(asked.client))
                    .findFirst()
                    .ifPresent(this::begin);
        }
    }

    private void begin(Asked first) {
        long height = first.request.height();
        List<Asked> own = waiting.getOrDefault(first.client.member(), List.of());
        List<Asked> alike =
                own.stream().filter(asked -> asked.request.height() == height).toList();
        own.removeAll(alike);
        waiting.putLast(first.client.member(), own);
        rate.charge(first.client, BLOCK_BYTES);
        job = new Job(alike);
        job.read(height);
    }

    /** Most executors are never asked, and then keep no fetcher. */
    private PieceFetcher pieces() {
        if (pieces == null) {
            pieces = PieceFetcher.forRepair(verifier, host);
            pieces.readPacks(_ -> job == null ? null : job.header);
        }
        return pieces;
    }

    private final class Job {
        private final List<Asked> requests;
        private final Set<TransactionKey> wanted;
        private final Map<TransactionKey, Bytes> found = new HashMap<>();
        private final Clock.Timer deadline = host.clock().after(DEADLINE_MILLIS, this::end);
        private @Nullable BlockHeader header;

        Job(List<Asked> requests) {
            this.requests = requests;
            wanted = requests.stream()
                    .flatMap(asked -> asked.request.keys().stream())
                    .collect(Collectors.toUnmodifiableSet());
        }

        void read(long height) {
            Supplier<Optional<Block>> stored = log.confirmedBlock(height);
            Verifier known = verifier;
            host.workers()
                    .runInBackground(
                            () -> stored.get().filter(block -> isCertified(known, block)),
                            block -> block.ifPresentOrElse(this::search, this::end));
        }

        private static boolean isCertified(Verifier known, Block block) {
            return known.at(block.header().votingEpoch())
                    .storage()
                    .certificate(block.certificate())
                    .holds();
        }

        private void search(Block block) {
            header = block.header();
            searchFrom(
                    block.certificate().certified().stream()
                            .filter(batch ->
                                    batch.header().mayBeOrderedAt(block.header().timeMillis()))
                            .toList(),
                    0);
        }

        private void searchFrom(List<CertifiedBatch> batches, int index) {
            if (!equals(job) || index == batches.size() || found.size() == wanted.size()) {
                end();
                return;
            }
            CertifiedBatch batch = batches.get(index);
            rate.charge(requests.getFirst().client, batch.header().length());
            Verifier known = verifier;
            pieces().fetch(
                            batch,
                            fetched -> host.workers()
                                    .runInBackground(
                                            () -> wantedIn(known.batches().batch(batch.header(), fetched)), some -> {
                                                some.forEach(transaction ->
                                                        found.putIfAbsent(transaction.key(), transaction.bytes()));
                                                searchFrom(batches, index + 1);
                                            }));
        }

        /** Runs as a task. */
        private List<Transaction> wantedIn(Verdict<List<Transaction>> batch) {
            return batch instanceof Verified<List<Transaction>> sound
                    ? sound.value().stream()
                            .filter(transaction -> wanted.contains(transaction.key()))
                            .toList()
                    : List.of();
        }

        private void end() {
            if (!equals(job)) {
                return;
            }
            deadline.cancel();
            pieces().cancelAll();
            job = null;
            for (Asked asked : requests) {
                List<TransactionKey> keys = asked.request.keys();
                if (found.keySet().containsAll(keys) && host.network().hasRoom(asked.client)) {
                    host.network()
                            .send(
                                    asked.client,
                                    new Transactions(
                                            keys.stream().map(found::get).toList()));
                }
            }
            tick();
        }
    }
}
