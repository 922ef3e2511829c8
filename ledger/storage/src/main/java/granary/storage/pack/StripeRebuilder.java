package granary.storage.pack;

import static java.util.Objects.requireNonNull;

import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.CertifiedBatch;
import granary.protocol.chain.Block;
import granary.protocol.crypto.Hash;
import granary.protocol.follow.PieceFetcher;
import granary.protocol.genesis.Peer;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Host;
import granary.protocol.port.HostScope;
import granary.protocol.stripe.DecodedStripe;
import granary.protocol.stripe.StripeManifest;
import granary.protocol.stripe.StripeReader;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import granary.storage.store.StoredPiece;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds whole stripes from the peers, and computes this seat's share and the manifest from them. So a holder never takes a manifest on
 * anybody's word, and the same work packs a volume, gives an old one its manifests, and repairs one.
 *
 * <p>The batches come from the peers' packs. The first holders to reach a volume find no manifests there, and fetch its pieces with their
 * paths. Wrongly coded batches are always fetched in that way.
 */
final class StripeRebuilder {
    /**
     * One try at a stripe.
     *
     * @param shards is null if all batches come by their pieces
     * @param lacking the certified and timely batches that the shards do not have
     * @param share is null while any is lacking
     */
    private record Plan(
            @Nullable DecodedStripe shards,
            BitSet lacking,
            @Nullable StripeShare share) {}

    private final Host host;
    private final Packs packs;
    private final StripeReader stripes;
    private final Set<Job> jobs = new LinkedHashSet<>();
    private Verifier verifier;

    StripeRebuilder(Verifier verifier, Host host, Packs packs) {
        this.verifier = verifier;
        this.host = host;
        this.packs = packs;
        stripes = new StripeReader(verifier, host);
    }

    void enter(Verifier next) {
        verifier = next;
        stripes.enter(next.epoch());
        fetchers().forEach(fetcher -> fetcher.enter(next));
    }

    void connected(Peer peer) {
        stripes.connected(peer);
        fetchers().forEach(fetcher -> fetcher.connected(peer));
    }

    void receive(Peer sender, StorageMessage.PiecesAnswer answer) {
        if (answer instanceof StorageMessage.ShardPart part) {
            stripes.receive(sender, part);
        } else {
            fetchers().forEach(fetcher -> fetcher.receive(sender, answer));
        }
    }

    /** Calls back once, in a later event. The function runs in a task, and gives what this node has of an odd batch. */
    void rebuild(Stripe stripe, Function<BatchHeader, List<Piece>> own, Consumer<StripeShare> done) {
        var job = new Job(stripe, own, done);
        jobs.add(job);
        job.cancelRead = stripes.read(stripe.last().height(), stripe.last().digest(), false, job);
    }

    void cancelAll() {
        List.copyOf(jobs).reversed().forEach(Job::close);
    }

    private List<PieceFetcher> fetchers() {
        return jobs.stream().flatMap(job -> job.fetchers.stream()).toList();
    }

    private final class Job implements StripeReader.Listener<Plan> {
        private final Stripe stripe;
        private final List<BatchHeader> batches;
        private final Function<BatchHeader, List<Piece>> own;
        private final Consumer<StripeShare> done;
        private final Verifier ofChain = verifier;
        private final HostScope scope = new HostScope(host);
        private final List<PieceFetcher> fetchers = new ArrayList<>();
        private Runnable cancelRead = () -> {};

        Job(Stripe stripe, Function<BatchHeader, List<Piece>> own, Consumer<StripeShare> done) {
            this.stripe = stripe;
            this.own = own;
            this.done = done;
            batches = stripe.batches();
        }

        @Override
        public Optional<Plan> check(DecodedStripe shards) {
            if (!shards.blocks().getFirst().header().equals(stripe.first())
                    || !shards.blocks().getLast().header().equals(stripe.last())) {
                return Optional.empty();
            }
            if (!shards.isVouchedFor() && !areCertified(place -> !shards.isOdd(place))) {
                return Optional.empty();
            }
            BitSet lacking = certifiedAmong(shards::isOdd);
            return lacking.isEmpty()
                    ? shareOf(shards, lacking, Map.of()).map(share -> new Plan(shards, lacking, share))
                    : Optional.of(new Plan(shards, lacking, null));
        }

