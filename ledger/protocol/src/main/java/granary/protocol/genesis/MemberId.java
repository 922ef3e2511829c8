package granary.protocol.genesis;

import granary.protocol.codec.LayoutWriter;
import org.jspecify.annotations.Nullable;

/** Identifies a member by its index, which it keeps for ever. */
public record MemberId(int index) implements Principal {
    @Override
    public Peer asPeer() {
        return new ClientId(index, 0);
    }

    @Override
    public void write(LayoutWriter out) {
        out.u8(0).u16(index);
    }

    /** The generated method runs through method handles, which are slow without the optimising compiler. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof MemberId that && index == that.index;
    }

    @Override
    public int hashCode() {
        return index;
    }

    @Override
    public String toString() {
        return "member:" + index;
    }
}
