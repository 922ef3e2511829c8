package granary.cli.operate;

import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.ExitCode;
import granary.cli.terminal.UserFiles;
import granary.execution.archive.GivenUpBlocks;
import granary.execution.ledger.history.PackedResults;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.genesis.Layer;
import granary.protocol.port.DiskHeader;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.Result;
import granary.protocol.verify.Verifier;
import granary.runtime.DirectorySource;
import granary.runtime.NodeFiles;
import granary.runtime.SetupException;
import granary.runtime.disk.DiskFailedException;
import granary.runtime.disk.ReadOnlyDisk;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code recovery given-up} command lists the results that only a halted executor still has. */
@Command(
        name = "given-up",
        description = "A stopped executor's owner: list the transactions that it ran and a forced recovery gave up.")
final class GivenUpCommand extends BaseCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FOLDER|NODE", description = NodeData.NAMING + " Data alone needs your --dir too.")
    String target;

    @Option(
            names = "--out",
            required = true,
            paramLabel = "FILE",
            description = "The CSV file to send to every member.")
    Path out;

    @Override
    public Integer call() {
        UserFiles.requireWritable(out);
        NodeData node = NodeData.named(target, common);
        Verifier verifier = node.files()
                .map(NodeFiles::directory)
                .orElseGet(this::membersDirectory)
                .directory()
                .verifier();
        try (var disk = ReadOnlyDisk.open(node.database())) {
            if (DiskHeader.ownerOf(disk)
                    .filter(owner -> owner.node().layer() == Layer.EXECUTION
                            && owner.network().equals(verifier.genesis().network()))
                    .isEmpty()) {
                throw new SetupException(target + " is not the data of an executor of this ledger");
            }
            GivenUpBlocks.on(disk, verifier).ifPresentOrElse(this::list, () -> sayNone(verifier));
            return ExitCode.DONE;
        } catch (DiskFailedException e) {
            throw new SetupException(String.valueOf(e.getMessage()), e);
        }
    }

    private DirectorySource membersDirectory() {
        Path genesis = common.dir().resolve("genesis.json");
        return DirectorySource.besideGenesis(GenesisFile.readAgreed(genesis), genesis);
    }

    private void sayNone(Verifier verifier) {
        long epoch = verifier.epoch().number();
        common.print(
                new TreeMap<>(Map.of("epoch", epoch, "transactions", 0)),
                "This executor holds no block that was given up, as far as epoch %d, the last that is known here. No file was written."
                        .formatted(epoch));
    }

    private void list(GivenUpBlocks lost) {
        UserFiles.writeOrFail(out, file -> write(lost, file));
        long transactions = lost.records().mapToLong(BlockRecord::results).sum();
        common.print(
                new TreeMap<>(
                        Map.of("epoch", lost.epoch(), "from_height", lost.firstHeight(), "transactions", transactions)),
                ("The recovery that began epoch %d gave up %,d transactions that this executor ran, from height %d on. Send %s to every member.\n"
                                + "Some may have run again since, so repeat each with its own payment key or id.")
                        .formatted(lost.epoch(), transactions, lost.firstHeight(), out));
    }

    private static void write(GivenUpBlocks lost, Writer file) throws IOException {
        file.write("height,position,time,origin,id,body_hash,outcome\n");
        for (Iterator<BlockRecord> blocks = lost.records().iterator(); blocks.hasNext(); ) {
            BlockRecord block = blocks.next();
            PackedResults results = lost.resultsOf(block);
            for (int position = 0; position < results.count(); position++) {
                Result result = results.get(position);
                file.write("%d,%d,%s,%d,%s,%s,%s\n"
                        .formatted(
                                block.height(),
                                position,
                                Instant.ofEpochMilli(block.timeMillis()),
                                result.key().origin(),
                                result.key().id(),
                                result.key().bodyHash(),
                                result.outcome()));
            }
        }
    }
}
