package granary.storage.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.Acknowledgement;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.CertificateBuilder;
import granary.protocol.certificate.CertificateBuilder.Part;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.StorageMessage.Acknowledged;
import granary.protocol.message.StorageMessage.SealRequest;
import granary.protocol.message.StorageMessage.Sealed;
import granary.protocol.state.Attestation;
import granary.protocol.state.Seal;
import granary.protocol.state.StateSummary;
import granary.testbed.sim.ScriptedChain;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimWorld;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** A scripted chain that orders what the holders certify, unless the test says otherwise. It also plays the executors. */
final class CertifyingChain extends ScriptedChain {
    private static final long BLOCK_MILLIS = 200;
    private static final int SEGMENT_BLOCKS = 16;

    private final SimWorld world;
    private final List<ScriptedMachine> executors = new ArrayList<>();
    private final Map<Hash, Certified> seen = new LinkedHashMap<>();
    private final Map<Hash, SortedMap<Integer, Part>> acknowledgements = new HashMap<>();
    private final Set<Hash> withheld = new HashSet<>();
    private final Set<Hash> ordered = new HashSet<>();
    private boolean running = true;
    private boolean sealing = true;
    private boolean takingCertificates = true;

    CertifyingChain(SimWorld world) {
        super(world, SEGMENT_BLOCKS);
        this.world = world;
        orderers().getFirst().on(Acknowledged.class, (_, message) -> hear(message.acknowledgement()));
        world.genesis().execution().nodes().forEach(id -> executors.add(world.scripted(id)));
        executors.forEach(executor -> executor.on(SealRequest.class, (holder, _) -> {
            if (sealing) {
                executor.send(
                        holder,
                        new Sealed(sealOf(tip(), world.genesis().execution().quorum())));
            }
        }));
        world.after(BLOCK_MILLIS, this::onBeat);
    }

    /** While this is off, the executors answer no request for a seal. */
    void setSealing(boolean sealing) {
        this.sealing = sealing;
    }

    /** Storage nodes do not look at the state, so it is empty. */
    Seal sealOf(BlockHeader block, int signers) {
        return sealOf(block, block.timeMillis(), signers);
    }

    /** In the first epoch, only the executors vouch for a seal's time. */
    Seal sealOf(BlockHeader block, long claimedMillis, int signers) {
        var state = new StateSummary(1, Hash.ZERO, Hash.ZERO);
        var attestation = new Attestation(block.height(), block.digest(), claimedMillis, state.root(), Hash.ZERO);
        Vote vote = Vote.toFinalize(block.view(), block.digest());
        return new Seal(
                attestation,
                world.keys().signedBy(Layer.EXECUTION, signers, attestation),
                new VoteCertificate(vote, world.keys().quorum(Layer.ORDERING, vote)),
                state);
    }

    List<ScriptedMachine> executors() {
        return executors;
    }

    /** Every batch that may be ordered or has been, in the order in which they were certified. */
    List<Certified> certificates() {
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

    /** The batch is ordered only when the test hands over its certificate. */
    void withhold(Hash batch) {
        withheld.add(batch);
    }

    /** The valid acknowledgements of the batch that have reached the first orderer, by holder. */
    SortedMap<Integer, Part> acknowledgementsOf(Hash batch) {
        return acknowledgements.computeIfAbsent(batch, _ -> new TreeMap<>());
    }

    void see(Certified certificate) {
        seen.putIfAbsent(certificate.batch(), certificate);
    }

    /** Finalizes a block with whatever time and batches it is given. */
    void append(long timeMillis, List<Certified> certificates) {
        var builder = new CertificateBuilder(world.genesis().storage());
        certificates.stream()
                .filter(certificate -> builder.add(certificate.signedHeader(), certificate.parts()))
                .forEach(certificate -> ordered.add(certificate.batch()));
        append(timeMillis, builder.build());
    }

    private void hear(Acknowledgement acknowledgement) {
        Part part = Part.of(acknowledgement);
        assertThat(part.signature())
                .isEqualTo(world.keys().identity(NodeId.storage(part.holder())).sign(Acknowledgement.held(part.ids())));
        for (SignedHeader signed : acknowledgement.batches()) {
            Hash batch = signed.header().id();
            SortedMap<Integer, Part> parts = acknowledgementsOf(batch);
            parts.put(part.holder(), part);
            if (parts.size() == world.genesis().storage().quorum() && !withheld.contains(batch)) {
                see(new Certified(signed, List.copyOf(parts.values())));
            }
        }
    }

    private void onBeat() {
        world.after(BLOCK_MILLIS, this::onBeat);
        if (running) {
            long timeMillis = Math.max(tip().timeMillis() + 1, world.wallMillis());
            append(timeMillis, takingCertificates ? due(timeMillis) : List.of());
        }
    }

    private List<Certified> due(long timeMillis) {
        var due = new ArrayList<Certified>();
        int weight = 0;
        for (Certified certificate : seen.values()) {
            BatchHeader header = certificate.header();
            boolean fits = weight + header.weight() <= Block.STANDARD_WEIGHT;
            if (fits && header.mayBeOrderedAt(timeMillis) && !ordered.contains(certificate.batch())) {
                due.add(certificate);
                weight += header.weight();
            }
        }
        return due;
    }
}
