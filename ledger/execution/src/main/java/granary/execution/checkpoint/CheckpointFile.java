package granary.execution.checkpoint;

import static java.util.Objects.requireNonNull;

import granary.execution.ledger.Ledger;
import granary.execution.ledger.dedup.IdWindow;
import granary.execution.ledger.dedup.KeyedHash;
import granary.execution.ledger.history.LedgerHead;
import granary.execution.ledger.history.PackedResults;
import granary.execution.ledger.keys.KeyLogMerge;
import granary.execution.ledger.keys.KeyWindow;
import granary.execution.ledger.register.LeafPatches;
import granary.execution.ledger.register.LeafStore;
import granary.execution.ledger.register.Register;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Epoch;
import granary.protocol.keys.log.KeyLogPage;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.register.KeyLogHead;
import granary.protocol.register.ProvenRecords;
import granary.protocol.rows.RowFile;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads a checkpoint file, which is a file of rows with one for each part. It is used by one task at a time. */
public final class CheckpointFile implements AutoCloseable {
    public static final String KIND = "checkpoints";

    /** The row in which an auditor says what its own checkpoint rests on. It comes after every part. */
    static final int NOTE = -1;

    private final RowFile rows;

    /** Takes over the reader. A missing file, or another network's, has no parts. */
    public CheckpointFile(ImmutableFiles.@Nullable Reader file, Hash network) {
        rows = RowFile.of(file, network);
    }

    public static ImmutableFiles.Name nameAt(long height) {
        return new ImmutableFiles.Name(KIND, height);
    }

    /** Decodes part 0. */
    public static LedgerHead decodeHead(byte[] part) {
        LedgerHead head = LayoutReader.decode(part, LedgerHead::read);
        MalformedException.require(
                head.height() > 0
                        && head.history().size() == head.height()
                        && head.history().root().equals(head.state().historyRoot()),
                "the head does not hold together");
        return head;
    }

    static byte[] keyOf(int part) {
        return new LayoutWriter(Integer.BYTES).i32(part).toArray();
    }

    /** Returns nothing if the part is missing or damaged. */
    public Optional<byte[]> part(int number) {
        return Optional.ofNullable(rows.frameAt(keyOf(number)).get(keyOf(number)));
    }

    public Optional<byte[]> note() {
        return part(NOTE);
    }

    /** Like {@link #load}, this throws {@link MalformedException} if the file is damaged or does not hold together. */
    public LedgerHead head() {
        return decodeHead(require(0));
    }

    /** Verifies every part against the head, shows it to the observer, and builds the ledger. */
    public Ledger load(Epoch epoch, long layoutSeed, Consumer<CheckpointPart> observer) {
        LedgerHead head = head();
        var leaves = new LeafStore();
        var ids = new IdWindow(epoch.timing(), new KeyedHash(layoutSeed), head.timeMillis());
        var pagesByLog = new TreeMap<Integer, Deque<Integer>>();
        for (var walk = new CheckpointWalk(epoch.timing(), head); !walk.isDone(); ) {
            CheckpointWalk.Checked checked = walk.next().check().apply(require(walk.number()));
            switch (checked.part()) {
                case CheckpointPart.Leaves(ProvenRecords page) -> leaves.apply(LeafPatches.of(page));
                case CheckpointPart.Results(List<PackedResults> blocks) ->
                    blocks.forEach(results -> results.forEach(ids::add));
                case CheckpointPart.Uses uses ->
                    pagesByLog
                            .computeIfAbsent(uses.log().number(), _ -> new ArrayDeque<>())
                            .addFirst(walk.number());
                case CheckpointPart.Records _ -> {}
            }
            observer.accept(checked.part());
            walk.advance(checked);
        }
        var register = new Register(leaves, head.state().records(), new KeyedHash(layoutSeed));
        var keys = new KeyWindow(epoch, new KeyedHash(layoutSeed));
        var merge = new KeyLogMerge();
        for (KeyLogHead log : register.keyLogHeads()) {
            merge.add(
                    log.key(),
                    requireNonNull(pagesByLog.get(log.key().number())).stream()
                            .map(part -> LayoutReader.decode(require(part), KeyLogPage::read)
                                    .uses()
                                    .timedKeys())
                            .iterator());
        }
        merge.fill(keys, head.timeMillis() - epoch.timing().idWindowMillis());
        return new Ledger(epoch, head, register, ids, keys);
    }

    @Override
    public void close() {
        rows.close();
    }

    private byte[] require(int number) {
        return part(number).orElseThrow(() -> new MalformedException("part " + number + " is damaged or missing"));
    }
}
