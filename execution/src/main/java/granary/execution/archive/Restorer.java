package granary.execution.archive;

import granary.execution.ledger.AccountStates;
import granary.execution.ledger.Accounts;
import granary.execution.ledger.Head;
import granary.execution.ledger.IdWindow;
import granary.execution.ledger.Ledger;
import granary.execution.ledger.Scatter;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.MalformedException;
import granary.protocol.codec.Reader;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.OpeningAccounts;
import granary.protocol.port.Disk;
import granary.protocol.port.DiskDamagedException;
import granary.protocol.state.BlockRecord;
import java.util.stream.LongStream;

/** Builds a ledger from the disk, after a restart and after a snapshot alike. It runs as a task. */
record Restorer(Disk disk, StoredBlocks blocks, Genesis genesis, OpeningAccounts opening, long layoutSeed) {
    Archive.Restored restore() {
        byte[] stored = disk.get(Table.CHECKPOINT.key());
        if (stored == null) {
            Ledger ledger = Ledger.open(genesis, opening, layoutSeed);
            return new Archive.Restored(ledger, new Checkpoint(ledger.head(), null, Deltas.NONE));
        }
        try {
            Checkpoint checkpoint = Reader.decode(stored, Checkpoint::read);
            Head head = checkpoint.head();
            var ledger = new Ledger(genesis.timing(), head, accounts(checkpoint.deltas()), window(head));
            return new Archive.Restored(ledger, checkpoint);
        } catch (MalformedException e) {
            throw new DiskDamagedException("the checkpoint does not hold together", e);
        }
    }

    private Accounts accounts(Deltas deltas) {
        return new Accounts(
                opening,
                LongStream.range(deltas.first(), deltas.next())
                        .mapToObj(sequence -> new AccountStates(Bytes.wrap(blocks.require(deltas.key(sequence)))))
                        .iterator());
    }

    /** Reads back to the first block that is too old to matter, and no further: the gap may begin there. */
    private IdWindow window(Head head) {
        var window = new IdWindow(genesis.timing(), new Scatter(layoutSeed), head.timeMillis());
        long earliestMillis = IdWindow.earliestBlockMillis(genesis.timing(), head.timeMillis());
        for (long height = head.height(); height > 0; height--) {
            BlockRecord record = blocks.record(height);
            if (record.timeMillis() < earliestMillis) {
                break;
            }
            blocks.results(record).forEach(window::add);
        }
        return window;
    }
}
