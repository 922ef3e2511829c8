package granary.testbed.sim.check;

import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.erasure.ReedSolomon;
import granary.protocol.genesis.Volumes;
import granary.protocol.port.ImmutableFiles.Name;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimFiles;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.Violation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the storage nodes' packs from their synced bytes alone, by the layout in {@code docs/formats.md} and with none of that
 * layer's code. An honest node publishes a pack only of a volume of the one chain, with its own share of every block.
 */
public final class PackedHistory implements Observer {
    private static final String PACK = "packs";
    private static final String PROOFS = "proofs";
    private static final String MANIFESTS = "manifests";

    /** A stripe's lowest height, and a seat's piece of its blocks, which have so many bytes. */
    private record BlocksPiece(long firstHeight, int bytes, Bytes piece) {}

    private record Pack(BlockHeader last, List<BlocksPiece> stripes, Map<Hash, List<Piece>> pieces) {}

    private record Parsed(Bytes packBytes, Bytes proofsBytes, Pack pack) {}

    private final SimWorld world;
    private final OneChain chain;
    private final DispersedBatches dispersed;
    private final Volumes volumes;
    private final BatchCode code;
    private final ReedSolomon blocksCode;
    private final Map<SimNode, Map<Long, Parsed>> parsed = new HashMap<>();

    PackedHistory(SimWorld world, OneChain chain, DispersedBatches dispersed) {
        this.dispersed = dispersed;
        this.world = world;
        this.chain = chain;
        volumes = world.genesis().volumes();
        code = world.verifier().batches().code();
        blocksCode =
                new ReedSolomon(code.piecesNeeded(), world.genesis().storage().size());
    }

    @Override
    public void fileChanged(SimNode node, Name name) {
        if (node.isHonest() && name.kind().equals(PACK)) {
            Violation.unless(node.disk().files().durable().containsKey(name), () -> node + " deleted " + name);
            packOf(node, name.number()).ifPresent(pack -> checkBlocks(node, name.number(), pack));
        }
    }

    /**
     * Rebuilds the blocks and batches of the first so many volumes from these nodes' files, as if all else were lost, and compares
     * them with the chain. It returns how many batches it has rebuilt.
     */
    public int rebuildFrom(List<SimNode> justEnough, long count) {
        int[] seats = justEnough.stream().mapToInt(node -> node.id().index()).toArray();
        BlockHeader previous = BlockHeader.first(world.genesis());
        int batches = 0;
        for (long volume : LongStream.range(0, count).toArray()) {
            List<Pack> packs = justEnough.stream()
                    .map(node -> packOf(node, volume)
                            .orElseThrow(() -> new Violation(node + " has no sound files of volume " + volume)))
                    .toList();
            for (int stripe : IntStream.range(0, packs.getFirst().stripes().size())
                    .boxed()
                    .toList()
                    .reversed()) {
                byte[][] pieces = packs.stream()
                        .map(pack -> pack.stripes().get(stripe).piece().array())
                        .toArray(byte[][]::new);
                var blocks = new LayoutReader(blocksCode.decode(
                        seats, pieces, packs.getFirst().stripes().get(stripe).bytes()));
                while (blocks.remaining() > 0) {
                    Block block = Block.read(blocks);
                    Violation.unless(
                            block.header().follows(previous) && block.equals(chain.block(block.height())),
                            () -> "the packs give a false block " + block.height());
                    previous = block.header();
                    block.batches().forEach(header -> checkBatch(header, packs));
                    batches += block.batches().size();
                }
            }
        }
        Violation.unless(previous.height() == volumes.lastHeight(count - 1), () -> "the packs end too early");
        return batches;
    }

    /** Whether the node has sound files of the first so many volumes of the chain. */
    public boolean hasPacked(SimNode node, long count) {
        return LongStream.range(0, count)
                .allMatch(volume -> packOf(node, volume)
                        .filter(pack -> chain.has(pack.last()))
                        .isPresent());
    }

    /** Whether the node's files of the volume with this height have a true piece of the batch, rot aside. */
    boolean holds(SimNode node, BatchHeader header, long height, boolean mustBeOwn) {
        Hash batch = header.id();
        return parse(node, volumes.of(height)).stream()
                .flatMap(pack -> pack.pieces().getOrDefault(batch, List.of()).stream())
                .anyMatch(piece -> code.belongs(header, piece)
                        && (!mustBeOwn
                                || piece.index() == code.pieceOf(node.id().index(), batch)));
    }

    /** Whether neither file of the volume with this height has rotted. */
    boolean isSound(SimNode node, long height) {
        return packOf(node, volumes.of(height)).isPresent();
    }

    private void checkBatch(BatchHeader header, List<Pack> packs) {
        long distinct = packs.stream()
                .flatMap(pack -> pack.pieces().getOrDefault(header.id(), List.of()).stream())
                .filter(piece -> code.belongs(header, piece))
                .map(Piece::index)
                .distinct()
                .count();
        Violation.unless(
                distinct >= code.piecesNeeded(), () -> "the packs have only " + distinct + " true pieces of " + header);
    }

