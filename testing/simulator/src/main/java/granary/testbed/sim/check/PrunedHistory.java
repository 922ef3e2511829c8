package granary.testbed.sim.check;

import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.erasure.ReedSolomon;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Role;
import granary.protocol.genesis.Volumes;
import granary.protocol.message.NodeStatus;
import granary.protocol.port.ImmutableFiles.Name;
import granary.protocol.port.Writes;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimFiles;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.Violation;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Whenever an honest holder deletes a proof file, or an orderer a file of blocks, and whenever a holder's disk is replaced afterwards, all the history
 * that anybody has pruned must follow from honest holders' synced packs and manifests alone. No proof file is read.
 */
public final class PrunedHistory implements Observer {
    private final SimWorld world;
    private final LongFunction<Block> chain;
    private final BatchCode code;
    private final ReedSolomon pieces;

    /** The files from which each volume was last rebuilt. It is not rebuilt again while honest holders have those. */
    private final Map<Long, Map<SimNode, List<SimFiles.Contents>>> sources = new HashMap<>();

    private long prunedVolumes;

    /** The function gives the final block of a height. */
    public PrunedHistory(SimWorld world, LongFunction<Block> chain) {
        this.world = world;
        this.chain = chain;
        code = world.verifier().batches().code();
        pieces = new ReedSolomon(code.piecesNeeded(), world.genesis().storage().size());
    }

    /** The number of the highest volume of which any honest node has deleted a file, plus one. */
    public long prunedVolumes() {
        return prunedVolumes;
    }

    @Override
    public void fileChanged(SimNode node, Name name) {
        if (node.isHonest()
                && (name.kind().equals("proofs") || (name.kind().equals("chain") && node.isIn(Layer.ORDERING)))
                && !node.disk().files().durable().containsKey(name)
                && !node.disk().files().durable().containsKey(name.aside(0))) {
            Violation.unless(
                    world.epoch().history().stream()
                            .anyMatch(epoch -> epoch.terms().pruning().prunes()),
                    () -> node + " deleted " + name + ", although no charter prunes");
            Violation.unless(
                    !node.isIn(Layer.STORAGE)
                            || node.disk().files().durable().containsKey(new Name("manifests", name.number())),
                    () -> node + " deleted " + name + " before it had the manifests");
            prunedVolumes = Math.max(prunedVolumes, name.number() + 1);
            rebuildFirst(prunedVolumes);
        }
    }

    /** An orderer's floor also deletes the blocks that it has not filed. */
    @Override
    public void madeDurable(SimNode node, Writes writes) {
        if (node.isHonest()
                && node.isIn(Layer.ORDERING)
                && node.monitor().metric(NodeStatus.OLDEST_HEIGHT)
                        > world.genesis().volumes().firstHeight(prunedVolumes)) {
            prunedVolumes = world.genesis().volumes().of(node.monitor().metric(NodeStatus.OLDEST_HEIGHT));
            rebuildFirst(prunedVolumes);
        }
    }

    @Override
    public void diskReplaced(SimNode node) {
        if (node.isIn(Layer.STORAGE)) {
            rebuildFirst(prunedVolumes);
        }
    }

    /** Rebuilds the blocks and batches of the first so many volumes, and compares them with the chain. Rot is not held against a file. */
    public void rebuildFirst(long volumes) {
        for (long volume = 0; volume < volumes; volume++) {
            long number = volume;
            Map<SimNode, List<SimFiles.Contents>> known = sources.get(volume);
            if (known == null
                    || !known.entrySet().stream()
                            .allMatch(source -> counts(source.getKey())
                                    && filesOf(source.getKey(), number).equals(source.getValue()))) {
                rebuild(volume);
            }
        }
    }

