package granary.testbed.byzantine.ordering;

import granary.protocol.certificate.Acknowledgement;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.CertificateBuilder;
import granary.protocol.certificate.CertificateBuilder.Part;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Principal;
import granary.protocol.genesis.Signed;
import granary.protocol.message.ChainMessage.Ancestors;
import granary.protocol.message.ChainMessage.AncestorsRequest;
import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.message.ChainMessage.BlocksRequest;
import granary.protocol.message.ChainMessage.Tip;
import granary.protocol.message.ChainMessage.TipRequest;
import granary.protocol.message.Message;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.StorageMessage.Acknowledged;
import granary.protocol.port.Host;
import granary.protocol.port.NodeMachine;
import granary.protocol.verify.KnownForgers;
import granary.protocol.verify.Verdict;
import granary.protocol.verify.Verifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * An ordering layer that is wholly Byzantine. It finalizes any number of branches, which order truly certified batches, and
 * shows each follower the one that it likes. That covers all that lying, split or rolled-back orderers can finalize.
 *
 * <p>It uses only the ports, so its seats can also run on real links. They then take turns at this object, whose branches
 * must be set up before they start.
 */
public final class ForkingOrdering {
    private static final long BLOCK_MILLIS = 200;
    private static final long ANSWER_MILLIS = 50;
    private static final int SEGMENT_BLOCKS = 16;

    private record Offered(SignedHeader signed, SortedMap<Integer, Part> parts) {}

    /**
     * How a branch grows.
     *
     * @param viewStep the views from one block to the next, so that rival blocks may or may not share a view
     * @param leadMillis how far ahead its blocks are dated
     */
    public record Growth(Predicate<BatchHeader> orders, int viewStep, long leadMillis) {
        public static final Growth LAWFUL = new Growth(_ -> true, 1, 0);
    }

    /** One chain of final blocks, from the first that this layer was given. */
    public static final class Branch {
        private final NavigableMap<Long, Block> blocks;
        private final Set<Hash> ordered = new HashSet<>();
        private final Growth growth;
        private final AtomicInteger orderedBatches = new AtomicInteger();

        private Branch(SortedMap<Long, Block> inherited, Growth growth) {
            this.growth = growth;
            blocks = new ConcurrentSkipListMap<>(inherited);
            blocks.values().forEach(block -> block.batches().forEach(batch -> ordered.add(batch.id())));
        }

        /** The batches that it has ordered since it began. Any thread may ask this, and for the tip. */
        public int orderedBatches() {
            return orderedBatches.get();
        }

        public BlockHeader tip() {
            return blocks.lastEntry().getValue().header();
        }
    }

    private final Verifier verifier;
    private final Function<Vote, CommitteeSignatures> quorum;
    private final List<Branch> branches = new ArrayList<>();
    private final Map<Principal, Branch> shown = new HashMap<>();
    private final Map<Hash, Offered> offered = new LinkedHashMap<>();
    private final Map<Hash, VoteCertificate> finalizations = new HashMap<>();
    private final KnownForgers forgers = new KnownForgers();
    private Consumer<Block> finalized = _ -> {};
    private long grownMillis;

    /**
     * @param quorum signs a vote with the keys of a quorum of orderers
     * @param finalBlocks the last blocks of the chain so far, at least one. They begin the first branch
     */
    public ForkingOrdering(
            Verifier verifier, Function<Vote, CommitteeSignatures> quorum, List<Block> finalBlocks, Growth growth) {
        this.verifier = verifier;
        this.quorum = quorum;
        var byHeight = new TreeMap<Long, Block>();
        finalBlocks.forEach(block -> byHeight.put(block.height(), block));
        branches.add(new Branch(byHeight, growth));
    }

    /** A follower is shown the first of these until it is shown another. */
    public List<Branch> branches() {
        return List.copyOf(branches);
    }

    /** Begins a branch that shares the other's blocks through this height. */
    public Branch fork(Branch from, long height, Growth growth) {
        var branch = new Branch(from.blocks.headMap(height, true), growth);
        branches.add(branch);
        return branch;
    }

    /** The listener is told of each new block of any branch. */
    public void onFinal(Consumer<Block> listener) {
        finalized = listener;
    }

    public void show(Principal follower, Branch branch) {
        shown.put(follower, branch);
    }

    /** Returns the program of one orderer's seat. */
    public NodeMachine seat(Host host) {
        return new OrdererSeat(host);
    }

