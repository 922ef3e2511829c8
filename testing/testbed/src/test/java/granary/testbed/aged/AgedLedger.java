package granary.testbed.aged;

import granary.execution.chain.ClosedLog;
import granary.execution.chain.LogGap;
import granary.execution.chain.LogState;
import granary.execution.chain.LogTable;
import granary.localnet.LocalNetwork;
import granary.localnet.NetworkPlan;
import granary.member.ceremony.NetworkTerms;
import granary.ordering.chain.OrderingTable;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.DiskHeader;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.Writes;
import granary.protocol.register.AccountsFile;
import granary.protocol.rows.ClosedChain;
import granary.protocol.rows.FileCatalogue;
import granary.protocol.rows.RowFileWriter;
import granary.protocol.rows.VolumeLayout;
import granary.protocol.verify.Verifier;
import granary.runtime.disk.BlockingStore;
import granary.runtime.disk.DataFolder;
import granary.runtime.disk.UnsyncedFiles;
import granary.storage.pack.GeneratedPack;
import granary.storage.pack.Packs;
import granary.testbed.refill.OrdererDisk;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Founds a stopped local network whose nodes already have a long history in their files. {@code scripts/measure-age} runs it. */
public final class AgedLedger {
    private static final int ACCOUNTS = 100_000;
    private static final int BLOCKS_AT_ONCE = 8192;

    /** Empty blocks that stay in the databases. They are enough for an executor's checkpoint to pass the last volume. */
    private static final int RECENT_BLOCKS = 130;

    private record Made(Block block, VoteCertificate finalization, BlockMaker.Contents contents) {}

    private final LocalNetwork network;
    private final Genesis genesis;
    private final BlockMaker maker;
    private final GeneratedExecutor executor;
    private final ImmutableFiles orderersFiles;
    private final ImmutableFiles executorsFiles;
    private final List<Packs> holders;
    private final Writes listedChain = new Writes();
    private BlockHeader head;

    private AgedLedger(LocalNetwork network) {
        this.network = network;
        genesis = network.genesis();
        maker = new BlockMaker(network);
        head = BlockHeader.first(genesis);
        orderersFiles = filesOf(genesis.ordering().nodes());
        executorsFiles = filesOf(genesis.execution().nodes());
        holders = genesis.storage().nodes().stream()
                .map(holder -> new Packs(identityOf(holder), filesOf(List.of(holder))))
                .toList();
        executor = new GeneratedExecutor(
                identityOf(genesis.execution().nodes().getFirst()),
                AccountsFile.readBeside(genesis, network.genesisFile()),
                executorsFiles);
    }

    /** Takes a folder, SMALL or FULL, the number of volumes, the blocks in each, the transfers in a block, and the milliseconds between blocks. */
    public static void main(String[] words) {
        generate(
                Path.of(words[0]),
                NetworkPlan.Size.valueOf(words[1]),
                Integer.parseInt(words[2]),
                Integer.parseInt(words[3]),
                Integer.parseInt(words[4]),
                Long.parseLong(words[5]));
    }

    private static void generate(
            Path folder, NetworkPlan.Size size, int volumes, int volumeBlocks, int transfers, long gapMillis) {
        NetworkTerms usual = NetworkTerms.STANDARD;
        var terms = new NetworkTerms(
                usual.capacity(),
                usual.dispersers(),
                usual.tickMillis(),
                usual.delayMillis(),
                volumeBlocks,
                usual.pruning());
        var plan = new NetworkPlan(size, ACCOUNTS, 1_000_000_000_000L, NetworkPlan.Signing.SHARED, true, terms);
        Instant founded =
                Instant.now().minusMillis(gapMillis * volumes * volumeBlocks).minusSeconds(RECENT_BLOCKS);
        try (LocalNetwork network = LocalNetwork.create(folder, plan, founded)) {
            if (size == NetworkPlan.Size.FULL) {
                network.allowByzantineNodes();
            }
            var ledger = new AgedLedger(network);
            ledger.addVolumes(volumes, transfers, gapMillis);
            ledger.writeDatabases();
        }
    }

    private void addVolumes(int volumes, int transfers, long gapMillis) {
        int volumeBlocks = genesis.volumes().blocks();
        int atOnce = BLOCKS_AT_ONCE / volumeBlocks;
        CompletableFuture<Void> executed = CompletableFuture.completedFuture(null);
        for (int done = 0; done < volumes; done += atOnce) {
            List<Made> next = nextBlocks(Math.min(atOnce, volumes - done) * volumeBlocks, transfers, gapMillis);
            executed.join();
            executed = CompletableFuture.runAsync(() -> execute(next), Thread.ofPlatform()::start);
            next.stream().gather(Gatherers.windowFixed(volumeBlocks)).toList().parallelStream()
                    .forEach(this::writeVolume);
        }
        executed.join();
        IntStream.range(0, volumes)
                .forEach(volume ->
                        FileCatalogue.FILED.add(listedChain, new ImmutableFiles.Name(ClosedChain.KIND, volume)));
    }

