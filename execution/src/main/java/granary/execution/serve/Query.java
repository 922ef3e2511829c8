package granary.execution.serve;

import granary.execution.ledger.Ledger;
import granary.protocol.message.ClientMessage;
import granary.protocol.register.ProvenRecords;
import granary.protocol.state.AccountRow;
import granary.protocol.state.ProvenAccounts;
import granary.protocol.state.Seal;
import java.util.function.Function;

/** What a read asks for, of the table or of the register. */
sealed interface Query {
    long floorHeight();

    /** The cost of its answer, in rows. */
    int weight(Ledger ledger);

    /** Proves it at the ledger's height or a little below. The answer then lacks only the seal of that height. */
    Function<Seal, ClientMessage> proveAt(long height, Vantage vantage);

    record OfTable(ClientMessage.Read read) implements Query {
        /** A path to the root weighs about as much as this many rows. */
        private static final int PATH_WEIGHT = 8;

        @Override
        public long floorHeight() {
            return read.floorHeight();
        }

        @Override
        public int weight(Ledger ledger) {
            return (1 << read.range().level()) + PATH_WEIGHT;
        }

        @Override
        public Function<Seal, ClientMessage> proveAt(long height, Vantage vantage) {
            ProvenAccounts proven = vantage.proveAccounts(read.range(), height);
            return seal -> new ClientMessage.Accounts(read.request(), seal, proven);
        }
    }

    record OfRegister(ClientMessage.Lookup lookup) implements Query {
        /** The way down misses the cache at each step, and may pass a catalogue, which has to be hashed. */
        private static final int PATH_WEIGHT = 128;

        /** Records are dearer to decode than rows. */
        private static final int BYTES_PER_ROW = AccountRow.BYTES / 2;

        @Override
        public long floorHeight() {
            return lookup.floorHeight();
        }

        @Override
        public int weight(Ledger ledger) {
            return Math.ceilDiv(ledger.register().provenBytes(lookup.branch()), BYTES_PER_ROW) + PATH_WEIGHT;
        }

        @Override
        public Function<Seal, ClientMessage> proveAt(long height, Vantage vantage) {
            ProvenRecords proven = vantage.registerAt(height).prove(lookup.branch());
            return seal -> new ClientMessage.Found(lookup.request(), seal, proven);
        }
    }
}
