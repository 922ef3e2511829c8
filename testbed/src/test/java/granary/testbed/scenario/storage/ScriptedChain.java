package granary.testbed.scenario.storage;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Segment;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.message.ChainMessage.BlocksRequest;
import granary.protocol.message.ChainMessage.Tip;
import granary.protocol.message.ChainMessage.TipRequest;
import granary.protocol.message.ExecutionMessage.Progress;
import granary.protocol.message.StorageMessage.Available;
import granary.testbed.sim.Puppet;
import granary.testbed.sim.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Plays the ordering and execution layers, so that a test decides what is ordered, when, and how far execution is. */
final class ScriptedChain {
    private static final long BLOCK_MILLIS = 200;
    private static final int SEGMENT_BLOCKS = 16;

    private final World world;
    private final List<Puppet> orderers = new ArrayList<>();
    private final List<Puppet> executors = new ArrayList<>();
    private final List<Block> blocks = new ArrayList<>();
    private final Map<Hash, AvailabilityCertificate> seen = new LinkedHashMap<>();
    private final Set<Hash> ordered = new HashSet<>();
    private final Map<Long, VoteCertificate> finalizations = new HashMap<>();
    private final Map<Request, Long> waiting = new LinkedHashMap<>();
    private BlockHeader tip;
    private boolean running = true;
    private boolean takingCertificates = true;
    private int stoppedExecutors;

    private record Request(Puppet orderer, Peer follower) {}

    ScriptedChain(World world) {
        this.world = world;
        tip = BlockHeader.first(world.genesis());
        for (NodeId id : world.genesis().ordering().nodes()) {
            Puppet orderer = world.puppet(id);
            orderer.on(Available.class, (_, available) -> see(available.certificate()))
                    .on(TipRequest.class, (follower, request) -> orderer.send(follower, tipFor(request)))
                    .on(BlocksRequest.class, (follower, request) -> {
                        waiting.put(new Request(orderer, follower), request.fromHeight());
                        answerWaiting();
                    });
            orderers.add(orderer);
        }
        world.genesis().execution().nodes().forEach(id -> executors.add(world.puppet(id)));
        world.after(BLOCK_MILLIS, this::onBeat);
    }

    List<Puppet> orderers() {
        return orderers;
    }

    List<Puppet> executors() {
        return executors;
    }

    BlockHeader tip() {
        return tip;
    }

    /** Every certificate that has reached an orderer, in order of arrival. */
    List<AvailabilityCertificate> certificates() {
        return List.copyOf(seen.values());
    }

    boolean hasOrdered(Hash batch) {
        return ordered.contains(batch);
    }

    void setRunning(boolean running) {
        this.running = running;
    }

    /** While this is off, blocks are empty. */
    void setTakingCertificates(boolean taking) {
        takingCertificates = taking;
    }

    /** The last executors report no more progress. */
    void stopExecutors(int count) {
        stoppedExecutors = count;
    }

    void see(AvailabilityCertificate certificate) {
        if (!seen.containsKey(certificate.batch())) {
            assertThat(world.keys()
                            .verifier()
                            .storage()
                            .certificate(certificate)
                            .holds())
                    .isTrue();
            seen.put(certificate.batch(), certificate);
        }
    }

    /** Finalizes a block with whatever time and certificates it is given. */
    void append(long timeMillis, List<AvailabilityCertificate> certificates) {
        Block block = Block.after(tip, tip.view() + 1, timeMillis, certificates);
        blocks.add(block);
        tip = block.header();
        certificates.forEach(certificate -> ordered.add(certificate.batch()));
        answerWaiting();
    }

    private void onBeat() {
        world.after(BLOCK_MILLIS, this::onBeat);
        if (running) {
            long timeMillis = Math.max(tip.timeMillis() + 1, world.wallMillis());
            append(timeMillis, takingCertificates ? due(timeMillis) : List.of());
        }
        for (Puppet executor : executors.subList(0, executors.size() - stoppedExecutors)) {
            executor.sendToAll(world.genesis().storage().nodes(), new Progress(tip.height()));
        }
    }

    private List<AvailabilityCertificate> due(long timeMillis) {
        var due = new ArrayList<AvailabilityCertificate>();
        long bytes = 0;
        for (AvailabilityCertificate certificate : seen.values()) {
            BatchHeader header = certificate.header();
            boolean fits = due.size() < Block.MAX_CERTIFICATES && bytes + header.length() <= Block.MAX_NAMED_BYTES;
            if (fits && header.mayBeOrderedAt(timeMillis) && !ordered.contains(certificate.batch())) {
                due.add(certificate);
                bytes += header.length();
            }
        }
        return due;
    }

    private void answerWaiting() {
        waiting.entrySet().removeIf(request -> {
            int from = Math.toIntExact(request.getValue());
            if (from <= blocks.size()) {
                List<Block> part = blocks.subList(from - 1, Math.min(blocks.size(), from - 1 + SEGMENT_BLOCKS));
                var segment = new Segment(
                        part, List.of(), finalizationOf(part.getLast().header()));
                request.getKey().orderer().send(request.getKey().follower(), new Blocks(segment));
            }
            return from <= blocks.size();
        });
    }

    private Tip tipFor(TipRequest request) {
        return new Tip(request.nonce(), tip, tip.height() == 0 ? null : finalizationOf(tip));
    }

    private VoteCertificate finalizationOf(BlockHeader header) {
        return finalizations.computeIfAbsent(header.height(), _ -> {
            Vote vote = Vote.toFinalize(header.view(), header.digest());
            return new VoteCertificate(vote, world.keys().quorum(Layer.ORDERING, vote));
        });
    }
}