    private List<Made> nextBlocks(int count, int transfers, long gapMillis) {
        long lastMillis = head.timeMillis();
        List<BlockMaker.Contents> contents = IntStream.rangeClosed(1, count)
                .parallel()
                .mapToObj(after -> maker.contents(lastMillis + after * gapMillis, transfers))
                .toList();
        var blocks = new ArrayList<Block>();
        for (BlockMaker.Contents each : contents) {
            blocks.add(Block.after(head, head.view() + 1, each.timeMillis(), each.certificate(), Reservations.FULL));
            head = blocks.getLast().header();
        }
        return IntStream.range(0, count)
                .parallel()
                .mapToObj(at -> new Made(blocks.get(at), maker.finalization(blocks.get(at)), contents.get(at)))
                .toList();
    }

    private void execute(List<Made> blocks) {
        blocks.forEach(made -> executor.run(made.block, made.finalization, made.contents.batches()));
        executor.fileClosedVolumes();
    }

    private void writeVolume(List<Made> all) {
        List<Block> blocks = all.stream().map(Made::block).toList();
        long volume = genesis.volumes().of(blocks.getFirst().height());
        VolumeLayout ofOrderers = ClosedChain.layout(
                genesis.network(),
                genesis.volumes(),
                OrderingTable.FINAL_BLOCKS.key()[0],
                OrderingTable.FINALIZATIONS.key()[0]);
        writeChain(orderersFiles, ofOrderers, volume, all);
        writeChain(executorsFiles, ClosedLog.layout(genesis), volume, all);
        var pieces = new HashMap<BatchHeader, List<Piece>>();
        all.forEach(made -> pieces.putAll(made.contents.pieces()));
        holders.parallelStream().forEach(packs -> GeneratedPack.write(packs, volume, blocks, pieces));
    }

    private static void writeChain(ImmutableFiles files, VolumeLayout layout, long volume, List<Made> all) {
        ImmutableFiles.Draft draft = files.create(layout.nameOf(volume));
        var writer = new RowFileWriter(draft);
        all.forEach(made -> writer.add(keyOf(layout.tables().getFirst(), made), made.block.encode()));
        all.forEach(made -> writer.add(keyOf(layout.tables().getLast(), made), made.finalization.encode()));
        writer.finish(layout.label());
        draft.publish();
    }

    private void writeDatabases() {
        List<Made> recent = nextBlocks(RECENT_BLOCKS, 0, 1000);
        execute(recent);
        Writes ofOrderers = new Writes().append(listedChain);
        Writes ofExecutors = executor.database().append(listedChain);
        for (Made made : recent) {
            OrdererDisk.putFinal(ofOrderers, made.block, made.finalization);
            ofExecutors.put(LogTable.BLOCKS.key(made.block.height()), made.block.encode());
            ofExecutors.put(LogTable.FINALIZATIONS.key(made.block.height()), made.finalization.encode());
        }
        OrdererDisk.putTip(ofOrderers, recent.getLast().finalization);
        ofExecutors.put(
                LogTable.STATE.key(),
                new LogState(head, head.height(), new LogGap(1, 0, Hash.ZERO), LogState.Standing.INTACT).encode());
        store(Layer.ORDERING, ofOrderers);
        store(Layer.EXECUTION, ofExecutors);
    }

    private void store(Layer layer, Writes rows) {
        genesis.committee(layer).nodes().parallelStream().forEach(node -> {
            try (DataFolder folder = DataFolder.hold(network.dataDir(node), layer);
                    BlockingStore store = folder.open()) {
                store.apply(List.of(rows, DiskHeader.of(genesis, node)), true);
                store.compact();
            }
        });
    }

    private static byte[] keyOf(int table, Made made) {
        return new LayoutWriter().u8(table).i64(made.block.height()).toArray();
    }

    private ImmutableFiles filesOf(List<NodeId> nodes) {
        return new UnsyncedFiles(nodes.stream().map(network::dataDir).toList());
    }

    private NodeIdentity identityOf(NodeId node) {
        return new NodeIdentity(node, network.keys().node(node), new Verifier(genesis, Ed25519.SCHEME));
    }
}
