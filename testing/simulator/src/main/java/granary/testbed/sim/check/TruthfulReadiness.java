package granary.testbed.sim.check;

import granary.protocol.chain.Block;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.protocol.port.Disk;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.rows.ClosedChain;
import granary.protocol.rows.FileCatalogue;
import granary.protocol.volume.FileFloors;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.Violation;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks that a node reports itself ready only when it is, because an operator then wipes the next node. When an
 * incarnation first reports that it is ready, it must have reached the tip that it must have heard of, and have
 * recovered what a lost disk held for others. It is checked again when it is first verified, since until then it may have
 * damage that it has not found.
 */
final class TruthfulReadiness implements Observer {
    private static final long POLL_MILLIS = 20;

    private final SimWorld world;
    private final OneChain chain;
    private final KeptPieces pieces;
    private final Map<SimNode, Start> notYetVerified = new LinkedHashMap<>();
    private final Set<SimNode> seenReady = new HashSet<>();
    private final Set<SimNode> wiped = new HashSet<>();

    /** The height of each orderer when a node started, or zero for one that might since have told it less. */
    private record Start(Epoch epoch, Epoch ownEpoch, long[] ordererHeights) {}

    TruthfulReadiness(SimWorld world, OneChain chain, KeptPieces pieces) {
        this.world = world;
        this.chain = chain;
        this.pieces = pieces;
        world.after(POLL_MILLIS, this::poll);
    }

    @Override
    public void diskReplaced(SimNode node) {
        if (node.disk().isEmpty() || node.isIn(Layer.ORDERING)) {
            wiped.add(node);
        } else {
            wiped.remove(node);
        }
    }

    @Override
    public void started(SimProcess process) {
        if (process instanceof SimNode node) {
            var heights = new long[world.epoch().ordering().size()];
            for (SimNode orderer : world.nodes(Layer.ORDERING)) {
                heights[orderer.id().index()] = orderer.equals(node) ? 0 : orderer.height();
            }
            seenReady.remove(node);
            notYetVerified.put(node, new Start(world.epoch(), node.epoch(), heights));
        }
    }

    @Override
    public void stopped(SimProcess process) {
        notYetVerified.remove(process);
        if (process instanceof SimNode node && node.isIn(Layer.ORDERING)) {
            notYetVerified.values().stream()
                    .filter(start -> start.epoch().terms().seat(node.id()).key().equals(node.key()))
                    .forEach(start -> start.ordererHeights()[node.id().index()] = 0);
        }
    }

    private void poll() {
        world.after(POLL_MILLIS, this::poll);
        for (SimNode node : List.copyOf(notYetVerified.keySet())) {
            if (!node.isHonest()) {
                notYetVerified.remove(node);
            } else if (node.isVerified()) {
                check(node, Objects.requireNonNull(notYetVerified.remove(node)));
                wiped.remove(node);
            } else if (node.isReady() && seenReady.add(node)) {
                check(node, Objects.requireNonNull(notYetVerified.get(node)));
            }
        }
    }

    private void check(SimNode node, Start start) {
        // A node that starts beside a boundary may have asked either committee.
        boolean inOneEpoch = start.epoch().number() == world.epoch().number()
                && start.ownEpoch().number() == world.epoch().number();
        long heardOf = Math.max(start.ownEpoch().start().height(), inOneEpoch ? leastThatAQuorumShows(start) : 0);
        Violation.unless(
                node.height() >= heardOf,
                () -> node + " is ready at height " + node.height() + ", yet the tip was " + heardOf
                        + " when it started");
        if (wiped.contains(node) && node.isIn(Layer.ORDERING) && !node.disk().hasRot()) {
            // Where a recovery may give up final blocks, those that nobody has attested are not yet of the chain.
            long known = chain.mayRecover() ? Math.min(heardOf, chain.tip().height()) : heardOf;
            checkHoldsChain(chain, node, known);
        }
        if (node.isIn(Layer.STORAGE) && !node.disk().hasRot()) {
            checkHoldsPromises(node);
        }
    }

    /** Whichever orderers answered, one of them was at least this high. An orderer counts itself among them. */
    private long leastThatAQuorumShows(Start start) {
        long[] heights = start.ordererHeights();
        world.nodes(Layer.ORDERING).stream()
                .filter(orderer -> !orderer.isHonest())
                .forEach(orderer -> heights[orderer.id().index()] = 0);
        Arrays.sort(heights);
        return heights[world.epoch().ordering().quorum() - 1];
    }

    static void checkHoldsChain(OneChain chain, SimNode orderer, long throughHeight) {
        Disk disk = orderer.disk().inspect();
        List<Bytes> entries = Stream.concat(
                        orderer.disk().files().durable().entrySet().stream()
                                .filter(file -> FileCatalogue.FILED.has(disk, file.getKey()))
                                .map(file -> file.getValue().bytes()),
                        orderer.disk().copy().entries().stream().map(Disk.Entry::value))
                .toList();
        int from = 0;
        // Another checker finds an orderer that prunes what the holders cannot give.
        long floor = new FileFloors(disk).floorOver(new ImmutableFiles.Name(ClosedChain.KIND, 0));
        for (long height = orderer.epoch().genesis().volumes().firstHeight(floor); height <= throughHeight; height++) {
            Block block = chain.block(height);
            byte[] encoded = block.encode();
            int start = from;
            from = IntStream.range(0, entries.size())
                    .map(offset -> (start + offset) % entries.size())
                    .filter(at -> DiskSearch.holds(new byte[0], entries.get(at).array(), encoded))
                    .findFirst()
                    .orElseThrow(
                            () -> new Violation(orderer + " is ready without having synced block " + block.height()));
        }
    }

    private void checkHoldsPromises(SimNode node) {
        List<Hash> broken = pieces.brokenPromises(node);
        Violation.unless(
                broken.isEmpty(),
                () -> node + " is ready without the pieces of " + broken
                        + ", which it signed for and which are or may be ordered");
    }
}