    private void grow(long wallMillis) {
        if (wallMillis - grownMillis >= BLOCK_MILLIS) {
            grownMillis = wallMillis;
            offered.values().removeIf(batch -> batch.signed().header().expiryMillis() < wallMillis);
            for (int number = 0; number < branches.size(); number++) {
                // The times differ, so that two empty branches do.
                grow(branches.get(number), wallMillis + number);
            }
        }
    }

    private void grow(Branch branch, long wallMillis) {
        BlockHeader tip = branch.tip();
        long timeMillis = Math.max(tip.timeMillis() + 1, wallMillis + branch.growth.leadMillis());
        var certificate = new CertificateBuilder(verifier.genesis().storage());
        int weight = 0;
        for (Offered batch : offered.values()) {
            BatchHeader header = batch.signed().header();
            if (!branch.ordered.contains(header.id())
                    && header.mayBeOrderedAt(timeMillis)
                    && weight + header.weight() <= Block.STANDARD_WEIGHT
                    && branch.growth.orders().test(header)
                    && certificate.add(batch.signed(), batch.parts().values())) {
                branch.ordered.add(header.id());
                branch.orderedBatches.incrementAndGet();
                weight += header.weight();
            }
        }
        Block block = Block.after(
                tip, tip.view() + branch.growth.viewStep(), timeMillis, certificate.build(), Reservations.FULL);
        branch.blocks.put(block.height(), block);
        finalized.accept(block);
    }

    private VoteCertificate finalizationOf(BlockHeader header) {
        return finalizations.computeIfAbsent(header.digest(), digest -> {
            Vote vote = Vote.toFinalize(header.view(), digest);
            return new VoteCertificate(vote, quorum.apply(vote));
        });
    }

    private ChainSegment segmentOf(List<Block> blocks) {
        return new ChainSegment(
                blocks, List.of(), finalizationOf(blocks.getLast().header()));
    }

    private Branch shownTo(Peer follower) {
        return shown.getOrDefault(follower.principal(), branches.getFirst());
    }

    private final class OrdererSeat implements NodeMachine {
        private final Host host;

        /** The height from which each follower wants blocks. */
        private final Map<Peer, Long> waiting = new LinkedHashMap<>();

        OrdererSeat(Host host) {
            this.host = host;
        }

        @Override
        public void start() {
            host.clock().every(ANSWER_MILLIS, () -> {
                synchronized (ForkingOrdering.this) {
                    grow(host.clock().wallMillis());
                    waiting.entrySet().removeIf(request -> answer(request.getKey(), request.getValue()));
                }
            });
        }

        @Override
        public NodeStatus status() {
            return NodeStatus.verifiedAt(branches.getFirst().tip().height());
        }

        @Override
        public void receive(Peer sender, Message message) {
            synchronized (ForkingOrdering.this) {
                handle(sender, message);
            }
        }

        private void handle(Peer sender, Message message) {
            switch (message) {
                case BlocksRequest(long fromHeight) -> waiting.put(sender, fromHeight);
                case TipRequest(long nonce) -> {
                    BlockHeader tip = shownTo(sender).tip();
                    host.network().send(sender, new Tip(nonce, tip, finalizationOf(tip), null));
                }
                case AncestorsRequest(long fromHeight, long throughHeight) -> {
                    List<Block> some =
                            shownTo(sender).blocks.headMap(throughHeight, true).descendingMap().values().stream()
                                    .limit(SEGMENT_BLOCKS)
                                    .filter(block -> block.height() >= fromHeight)
                                    .toList();
                    if (!some.isEmpty()) {
                        host.network().send(sender, new Ancestors(segmentOf(some.reversed())));
                    }
                }
                case Acknowledged(Acknowledgement acknowledgement, var _) -> hear(acknowledgement);
                default -> {}
            }
        }

        private void hear(Acknowledgement acknowledgement) {
            Part part = Part.of(acknowledgement);
            var promise = new Signed<>(Acknowledgement.held(part.ids()), part.holder(), part.signature());
            if (verifier.storage().holders(List.of(promise), forgers).getFirst().holds()
                    && verifier.storage().headers(acknowledgement.batches()).stream()
                            .allMatch(Verdict::holds)) {
                for (SignedHeader signed : acknowledgement.batches()) {
                    offered.computeIfAbsent(signed.header().id(), _ -> new Offered(signed, new TreeMap<>()))
                            .parts()
                            .put(part.holder(), part);
                }
            }
        }

        private boolean answer(Peer follower, long fromHeight) {
            List<Block> some = shownTo(follower).blocks.tailMap(fromHeight).values().stream()
                    .limit(SEGMENT_BLOCKS)
                    .toList();
            if (!some.isEmpty()) {
                host.network().send(follower, new Blocks(segmentOf(some)));
            }
            return !some.isEmpty();
        }
    }
}
