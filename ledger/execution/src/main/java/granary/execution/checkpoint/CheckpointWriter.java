package granary.execution.checkpoint;

import granary.execution.ledger.history.LedgerHead;
import granary.protocol.crypto.Hash;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.rows.RowFileWriter;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/** Writes a checkpoint file from verified parts, and reads it back before it is published. It is used by one task at a time. */
public final class CheckpointWriter {
    private final ImmutableFiles.Draft draft;
    private final Hash network;
    private final RowFileWriter rows;
    private final CRC32C written = new CRC32C();
    private int parts;

    public CheckpointWriter(ImmutableFiles.Draft draft, Hash network, LedgerHead head) {
        this.draft = draft;
        this.network = network;
        rows = new RowFileWriter(draft);
        add(head.encode());
    }

    public void add(CheckpointWalk.Checked next) {
        add(next.bytes().array());
    }

    /** No part may follow. */
    public void addNote(byte[] note) {
        rows.add(CheckpointFile.keyOf(CheckpointFile.NOTE), note);
    }

    /** Returns false, and publishes nothing, unless the disk gives back what was written. */
    public boolean publish() {
        rows.finish(network);
        var readBack = new CRC32C();
        try (var synced = new CheckpointFile(draft.sync(), network)) {
            IntStream.range(0, parts).forEach(part -> synced.part(part).ifPresent(readBack::update));
        }
        boolean intact = readBack.getValue() == written.getValue();
        if (intact) {
            draft.publish();
        }
        return intact;
    }

    /** Deletes the draft, unless it has been published. */
    public void discard() {
        draft.discard();
    }

    private void add(byte[] part) {
        rows.add(CheckpointFile.keyOf(parts++), part);
        written.update(part);
    }
}