    private void rebuild(long volume) {
        var used = new LinkedHashMap<SimNode, List<SimFiles.Contents>>();
        var bySeat = new TreeMap<Integer, ManifestedVolume>();
        for (SimProcess process : world.processes()) {
            if (process instanceof SimNode node
                    && counts(node)
                    && filesOf(node, volume).size() == 2
                    && bySeat.size() < code.piecesNeeded()) {
                List<SimFiles.Contents> files = filesOf(node, volume);
                var parsed = ManifestedVolume.of(
                        files.getFirst().bytes().array(),
                        files.getLast().bytes().array(),
                        code.piecesNeeded());
                bySeat.put(parsed.seat(), parsed);
                used.put(node, files);
            }
        }
        Violation.unless(
                bySeat.size() == code.piecesNeeded(),
                () -> "only the honest seats " + bySeat.keySet() + " have the pack and manifests of volume " + volume);
        Volumes volumes = world.genesis().volumes();
        long above = volumes.lastHeight(volume) + 1;
        for (int stripe = 0; above > volumes.firstHeight(volume); stripe++) {
            var shards = new TreeMap<Integer, ManifestedVolume.StripeShard>();
            for (ManifestedVolume each : bySeat.values()) {
                shards.put(each.seat(), each.stripes().get(stripe));
            }
            above = rebuild(shards, above);
        }
        sources.put(volume, used);
    }

    /** Returns the stripe's first height. */
    private long rebuild(SortedMap<Integer, ManifestedVolume.StripeShard> shards, long above) {
        ManifestedVolume.StripeShard any = shards.firstEntry().getValue();
        Violation.unless(
                shards.values().stream()
                        .allMatch(shard -> shard.matches() && shard.manifest().equals(any.manifest())),
                () -> "honest holders' shards and manifests disagree at height " + any.firstHeight());
        List<Block> blocks =
                LongStream.range(any.firstHeight(), above).mapToObj(chain).toList();
        Violation.unless(
                Arrays.equals(
                        decode(shards, 0, any.blocksBytes(), seat -> seat),
                        new LayoutWriter().each(blocks).toArray()),
                () -> "the packs give false blocks from height " + any.firstHeight());
        int offset = pieces.pieceLength(any.blocksBytes());
        for (Block block : blocks) {
            for (BatchHeader header : block.batches()) {
                Violation.unless(
                        any.oddOffsets().contains(offset)
                                ? isVoid(block, header, shards.values())
                                : code.encode(decode(
                                                shards,
                                                offset,
                                                header.length(),
                                                seat -> code.pieceOf(seat, header.id())))
                                        .root()
                                        .equals(header.root()),
                        () -> "the packs have lost " + header);
                offset += code.pieceLength(header);
            }
        }
        return any.firstHeight();
    }

    /** Whether the block, or the pieces that are kept with the manifests, show that the batch runs as if it were empty. */
    private boolean isVoid(Block block, BatchHeader header, Collection<ManifestedVolume.StripeShard> shards) {
        if (!header.mayBeOrderedAt(block.header().timeMillis())
                || !world.verifier()
                        .at(block.header().epoch())
                        .storage()
                        .certificate(block.certificate())
                        .holds()) {
            return true;
        }
        var proven = new TreeMap<Integer, Piece>();
        shards.stream()
                .flatMap(shard -> shard.oddPieces().getOrDefault(header.id(), List.of()).stream())
                .filter(piece -> code.belongs(header, piece))
                .forEach(piece -> proven.put(piece.index(), piece));
        return proven.size() >= code.piecesNeeded()
                && code.rebuild(
                                header,
                                proven.values().stream()
                                        .limit(code.piecesNeeded())
                                        .toList())
                        .isEmpty();
    }

    private byte[] decode(
            SortedMap<Integer, ManifestedVolume.StripeShard> shards,
            int offset,
            int length,
            IntUnaryOperator pieceOfSeat) {
        return pieces.decode(
                shards.keySet().stream().mapToInt(pieceOfSeat::applyAsInt).toArray(),
                shards.values().stream()
                        .map(shard ->
                                Arrays.copyOfRange(shard.shard().array(), offset, offset + pieces.pieceLength(length)))
                        .toArray(byte[][]::new),
                length);
    }

    /** The operator of a leaver that has retired may delete its data at any moment. */
    private static boolean counts(SimNode node) {
        return node.isIn(Layer.STORAGE) && node.isHonest() && node.role() != Role.RETIRED;
    }

    private static List<SimFiles.Contents> filesOf(SimNode node, long volume) {
        return Stream.of("packs", "manifests")
                .flatMap(kind -> Stream.ofNullable(node.disk().files().durable().get(new Name(kind, volume))))
                .toList();
    }
}
