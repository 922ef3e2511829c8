package granary.protocol.register;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.keys.KeyLog;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.HoldId;
import java.util.Arrays;

/** The key under which a record is stored in the register. Keys sort as their layouts do, byte by byte and unsigned. */
public sealed interface RecordKey extends Encodable, Comparable<RecordKey> {
    static RecordKey read(LayoutReader in) {
        return switch (in.u8()) {
            case OfAccount.TAG -> new OfAccount(in.i64());
            case 2 -> new OfAsset(AssetId.read(in));
            case 3 -> new OfHold(HoldId.read(in));
            case 4 -> new OfBook(in.u16());
            case 5 -> new OfCatalogue(in.u16());
            case 6 -> new OfKeyLog(in.u16(), KeyLog.read(in));
            case 7 -> new OfCounters(in.u16(), in.u8());
            case 8 -> new OfTicket(Hash.read(in));
            case 9 -> new OfReturns(in.i64(), in.i64());
            default -> throw new MalformedException("unknown kind of record");
        };
    }

    @Override
    default int compareTo(RecordKey other) {
        if (this instanceof OfAccount(long number) && other instanceof OfAccount(long otherNumber)) {
            return Long.compareUnsigned(number, otherNumber);
        }
        if (this instanceof OfHold(HoldId id) && other instanceof OfHold(HoldId otherId)) {
            return id.compareTo(otherId);
        }
        return Arrays.compareUnsigned(encode(), other.encode());
    }

    record OfAccount(long number) implements RecordKey {
        public static final int TAG = 1;
        public static final int BYTES = 1 + Long.BYTES;

        @Override
        public void write(LayoutWriter out) {
            out.u8(TAG).i64(number);
        }
    }

    record OfAsset(AssetId id) implements RecordKey {
        @Override
        public void write(LayoutWriter out) {
            out.u8(2).put(id);
        }
    }

    record OfHold(HoldId id) implements RecordKey {
        @Override
        public void write(LayoutWriter out) {
            out.u8(3).put(id);
        }
    }

    record OfBook(int member) implements RecordKey {
        @Override
        public void write(LayoutWriter out) {
            out.u8(4).u16(member);
        }
    }

    record OfCatalogue(int member) implements RecordKey {
        @Override
        public void write(LayoutWriter out) {
            out.u8(5).u16(member);
        }
    }

    record OfReturns(long account, long sequence) implements RecordKey {
        @Override
        public void write(LayoutWriter out) {
            out.u8(9).i64(account).i64(sequence);
        }
    }

    record OfTicket(Hash name) implements RecordKey {
        @Override
        public void write(LayoutWriter out) {
            out.u8(8).put(name);
        }
    }

    record OfKeyLog(int member, KeyLog log) implements RecordKey {
        public static OfKeyLog read(LayoutReader in) {
            MalformedException.require(in.u8() == 6, "that is no key log");
            return new OfKeyLog(in.u16(), KeyLog.read(in));
        }

        /** A number that only this log has, and that sorts as its key does. */
        public int number() {
            return member << Byte.SIZE | log.code();
        }

        @Override
        public void write(LayoutWriter out) {
            out.u8(6).u16(member).put(log);
        }
    }

    /** A counter's group is the last byte of its name. */
    record OfCounters(int member, int group) implements RecordKey {
        public static OfCounters holding(int member, long counter) {
            return new OfCounters(member, (int) counter & 0xff);
        }

        @Override
        public void write(LayoutWriter out) {
            out.u8(7).u16(member).u8(group);
        }
    }
}