    private void checkBlocks(SimNode node, long volume, Pack pack) {
        long above = volumes.lastHeight(volume) + 1;
        if (chain.mayFork()) {
            return;
        }
        for (BlocksPiece stripe : pack.stripes()) {
            byte[] blocks = new LayoutWriter()
                    .each(LongStream.range(stripe.firstHeight(), above)
                            .mapToObj(chain::block)
                            .toList())
                    .toArray();
            Violation.unless(
                    Arrays.equals(
                            blocksCode.encode(blocks)[node.id().index()],
                            stripe.piece().array()),
                    () -> node + " has packed false blocks in volume " + volume);
            above = stripe.firstHeight();
        }
        Violation.unless(
                above == volumes.firstHeight(volume)
                        && pack.last()
                                .equals(chain.block(volumes.lastHeight(volume)).header()),
                () -> node + " has packed other heights than those of volume " + volume);
    }

    private Optional<Pack> packOf(SimNode node, long volume) {
        return parse(node, volume)
                .filter(_ -> Stream.of(PACK, kindOfProofs(node, volume))
                        .allMatch(kind -> Objects.requireNonNull(file(node, kind, volume))
                                .rotten()
                                .isEmpty()));
    }

    private Optional<Pack> parse(SimNode node, long volume) {
        SimFiles.Contents pack = file(node, PACK, volume);
        String kind = kindOfProofs(node, volume);
        SimFiles.Contents proofs = file(node, kind, volume);
        if (pack == null || proofs == null) {
            return Optional.empty();
        }
        return Optional.of(parsed.computeIfAbsent(node, _ -> new HashMap<>())
                .compute(
                        volume,
                        (_, known) -> known != null
                                        && known.packBytes().equals(pack.bytes())
                                        && known.proofsBytes().equals(proofs.bytes())
                                ? known
                                : new Parsed(
                                        pack.bytes(),
                                        proofs.bytes(),
                                        kind.equals(PROOFS)
                                                ? parse(
                                                        pack.bytes().array(),
                                                        proofs.bytes().array())
                                                : withPaths(
                                                        node,
                                                        ManifestedVolume.of(
                                                                pack.bytes().array(),
                                                                proofs.bytes().array(),
                                                                code.piecesNeeded()))))
                .pack());
    }

    private Pack parse(byte[] pack, byte[] proofs) {
        int headBytes = new LayoutReader(proofs, proofs.length - 4, 4).i32();
        var head = new LayoutReader(proofs, proofs.length - 4 - headBytes, headBytes);
        head.skip(1 + Hash.BYTES);
        int seat = head.u16();
        head.skip(Long.BYTES);
        BlockHeader last = head.each(2, BlockHeader::read).getLast();
        var shards = new LayoutReader(pack);
        var records = new LayoutReader(proofs);
        var stripes = new ArrayList<BlocksPiece>();
        var pieces = new HashMap<Hash, List<Piece>>();
        for (int left = head.i32(); left > 0; left--) {
            long firstHeight = head.i64();
            int blocksBytes = head.i32();
            head.skip(4 + Hash.BYTES);
            int batches = head.i32();
            head.skip(4 + 2 * Long.BYTES);
            stripes.add(new BlocksPiece(
                    firstHeight, blocksBytes, Bytes.wrap(shards.raw(blocksCode.pieceLength(blocksBytes)))));
            records.skip(24 * batches);
            for (; batches > 0; batches--) {
                BatchHeader header = BatchHeader.read(records);
                var data = Bytes.wrap(shards.raw(code.pieceLength(header)));
                List<Piece> found = pieces.computeIfAbsent(header.id(), _ -> new ArrayList<>());
                if (records.flag()) {
                    records.skip(4);
                    found.add(new Piece(code.pieceOf(seat, header.id()), data, MerklePath.read(records)));
                } else {
                    found.addAll(records.each(records.u8(), Piece::read));
                }
            }
        }
        return new Pack(last, stripes, pieces);
    }

    /** A piece whose path has been pruned counts if it is the one that was dispersed. */
    private Pack withPaths(SimNode node, ManifestedVolume volume) {
        var stripes = new ArrayList<BlocksPiece>();
        var pieces = new HashMap<Hash, List<Piece>>();
        long above = volume.last().height() + 1;
        for (ManifestedVolume.StripeShard stripe : volume.stripes()) {
            var shard = new LayoutReader(stripe.shard().array());
            stripes.add(new BlocksPiece(
                    stripe.firstHeight(),
                    stripe.blocksBytes(),
                    Bytes.wrap(shard.raw(blocksCode.pieceLength(stripe.blocksBytes())))));
            pieces.putAll(stripe.oddPieces());
            for (long height = stripe.firstHeight(); height < above && isKept(height, volume.last()); height++) {
                for (BatchHeader header : chain.block(height).batches()) {
                    var data = Bytes.wrap(shard.raw(code.pieceLength(header)));
                    pieces.computeIfAbsent(
                            header.id(),
                            batch -> Stream.ofNullable(dispersed.pieceFor(node.id(), batch))
                                    .filter(truth -> truth.data().equals(data))
                                    .toList());
                }
            }
            above = stripe.firstHeight();
        }
        return new Pack(volume.last(), stripes, pieces);
    }

    /** Whether the chain has a block at this height that no recovery has put in the place of one below that last block. */
    private boolean isKept(long height, BlockHeader last) {
        return height <= chain.tip().height() && chain.header(height).epoch() <= last.epoch();
    }

    private static String kindOfProofs(SimNode node, long volume) {
        return file(node, PROOFS, volume) == null ? MANIFESTS : PROOFS;
    }

    private static SimFiles.@Nullable Contents file(SimNode node, String kind, long volume) {
        return node.disk().files().durable().get(new Name(kind, volume));
    }
}
