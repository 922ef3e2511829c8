package granary.execution.serve;

import granary.execution.archive.ArchiveGap;
import granary.execution.archive.ArchiveReader;
import granary.execution.archive.IdIndex;
import granary.execution.archive.StoredBlocks;
import granary.execution.ledger.dedup.IdStatus;
import granary.execution.ledger.history.ResultLocation;
import granary.execution.ledger.history.ResultTree;
import granary.execution.ledger.history.SealedHead;
import granary.protocol.crypto.MerklePath;
import granary.protocol.message.ClientMessage;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.state.Absence;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.Displacement;
import granary.protocol.state.ProvenBlock;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;

/**
 * A background task that answers one client's slow outcome queries: it searches the disk for old ids, proves old
 * results, and signs claims that a transaction has no result. It stops at a cost limit, and returns the unfinished
 * work.
 */
record OutcomeLookupTask(
        List<TransactionKey> unsearched,
        SortedMap<Long, List<Integer>> unproven,
        List<TransactionKey> absent,
        List<TransactionKey> displaced,
        SealedHead sealed,
        ArchiveGap gap,
        long ranHeight) {
    /** The old ids that one task looks for on the disk. */
    private static final int MAX_SEARCHES = 64;
    /** The old blocks whose results one task proves. */
    private static final int MAX_BLOCKS = 8;
    /** The absences, and the displacements, that one task signs. */
    private static final int MAX_SIGNATURES = 256;

    /** Searching stops after this cost, and so does proving. One more block, of up to 7 MB, may take either beyond it. */
    private static final long ENOUGH_BYTES = 4 << 20;

    /** These are the costs of hashing a result into its tree, of sending its proof, and of signing, in bytes read. */
    private static final int HASHING_BYTES = 128;

    /** What sending one proof is charged. */
    private static final int PROOF_BYTES = 1024;
    /** What one signature is charged. */
    private static final int SIGNATURE_BYTES = 4096;

    record Found(TransactionKey key, IdStatus idStatus) {}

    record Done(
            List<Found> found,
            List<ClientMessage> answers,
            List<TransactionKey> unsearched,
            List<TransactionKey> inGap,
            List<ResultLocation> unproven) {
        static Done nothing() {
            return new Done(
                    new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        }
    }

    static OutcomeLookupTask takeFrom(ConnectionWatches watcher, ReadView readView, SealedHead sealed, ArchiveGap gap) {
        long lastOnDiskOnly = Math.min(sealed.height(), readView.firstRecentHeight() - 1);
        return new OutcomeLookupTask(
                ConnectionWatches.take(watcher.unsearched, MAX_SEARCHES),
                watcher.takeDue(0, lastOnDiskOnly, MAX_BLOCKS),
                ConnectionWatches.take(watcher.absent, MAX_SIGNATURES),
                ConnectionWatches.take(watcher.displaced, MAX_SEARCHES),
                sealed,
                gap,
                readView.ledger().head().height());
    }

    boolean isEmpty() {
        return unsearched.isEmpty() && unproven.isEmpty() && absent.isEmpty() && displaced.isEmpty();
    }

    Done run(NodeIdentity identity, ArchiveReader reader, IdIndex index) {
        Done done = Done.nothing();
        for (TransactionKey key : unsearched) {
            if (reader.costBytes() < ENOUGH_BYTES) {
                index.statusOf(reader, key, gap, ranHeight)
                        .ifPresentOrElse(
                                idStatus -> done.found.add(new Found(key, idStatus)), () -> done.inGap.add(key));
            } else {
                done.unsearched.add(key);
            }
        }
        long enoughBytes = reader.costBytes() + ENOUGH_BYTES;
        var proven = new ArrayList<ClientMessage.BlockResults>();
        // A result that has been pruned since it was found is left to the client's next request.
        unproven.tailMap(gap.heldFrom()).forEach((height, positions) -> {
            if (reader.costBytes() < enoughBytes) {
                proven.add(prove(reader, height, positions));
            } else {
                positions.forEach(position -> done.unproven.add(new ResultLocation(height, position)));
            }
        });
        if (!proven.isEmpty()) {
            done.answers.add(new ClientMessage.Outcomes(sealed.seal(), proven));
        }
        reader.charge((long) (absent.size() + displaced.size()) * SIGNATURE_BYTES);
        absent.forEach(key -> done.answers.add(new ClientMessage.Absent(identity.signed(new Absence(key)))));
        displaced.forEach(key -> done.answers.add(new ClientMessage.Displaced(identity.signed(new Displacement(key)))));
        return done;
    }

    private ClientMessage.BlockResults prove(ArchiveReader reader, long height, List<Integer> positions) {
        StoredBlocks blocks = reader.blocks();
        BlockRecord record = blocks.record(height);
        var tree = new ResultTree(reader.resultsAt(height));
        reader.charge((long) record.results() * HASHING_BYTES + (long) positions.size() * PROOF_BYTES);
        if (!tree.root().equals(record.resultsRoot())) {
            throw new UnreadableDataException("the results of height " + height + " do not match their root");
        }
        MerklePath path = sealed.head().history().path(height, blocks::subtree);
        return new ClientMessage.BlockResults(new ProvenBlock(record, path), tree.proveEach(positions));
    }
}