        @Override
        public void found(Plan plan) {
            if (plan.share() != null) {
                finish(plan.share());
                return;
            }
            var wanted = new LinkedHashMap<Hash, CertifiedBatch>();
            List<CertifiedBatch> all = stripe.blocks().stream()
                    .flatMap(block -> block.certificate().certified().stream())
                    .toList();
            plan.lacking().stream().mapToObj(all::get).forEach(batch -> wanted.putIfAbsent(batch.id(), batch));
            PieceFetcher fetcher = PieceFetcher.forRepair(verifier, scope.host());
            fetchers.add(fetcher);
            fetchRuns(plan, fetcher, new ArrayDeque<>(fetcher.runsOf(List.copyOf(wanted.values()))), new HashMap<>());
        }

        @Override
        public void doubted() {
            scope.host().workers().runInBackground(() -> new Plan(null, certifiedAmong(_ -> true), null), this::found);
        }

        void close() {
            jobs.remove(this);
            cancelRead.run();
            fetchers.forEach(PieceFetcher::cancelAll);
            scope.close();
        }

        private void fetchRuns(
                Plan plan, PieceFetcher fetcher, Deque<List<CertifiedBatch>> runs, Map<Hash, List<Piece>> proven) {
            if (runs.isEmpty()) {
                scope.host()
                        .workers()
                        .runInBackground(
                                () -> shareOf(plan.shards(), plan.lacking(), proven),
                                share -> share.ifPresent(this::finish));
                return;
            }
            int expected = proven.size() + runs.element().size();
            fetcher.fetchAll(runs.remove(), some -> {
                some.forEach(batch -> proven.put(
                        batch.signed().header().id(),
                        batch.pieces().stream().map(Verified::value).toList()));
                if (proven.size() == expected) {
                    fetchRuns(plan, fetcher, runs, proven);
                }
            });
        }

        private void finish(StripeShare share) {
            close();
            done.accept(share);
        }

        /**
         * Runs as a task. Whether a batch is odd must follow from the chain alone, or honest holders' manifests would differ. So
         * certificates are checked even where the pieces could be had.
         */
        private BitSet certifiedAmong(IntPredicate places) {
            var certified = new BitSet();
            int first = 0;
            for (Block block : stripe.blocks()) {
                int end = first + block.certificate().batches().size();
                IntStream.range(first, end)
                        .filter(places)
                        .filter(place ->
                                batches.get(place).mayBeOrderedAt(block.header().timeMillis()))
                        .forEach(certified::set);
                if (certified.length() > first
                        && !ofChain.at(block.header().epoch())
                                .storage()
                                .certificate(block.certificate())
                                .holds()) {
                    certified.clear(first, end);
                }
                first = end;
            }
            return certified;
        }

        /** Runs as a task. */
        private boolean areCertified(IntPredicate places) {
            return IntStream.range(0, batches.size()).filter(places).allMatch(certifiedAmong(places)::get);
        }

        /** Runs as a task, and returns nothing if the shards have a false batch. */
        private Optional<StripeShare> shareOf(
                @Nullable DecodedStripe shards, BitSet fetched, Map<Hash, List<Piece>> proven) {
            var manifest = new StripeManifest.Builder(packs.code, stripe.blocks());
            var holdings = new ArrayList<StoredPiece>();
            var odd = new ArrayList<StoredPiece>();
            for (int place = 0; place < batches.size(); place++) {
                BatchHeader header = batches.get(place);
                List<Piece> pieces = fetched.get(place) ? requireNonNull(proven.get(header.id())) : List.of();
                Optional<BatchCode.Coded> coded =
                        pieces.isEmpty() ? Optional.empty() : packs.code.rebuild(header, pieces);
                if (shards != null && !shards.isOdd(place)) {
                    coded = shards.rebuild(place);
                    if (coded.isEmpty()) {
                        return Optional.empty();
                    }
                }
                if (coded.isPresent()) {
                    manifest.add(header, coded.get());
                    holdings.add(new StoredPiece(
                            header, List.of(coded.get().pieces().get(packs.code.pieceOf(packs.seat, header.id())))));
                } else {
                    List<Piece> held = own.apply(header);
                    manifest.addOdd(header);
                    holdings.add(new StoredPiece(header, held.isEmpty() ? pieces : held));
                    odd.add(holdings.getLast());
                }
            }
            return Optional.of(new StripeShare(holdings, manifest.build(), odd));
        }
    }
}
