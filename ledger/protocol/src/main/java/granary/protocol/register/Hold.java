package granary.protocol.register;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Operation;
import java.util.List;
import java.util.Locale;

/**
 * An amount set aside in one account for another. A hold that has ended stays in the register until its member needs
 * the room, so that whoever tries to use it is told why not.
 *
 * @param bodyHash of the transaction that placed it, for the entry that its expiry makes
 * @param remaining zero once it has ended
 * @param endedMillis zero until then
 */
public record Hold(HoldId id, Hash bodyHash, Operation.PlaceHold terms, State state, long remaining, long endedMillis)
        implements RegisterRecord {
    /**
     * A hold is placed {@code ACTIVE}, and ends in exactly one way: {@code POSTED} when nothing remains of it to pay,
     * {@code RELEASED} by its releaser, or {@code EXPIRED} when ledger time passes its expiry. Those three states are
     * final.
     */
    public enum State {
        ACTIVE(0),
        POSTED(1),
        RELEASED(2),
        EXPIRED(3);

        private static final List<State> BY_CODE = List.of(values());

        private final int code;

        State(int code) {
            this.code = code;
        }

        public static State read(LayoutReader in) {
            int code = in.u8();
            MalformedException.require(code < BY_CODE.size(), "unknown state of a hold");
            return BY_CODE.get(code);
        }

        public int code() {
            return code;
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    static Hold read(HoldId id, LayoutReader in) {
        Hash bodyHash = Hash.read(in);
        if (Operation.read(in) instanceof Operation.PlaceHold terms) {
            return new Hold(id, bodyHash, terms, State.read(in), in.i64(), in.i64());
        }
        throw new MalformedException("a hold's terms are those of another operation");
    }

    @Override
    public RecordKey key() {
        return new RecordKey.OfHold(id);
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(key()).put(bodyHash).put(terms).u8(state.code()).i64(remaining).i64(endedMillis);
    }
}
