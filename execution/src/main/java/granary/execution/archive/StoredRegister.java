package granary.execution.archive;

import granary.execution.ledger.Register;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.Reader;
import granary.protocol.crypto.Hash;
import granary.protocol.port.Disk;
import granary.protocol.port.Writes;
import granary.protocol.register.Filed;
import granary.protocol.register.Slot;
import java.util.List;

/**
 * The register on disk: one key for each record, and no hashes. A checkpoint writes only what has changed since the last,
 * so together the keys are always the register of the latest checkpoint.
 *
 * @param generation as in {@link Deltas}
 */
record StoredRegister(long generation) {
    private static final int RECORDS_PER_SCAN = 4096;

    Writes putAll(List<Filed> records) {
        var writes = new Writes();
        records.forEach(record -> writes.put(key(record.key().slot()), record.encode()));
        return writes;
    }

    void putChanges(Writes writes, Register stored, Register now) {
        now.differencesFrom(stored, new Register.Differences() {
            @Override
            public void filed(Slot slot, Bytes layout) {
                writes.put(key(slot), layout.array());
            }

            @Override
            public void removed(Slot slot) {
                writes.delete(key(slot));
            }
        });
    }

    /** The caller checks its root. */
    Register load(Disk disk) {
        Register register = Register.EMPTY;
        byte[] from = Table.REGISTER.key(generation);
        List<Disk.Entry> entries;
        do {
            entries = disk.scan(from, Table.REGISTER.key(generation + 1), RECORDS_PER_SCAN);
            for (Disk.Entry entry : entries) {
                register = register.with(Reader.decode(entry.value().array(), Filed::read));
                from = entry.nextKey();
            }
        } while (entries.size() == RECORDS_PER_SCAN);
        return register;
    }

    private byte[] key(Slot slot) {
        Hash bits = slot.bits();
        return Table.REGISTER.key(generation, bits.word0(), bits.word1(), bits.word2(), bits.word3());
    }
}
